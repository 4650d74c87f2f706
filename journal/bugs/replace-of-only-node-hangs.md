# `origin replace` of a network's only node waits for ever

**Status:** open. **Found by** an independent tester of the operator's tools, a model, on real processes.

**Trigger.** `origin replace` in a network with one origin node. The command prints "Waiting until it has copied the data" and never ends.
The new node reports "this node is empty and no reachable peer has data; a new cluster needs one formatted node".

**Cause.** The new node's directory lists only the members after the change (origin/.../setup/NodeReplacement.java:41,68), so it has no peer to copy.
The wait has no timeout (cli/.../operator/OriginCommand.java:163). By reading, the next step would fail too: it goes only to the old node, which "cannot remove itself" (AdminEndpoints.java:116).

**Control.** Three nodes. The script also accepts a prompt refusal with exit code 1.
