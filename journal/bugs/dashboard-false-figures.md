# The dashboard showed false rates, and undated reasons

**Found by** an independent tester of the monitoring pages, a model.

**Symptom.** With bursts at the origin, it showed an origin share of 0% for 21%, and 62% for 25%. A restarted mirror had 0 lookups/s or no version for one poll.
An audit's old reason had no time.

**Cause.** It added the origin's last 2 s to the mirrors' last 10 s. A reset counter had the rate 0, and the version came with the rates.

**Fix.** The origin's lookups are sampled with the mirrors'. A restarted node has its version at once, and no rate until its second reading. A status has its start time.

**Cost.** One more request to each origin node per 10 s.

**Tests.** "counts a burst at the origin" and "the time of a mirror's status" in `dashboard.test.ts`; `TrafficSamplerTest`.
