# `SigningStopped` was silent while every origin node was down

**Found by** a model, as a lead; the test below reproduced it.

**Symptom.** The alert did not fire, although nothing was signed.

**Cause.** Both of its conditions read series that end with a failed scrape.

**Fix.** It also fires if no origin node could be scraped for 30 s.

**Cost.** It fires too if only Prometheus is cut off, like `QuorumLost`.

**Tests.** `packaging/prometheus/alerts.test.yml`.
