# Four gaps in the first version of sign-up

**This describes code in [`experiments/sign-up-and-home-connection`](../../experiments/sign-up-and-home-connection), which is not in the product.**
The exception is the third fix, which invited mirrors need too. Its test in the product is in `DirectoryTest`.

**Found by** a model that tested sign-up on a local cluster, and read its code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Of two approved applicants with one id, the second was told to restore a key that it never had, and `--id` was refused | `mirror.json` fixed the id before the origin had reserved it | An applicant can apply again under another id | `VolunteerTest.applicantWhoseIdWasTakenMeanwhileAppliesUnderAnother` |
| With 2,000 pending applications, each refused one cost about 2 ms of CPU time (busy machine), without a limit of its own | The dry run preceded the rate limits | They now precede it | `SignUpApiTest.refusedApplicationsCountTowardsTheLimitOfTheirSource` |
| A volunteer could enrol as `origin-6` before that node existed, and share its id | Only enrolment compared the ids | `origin replace` compares them too | `SignUpApiTest.newOriginNodeCannotShareTheIdOrUrlOfAMirror` |
| Applicants with slow name servers could occupy the 16 URL checks that all share, so that others got status 429 (by reading) | An application needed its check | It skips the check then, because enrolment repeats it | `UrlCheckerTest` |
