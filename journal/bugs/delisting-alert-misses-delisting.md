# The alert for a delisting needed a sample from an hour earlier

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A Prometheus with under an hour of samples did not alert after `admin delist-mirror`.

**Cause.** The rule compared the count with its value at `offset 1h`, which was absent.

**Fix.** It compares with the minimum of the last hour.

**Cost.** None.

**Tests.** `packaging/prometheus/alerts.test.yml`.
