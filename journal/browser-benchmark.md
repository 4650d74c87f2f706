# Measuring the p99 in real browsers

**Problem.** The published p99, 159 ms, was that of the Java client's policy. Shoppers run the extension, whose policy had a p99 of 609 ms in simulation.
`bench browser` could not decide between them: it timed at most five warm browsers in a closed loop, in two regions, from one address, on full pages only and without edits.

**Roofline.** A cold lookup is three round trips of 30 ms, a forwarded one adds a fourth, and an idle extension adds about 15 ms: 135 ms.
New clients are 2% of the lookups, so the p99 is about their median for as long as they are the slowest class.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Who defines the traffic | `ReadLoad`, with browsers as its clients. Classes, Zipf draws, the schedule and the replay check exist once | A generator in TypeScript, which would be a second definition that can drift |
| How the model is compared | Its clients run on the same fleet at the same time, and also keep the mirrors' caches and compilers warm | Two separate runs, whose faulty mirrors and machine load differ |
| A browser's own address | A network namespace and a veth pair, forwarded into the relay's routing table | Routing by user id, which needs root or a range of ids; a proxy, which changes the handshakes |
| A new client | A spare browser, reset in the background: worker stopped, databases and session storage deleted, offscreen document replaced | A new process for each. A launch takes about 7 CPU-seconds, and consent fetches a time proof |
| DNS names | `--host-resolver-rules` maps each address to a name, which a server in the region resolves | Names in `client.json`, which the signed directory would replace with addresses |
| The slow link | 80 ms added to every round trip of a client, so a cold, forwarded lookup needs 360 ms | 80 ms in all; `--access-millis 50` measures that |

Each scenario gets a new population, so no browser carries latency estimates from other links. The population grows only through new clients, as in `bench network`,
and reaches its limit during the measured interval.

## What failed

- **Every lookup failed after a successful TCP handshake.** The server's socket is in the forwarding namespace. Early demultiplexing matched the client's packets to it,
  and the kernel does not forward such a packet. `ip_early_demux=0` fixed it.
- **96 browsers beside 1,000 modelled lookups/s** kept 32 cores 65% busy, with 15 to 47 runnable threads. The p99 was 662 ms against the model's 666, but the warm p50 was 91 against 43,
  and the driver alone took 8 ms. A p99 near the roofline could not be seen that way, so the defaults are 64 browsers and 400 lookups/s.
- **A rate of a few lookups/s** starts its ramp at 1% of that, and its first gap can outlast the warm-up. The test uses no warm-up.

## Does the model agree?

Three runs on the reference network, in ms. [The results page](../docs/performance/extension.md) has the other scenarios.

| | Real browsers | Modelled clients | Difference |
|---|---|---|---|
| p99 | 669, 656, 656 | 646, 614, 611 | 22, 42, 45 |
| Warm p50 | 72, 68, 70 | 37, 36, 36 | 36, 32, 34 |
| Warm p99 | 219, 214, 216 | 188, 187, 187 | 31, 27, 29 |
| Cold p50 | 140, 132, 135 | 101, 101, 106 | 39, 31, 30 |
| Cold p99 | 534, 525, 522 | 493, 493, 493 | 42, 32, 29 |
| New p50 | 662, 656, 659 | 640, 614, 611 | 22, 42, 48 |

Taking the warm p50's difference as the overhead, every row agrees within 20 ms. At 1% loss the p99 differs by 19, -96 and 3 ms, and on the slow link by 19, 38 and -154.
The two outliers were not traced. The p99 lies inside the new clients' distribution, of which the browsers have only about 64 samples.

**A wrong guess.** The overhead was expected to be 15 ms. It is about 34: 5 in the driver, and the rest in the browser, on cores that are 30% busy.
It has not been profiled, and would put the roofline of this benchmark near 154 ms. The population also differs: a browser sends at least one lookup per second, and a modelled client about half as many.

**Open.** One lookup of a new client with DNS names failed. The generator does not record a failure's cause.

## The badge

The documented 0 ms from parsing to the badge predates 0.6.0, which [attaches the badge only after parsing](bugs/badge-breaks-react-hydration.md). On 3 cores of a busy machine, the extension of 0.6.0 took 23 ms with a stopped worker
and 48 with a closed connection (one run of 9 samples), within today's ranges of 22 to 28 and 40 to 63. How much of that is the machine has not been measured.
