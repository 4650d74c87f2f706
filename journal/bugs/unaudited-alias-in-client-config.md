# An alias that no audit has reached is exported to clients

- **Open. Found by** a developer, a model, by reading.
- **Symptom.** A mirror enrolled with a second name of a stopped origin node. `admin client-config` listed it, and the audit recognised the alias only once
  the node had started. Clients with that file take the node for a mirror until their first directory refresh.
- **Cause.** The export omits only [recognised aliases](origin-enrolled-as-mirror.md) and delisted mirrors.
- **Rejected.** Exporting only online mirrors. A file exported during an outage would lack mirrors that its clients need in a later origin outage,
  and a volunteer can still point an audited name at another node after the export.
- **Test.** `OperatorCommandsTest.knownIssueClientConfigOmitsAnAliasThatIsUnreachableAtExport`, an expected failure.
