# One volunteer's URL made `client.json` unusable

- **Found by** two independent testers, both models: of the directory and of clients (as `volunteer-url-breaks-config`).
- **Symptom.** With a mirror at `xn--a.volunteer.example`, even a delisted one, the TypeScript client rejected the whole file.
- **Cause.** Enrolment did not validate Punycode, `admin client-config` printed every mirror, and `parseClientConfig` failed on the first invalid one.
- **Fix.** Enrolment applies UTS #46, the command omits delisted mirrors, and the client omits a mirror whose Punycode its runtime rejects.
- **Cost.** None known.
- **Test.** `AdvertisedUrlTest.punycodeMustBeValid`, `OperatorCommandsTest.clientConfigOmitsDelistedMirrors` and `web/client/test/config.test.ts`.
