# Four slow holders can throttle a repair (open)

- **Found by** a model that read the documented limits.
- **Symptom.** In 700 s of virtual time, four holders that together supplied 256 KiB per 7 s got every step. Neither a fifth ready holder nor the origin was tried.
- **Cause.** 256 KiB of verified steps restart the origin's timeout, and further holders are used only when the first four are busy.
- **Not fixed.** Two changes were considered, and neither was built. A higher threshold would send mirrors with slow links of their own to the origin. A random choice among more holders would leave most steps waiting for the slow ones. A fix must rank sources by measured throughput.
- **Expected failure.** `ShardSourcesTest.anotherSourceIsTriedWhileFourHoldersSupply256KibPer7Seconds`.
