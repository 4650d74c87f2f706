# `origin replace` ignored a corrected `node.json`

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A repeat with a corrected `peer_address` kept the earlier directory, and waited without an explanation. The tester
also read that the new node got the `max_shard_bytes` of the network's creation, with which it could start a split.

**Cause.** An existing directory was never compared with the node's description, and all settings came from the template.

**Fix.** The directory records the description, and is rewritten if that differs. `max_shard_bytes` comes from the running origin.

**Cost.** The directory has a `node-spec.json`.

**Test.** `NodeReplacementTest.repeatWithACorrectedSpecRewritesTheNodeDirectory`.
