# `restore` forgot an offer after one failed request

**Found by** an independent tester, a model.

**Symptom.** When one manifest request got status 502, `restore` exited 0 with an older version, which undid a takedown. Its other
requests had seen the newer one.

**Cause.** Each fetch replaced the earlier offers, a served root alone counted as a mirror's offer, and the last check was never
compared with the recovered version.

**Fix.** Offers accumulate. Only a manifest counts as a mirror's offer. The roll-forward repeats until no offer is newer, which
also covers a mirror that returns meanwhile.

**Cost.** None measured.

**Test.** `RestoreTest.versionThatOnlyOneResponseOffersIsRecovered` and
`versionThatIsFirstOfferedDuringTheRollForwardIsRecovered`.
