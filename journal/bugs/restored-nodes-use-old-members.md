# Restored nodes waited for a member of the old origin

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After a restore with another set of node ids, the nodes that were copied onto their old hosts never became ready.

**Cause.** An earlier `origin replace` had left `members.json` on those hosts. That file overrides `origin.json`, and the restored directories had none to overwrite it.

**Fix.** Every node directory that a command writes has the file, also after `network create` and `origin replace`. A cluster id in the file would not have covered the existing files.

**Cost.** None.

**Tests.** `NetworkCreatorTest.nodeDirectoryReplacesTheMembersOfAnEarlierNodeOnItsHost`. `OperatorCommandsTest` and the fixture script took the file's existence for a saved change, and now wait for its content.
An independent tester confirmed by reading that both are as strict as before.
