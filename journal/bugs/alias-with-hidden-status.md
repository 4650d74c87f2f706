# An alias of another node passed its audits if the status was hidden

- **Found by** a model, by reading the first fix for aliases.
- **Symptom.** A mirror whose URL was a second name of an origin node went `online` if `/v1/status` answered 404 there.
- **Cause.** Only the status named the node.
- **Fix.** Every response of status 400 names the node in `Finchpost-Node`. Without a status, the audit sends a lookup without a query, which no
  proxy of a working node hides. Answers carry no such header, so they do not grow.
- **Cost.** One more request per audit of a mirror that hides its status.
- **Limit.** Nodes of 0.5.0 do not send the header. A relay that a volunteer runs can remove it, and then looks like a mirror that forwards.
- **Test.** `DirectoryTest.aliasOfAnOriginNodeStaysOffline`.
