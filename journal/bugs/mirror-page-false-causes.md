# A mirror's page named false causes

**Found by** an independent tester of the monitoring pages, a model.

**Symptom.** It blamed the clock after a restart during an outage, and the enrolment while origin nodes started. It said "is serving" on a port that nobody reached, and
that it requested updates when it was over its cap. It showed 100.8 MB for 1 MB of allocated disk.

**Cause.** The stored version counted as a new arrival. An origin node without a directory answered 403. The texts ignored the audit status and the cap. Page segments are sparse.

**Fix.** The clock is blamed only after 10 s of uptime, and such an origin node answers 503. The texts follow the audit status and the cap. The disk figure is unchanged, since
the quota counts the same bytes; its text now says that it includes reserved space.

**Cost.** A wrong clock is named up to 10 s later.

**Tests.** `DiagnosticsTest`, on the HTML of the page; `OriginPolicyTest` for the status code.
