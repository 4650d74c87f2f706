# A revoked operator could override the vote gate

**Found by** an independent tester, a model.

**Symptom.** A node that was down during a revocation accepted `origin override-gate` from that token after a reboot.

**Cause.** A gated node has no quorum, so it used the credentials on the disk whose age was in doubt.

**Fix.** The request also proves, with an HMAC, that the caller has the cluster secret. Whoever has a node's directory can join
the Raft group anyway.

**Cost.** The command needs `--cluster-secret`, unless `offline/` is beside `admin.json`.

**Test.** `RevocationTest.gateOverrideNeedsTheClusterSecret`.
