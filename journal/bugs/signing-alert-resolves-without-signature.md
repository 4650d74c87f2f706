# `SigningStopped` resolved although nothing was signed

- **Found by** an independent tester of the mirror fixes, a model.
- **Symptom.** After the loss of all origin nodes, the alert resolved for 15 s when one returned without a majority.
- **Cause.** The node could be scraped, its restart had reset the signing age, and there was no version from 45 s earlier to compare with.
- **Fix.** The alert also fires if no node has signed since its start, and none could be scraped 45 s earlier.
- **Cost.** One more condition in the rule.
- **Test.** `packaging/prometheus/alerts.test.yml`.
