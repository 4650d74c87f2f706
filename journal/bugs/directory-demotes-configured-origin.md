# A directory entry turned a configured origin node into a mirror

**Found by** an independent tester of the client fixes, a model.

**Symptom.** Short-lived Node clients accepted a stolen key in four of four processes after the recovery, and sent the origin no request.

**Cause.** A mirror entry, signed with that key, replaced the origin node with the same URL. The time search then found no signer, and
`close` [skipped the key-epoch check](slow-origin-never-reveals-recovery.md). Java kept the node, but its policy classed it as a mirror.

**Fix.** Both clients ignore a listed or stored mirror with the URL of a configured origin node. It has no cost.

**Tests.** `DirectoryCacheTest`; `client.test.ts`, "does not turn a configured origin node into a mirror".

**Independent check,** by a model that did not write the change. The tester's script changed only in a precondition, that Node stores the entry, and passes.
Its Java processes also load a stored directory, which no test covered. `storedEntryDoesNotTurnAConfiguredOriginNodeIntoAMirror` does. Both Java cases fail without the filter.
