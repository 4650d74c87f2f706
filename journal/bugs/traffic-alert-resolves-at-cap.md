# `MonthlyTrafficHigh` resolved when the cap was reached

- **Found by** a model, by reading the alert rules; `promtool` confirmed it.
- **Cause.** Past its cap a node refuses remote connections, so its series went stale.
- **Fix.** A recording rule keeps the last ratio while the target is down.
- **Limit.** The ratio is lost if Prometheus itself stops for over 5 minutes.
- **Test.** "monthly traffic keeps firing while the capped node refuses scrapes" in `alerts.test.yml`.
