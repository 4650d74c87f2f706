# A mirror's page blamed its volunteer for an origin outage

- **Found by** a model that read the status page of a mirror while the origin was stopped.
- **Symptom.** The page's headline problem quoted a socket error, and its advice began with the volunteer's DNS. An unreachable host gave "cannot connect: null".
  Firefox's request for an icon violated the page's content security policy.
- **Cause.** One text served every reason for missing versions, with the local ones first. Netty's exception for an unreachable host has no message.
- **Fix.** The advice starts with the origin's outage, and ends with the socket error, marked as meant for the network's operator. An exception without a message is named by its type.
  The page declares an empty icon, which the policy allows.
- **Remaining.** A mirror cannot tell the origin's outage from the loss of all its own outbound connections, so the page names both.
- **Tests.** `DiagnosticsTest.originOutageIsNamedBeforeLocalCausesAndSocketErrors`, `ConnectFailureTest`. The icon has none.
