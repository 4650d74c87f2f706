# Four slow holders can throttle a repair

- **Found by** a model that read the documented limits.
- **Symptom.** In 700 s of virtual time, four holders that together supplied 256 KiB per 7 s got every step. Neither a fifth ready holder nor the origin was tried.
- **Cause.** 256 KiB of verified steps restart the origin's timeout, and further holders are used only when the first four are busy.
- **Rejected.** A higher threshold would send mirrors with slow links of their own to the origin. A random choice among more holders would leave most steps waiting for the slow ones.
- **Fix.** A slow holder keeps two steps, and the other steps go to further holders. Those skip a holder for a minute after a slow step, so the search moves on until it finds a fast one.
- **Second fix.** That covered only the twelve holders that a mirror ranks first. The search window now moves while all of those are slow, and stays on a fast one.
- **Tests.** `ShardSourcesTest.anotherSourceIsTriedWhileFourHoldersSupply256KibPer7Seconds`, `anotherSourceIsTriedWhileEightHoldersAreSlow` and `everyHolderIsTriedWhileThirtyAreSlow`.
