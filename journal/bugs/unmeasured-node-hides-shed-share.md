# One unmeasured node hid the dashboard's share of shed lookups

- **Found by** an independent tester of the dashboard, a model.
- **Symptom.** After one mirror's restart, the lookup figure had no share of shed lookups. Any node that misses a poll has this effect, so it is likelier with many mirrors, and during overload.
- **Cause.** The [count of unmeasured nodes](dashboard-misleading-figures.md) replaced the share.
- **Fix.** The figure shows both, at no cost.
- **Test.** `marks a sum that omits nodes` in `dashboard.test.ts`.
