# A new series ended the alert for a delisting

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** `MirrorDelisted` resolved once an origin node without samples from before the delisting was scraped.

**Cause.** The rule took the highest of the nodes' hourly minimums, and the new series' minimum included the delisting.

**Fix.** It takes the hourly minimum of the highest count. Times without a ready node are left out, since an empty directory would look like a lower count.

**Cost.** A subquery of 240 steps per evaluation.

**Tests.** `packaging/prometheus/alerts.test.yml`.
