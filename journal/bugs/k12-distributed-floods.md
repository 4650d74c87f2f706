# Floods from many addresses are not contained

Open, apart from [floods from a few addresses](higher-class-flood-starves-lookups.md). A developer, a model, measured this with the simulation
in `AdmissionControllerTest`, whose `knownIssue` cases are the expected failures unless another is named.

- **Many addresses.** Beside 300 that flood lookups, 57% of the honest ones are admitted. Clients are anonymous, so enough addresses at an honest
  rate each are the same input as a real crowd. No rule can separate them.
- **Refusals to tens of addresses** fill the share reserved for lookups, at up to 2% each. Charging them elsewhere would displace sync or exceed the cap,
  and a lower limit would close the connections of honest peers and shared addresses.
- **Refresh, repair and bulk responses** are [displaced by a higher class](flood-displaces-repair.md).
- **A shared address** gets 34% of its lookups in an overload, against 76% for others. With 100 users it is the same input as one flooder with 100
  connections. Each weighting that gave it more also [weakened the containment of a flood](../admission-control.md).
- **Slot collisions** affect 0.2% of the clients per flooding address. More slots would only lower that share, while about 30 tables per node, and the scans
  that decay them on the event loops, grow in proportion. Exact state per address needs eviction, which a client with many IPv6 prefixes controls. Neither was built.
- **Timeouts on saturated processors.** A refusal costs about as much as a cached answer, and waits in the same event loop. Beyond the rate that the loop
  can read, only closing connections saves work, which the node does above level 2.5. Shedding sooner
  [costs the fleet more in handshakes](../admission-control.md). Nothing new was tried. Test: `KnownIssuesTest.saturatedEventLoopAnswersOrRefusesAtOnce`.
- **The address check behind `HTTPS_PROXY`.** The proxy resolves the name itself, and its response does not name the address. Sending it the checked address
  would fail with proxies that allow hosts by name, and refusing unresolved names would cut off every node that has no resolver of its own. Neither was built.
  The tunnel carries a request only after a TLS handshake that is valid for the name. Test: `ForwardProxyTest.knownIssueProxyConnectsToTheCheckedAddress`.
