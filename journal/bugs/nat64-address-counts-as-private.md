# Clients behind NAT64 refused every IPv4-only mirror

**Found by** an independent tester of the clients, a model.

**Symptom.** With DNS64 and the well-known prefix, Java and Node failed on an IPv6-only host, and Node also on a dual-stack one.

**Cause.** All of `64:ff9b::/96` counted as private, and Node refused a host if any of its addresses did.

**Fix.** Such an address counts as the IPv4 address that it embeds. Node connects to a host's public addresses, as Java does.

**Cost.** None.

**Tests.** `AddressPolicyTest.publicAddressIsAllowedWithTlsOnly`, and "classifies addresses in every spelling" in `transport.test.ts`.
