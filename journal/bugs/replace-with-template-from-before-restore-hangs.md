# After a restore, `origin replace --directory network` provisions a node of the old origin, and waits for ever

**Status:** open. **Found by** an independent tester of the operator's tools, a model, on real processes.

**Trigger.** The operator keeps `network/offline`, since only it has the offline keys, and runs the guide's command with `--directory network` after a restore.
The new node gets the old cluster id, secret and peer authority. The command waits without a message, and the node reports "no reachable peer has data; a new cluster needs one formatted node".

**Cause.** `NodeReplacement.writeNodeDirectory` (origin/.../setup/NodeReplacement.java:66) never compares the template with the running origin, and OriginCommand.java:163 has no timeout.

**Control.** Passes `--directory restored`.
