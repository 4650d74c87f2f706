# One failed audit erased the record of an alias

- **Found by** an independent tester of the audits, a model.
- **Symptom.** A mirror's URL led to another mirror. While that one was stopped, `admin client-config` listed the URL as a mirror of its own.
- **Cause.** The status reason is the only record of an alias, and since [reasons are kept current](offline-reason-recorded-once.md), each failure replaced it.
- **Fix.** A later failure is appended to the alias reason. Only a passed audit or a delisting removes it. A separate member would have needed a log format.
- **Cost.** A mirror that moves from an alias to another failing URL shows both reasons until an audit passes.
- **Test.** `DirectoryTest.aliasIsRememberedUntilAnAuditPasses`.
