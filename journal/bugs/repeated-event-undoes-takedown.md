# The documented worker undid a takedown

**Found by** an independent tester of edits, a model. The queue repeated an approval after a moderator's takedown, and the review was published again.

**Cause.** The guide sent approvals with `--allow-reused-id`, which lifts every takedown, under an id that changes with the company's revision.

**Fix.** The worker stores the version of its own delete, and lifts only that with `if_unchanged_since`, which needed [a second fix](repeated-removal-event-lifts-takedown.md). `diff --allow-reused-id` had the same mistake, and now lifts only the takedowns before its export.

**Cost.** Deployed workers must be changed: the option itself still lifts everything. An approved review appears one transaction before its score.

**Test.** `DocumentedWorkerTest` runs the guide's scripts, with their ids and options. It replaces the testers' reproductions, which have the old worker built in. A reviewer found the first replacement weaker: it ignored the guide's options, and had no batch and no refused event of the same revision. Also `TakedownTest.differenceWithTheReuseFlagLiftsNoLaterTakedown`.

A tester of the operator's tools, a model, also showed that one approval in a batch lifted the takedowns of all its lines. The condition belongs to one line, so that ends too.
