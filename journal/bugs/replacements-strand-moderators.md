# After every node has been replaced once, no moderator's credential file works

**Status:** open. **Found by** an independent tester of the operator's tools, a model, on real processes.

**Trigger.** Each node moves to a new URL, one at a time. A moderator works after each step, and gets no warning. After the last, every command fails with "no origin node completed the request".
Before that, the file has fewer and fewer live URLs, so by reading one node's outage stops that moderator.

**Cause.** `add-credential` copies the URLs once (origin/.../admin/AdminClient.java:91), and `origin replace` rewrites only its own `--config` (cli/.../operator/OriginCommand.java, `replaceNode`).

**Control.** Replaces two of the three nodes.
