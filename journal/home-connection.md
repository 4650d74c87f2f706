# A mirror on a home connection

**This describes code in [`experiments/sign-up-and-home-connection`](../experiments/sign-up-and-home-connection), which is not in the product.**

**Problem.** `mirror join` needed a URL, a region's name, and ports 80 and 443. A closed port showed only after the invitation was used, as a failed order or
an offline mirror. A provider's new address ended the mirror until its volunteer noticed, and nothing said that a release was out.

The options were compared by reasoning. No real router or public authority has been tried.

| Question | Chosen | Rejected |
|---|---|---|
| The public address | The origin reports the caller's, over a new connection of one IP version | STUN or an echo service adds a third party. An open connection reports the old address, and a dual-stack one alternates |
| Reachability | The command listens, and the origin sends a nonce to the caller's own address | A bare TCP connection also succeeds at a router's administration page. A probe of any public URL makes the origin a port scanner. The first audit comes after the invitation is used |
| Who may ask for a probe | Anyone: 10 at once and then one in 10 s per IPv4 address or /64, and 64 in progress | An invitation's secret is gone once used, so a volunteer with a problem could not repeat the check, and an applicant has none |
| An unreachable `--url` | A warning; only a detected address stops the command | An error breaks `--enrol-only` in a container, whose ports open later |
| The region | The lowest median round trip to up to three nodes per region, the operator's own first | An invitation has one mirror per region, possibly months old. A server's time zone is often UTC |
| The challenge | TLS-ALPN-01 on the node's own listener, selected by the ClientHello only while an order is pending | Making it the default of `acme` would break a configuration whose port 443 does not reach the node |
| When to look for a new address | Only while the directory says offline, every 15 s | Polling each minute costs 23 handshakes a second at 1,400 mirrors, and a VPN or a second uplink would move a mirror that works. The price is three failed audits before each move |
| Where the address is kept | In the last accepted statement | Rewriting `mirror.json` races with its owner, and a second file can disagree with the statement |
| The newest release | The one that the origin runs, asked hourly | An announcement command needs a replicated record, and can be forgotten. A project server is a third party. A mirror's claim is not trusted |

**Measured** in three network namespaces on a busy machine, with the kernel's NAT, port 443, Pebble and the default audits of 30 s.
`mirror join` told a dropped port from a refused one, and took 7 s and 4 s to say so. After the router's address changed, the mirror was online again in 57 s and 60 s;
after a change while it was stopped, 58 s from its start; and with `--ipv6`, 88 s. In a first attempt the router still forwarded the old address, so the audits passed and the mirror stayed, as designed.

**Found on the way.**

- acme4j signs the challenge certificate only with RSA. With the project's P-256 key it failed with "Could not build certificate".
- The backoff was per set of names, so an address that changes at each attempt would have ordered without a limit. A failure now delays another address for up to 30 minutes.
- A mirror that was off for a week has lost both its 160-hour certificate and its address. It asks for the address before its first order, or it would never start.
- With a detected address the id comes from the key, because another volunteer can get that address later.
- Both pages ran in Chromium and Firefox, at 1,280 and 360 pixels, directly and under a path of nginx with TLS. Firefox's request for an icon violated the mirror page's
  content security policy, and the dashboard refused a proxy's `Host` without saying what to do.

**Limits.** A move leaves the old URL in `client.json` files, until their clients read the directory. A mirror cannot take an address that an offline mirror's entry still has.
An IPv6 host with temporary addresses reports one of those, and so moves whenever it expires.
