# Holders that answered 404 hid the honest one

- **Found by** a model that read the code. A developer, also a model, then showed it on separate processes.
- **Symptom.** With the origin down, 14 such holders in the region and an honest one elsewhere, all 20 lookups at intervals of 3 s failed. At 10 a second, 199 of 200 succeeded.
- **Cause.** A request ended after the first few candidates, and their retry delay of at most 2 s had passed before the next.
- **Fix.** While no origin node is ready, a request covers all 24 searched candidates, unready ones last, and its failure moves the search. Then only the first of the 20 lookups failed.
- **Cost.** During an origin outage, a section that nobody has costs up to 26 requests instead of 8. Each forwarded section has one more callback.
- **Test.** `ForwarderSimulationTest.holdersThatAnswer404DoNotHideTheHonestOneFromInfrequentLookups` and `unreadyHolderIsAskedWhileNoOriginNodeIsReady`.
