# What a connection costs a shield

## The problem

In [the full fleet](full-fleet.md), a shield's process used 1.45 cores for about 275 new clients a second, and its host saturated in a regional loss. It had not been profiled.

**We had divided by the wrong number.** The shield's counters show 880 connections a second, 1,180 time requests, 790 signatures, 280 key-epoch checks and 209 lookups. 24,409 traced lookups show who connects:

| Connections to shields | Per lookup | Share |
|---|---|---|
| A new client's time proof | 0.022 | 36% |
| Its key-epoch check, at a random shield (one per new client; not traced) | 0.019 | 32% |
| Failover attempts, of which about one in nine won | 0.018 | 29% |
| Others | 0.003 | 4% |

## Profile and roofline

A scratch generator reproduced the connections on one machine: 600 a second for a time proof, each open for 10 s, 280 key-epoch checks, and 300 relayed time requests on 140 open connections. Each handshake was a full one with X25519MLKEM768.
The shield had the fleet's JVM options, and no edits, lookups or subscribers. It used 1.1 cores of a busy machine, or **1.2 ms per connection,** which is three quarters of the fleet's figure.

| Part | Share | µs | Limit, µs |
|---|---|---|---|
| BoringSSL, with its allocations | 34% | 410 | 176: a handshake in a loop, in memory. Without ML-KEM it is 109 |
| Kernel: sockets, packets and wake-ups | 17% | 205 | |
| Signing the time | 3% | 35 | 40 per signature in OpenSSL, for two thirds of the connections |
| Collections and the compiler | 4% | 45 | 0 |
| Netty, HTTP/2 and admission; no method above 2% | 42% | 505 | |

A saturated core takes 450 µs for an X25519 handshake with a page, which is 0.97 of nginx's rate. The rest of the 1.2 ms is probably cold caches: four loops each wake up 700 times a second, on cores that others share. The machine has no counters to confirm that.
So a shield's utilisation at a low rate overstates its cost at a high one. In the fleet, its process never exceeded 2 of 4 cores; the test's tunnel and the hypervisor took the rest.

## Changes

| Change | Own gain | Kept |
|---|---|---|
| `TCP_QUICKACK` off on the listening socket: the server's flight acknowledges the ClientHello | One packet per connection | Yes |
| `TCP_CORK` before a requested close: GOAWAY, close_notify and FIN share a packet | Two packets per key-epoch check | Yes |
| `TCP_DEFER_ACCEPT`, and timeout checks aligned to 32 instants per interval | Together, 3,890 wake-ups a second became 2,870 | Yes |
| All of these | A key-epoch check's 8 sends became 5, and a time proof's 7 became 6. The loops' time fell by 4% (1,029 to 1,068 ms a second, against 1,006 to 1,029), in three intervals side by side | |
| 32 allocator arenas instead of 2 | 2% more, within the spread | Yes, [for eight cores](#eight-cores) |
| TLS engines without finalizers | 94 instead of 117 MB survive a young collection; no resolved change of time | Yes |
| ZGC for a shield | Pauses under 0.1 ms instead of 65 to 117 ms every 15 s, for 8% more processor time | No: the pauses are under 1% of the time, and 2% of the lookups wait for a shield |
| A young generation of 64 MiB with early promotion | Pauses of up to 55 ms, but 2.6 times their sum | No |
| No delegated TLS tasks | None: 177 against 176 µs | No |
| X25519 alone | 67 µs and 1,088 bytes | No: recorded lookups would lose their post-quantum secrecy |
| The certificate in the TLS context instead of a callback | At most 2%. Netty has no public way to do it | No |
| Fewer signatures, by larger batches | At most 2%, for a delay of each proof. Not built | No |
| The first key-epoch check on the time proof's connection | 28% of the connections. Not built | No: a client without state would always ask the same shield, which could then hide a recovery from it |

**What stands in the way** is the number of connections, which the clients decide. A connection has no part left that is both large and avoidable.

## Eight cores

Two costs of a handshake are shared among the event loops, and an earlier profile of processor time had shown neither. BoringSSL allocates through glibc, which the launcher limited to two arenas for a small mirror's sake.
And Netty's default engine has a finalizer, so the collector copied each closed connection once more. A shield now has 64 arenas, and every server releases its engines by reference counts.

`bench mirror --cores 8 --workloads TENTH_COLD --no-peers --warmup 10` with a shield's JVM options; three alternating invocations on a 32-core machine that ran nothing else, and the median of each:

| | Thousand lookups/s | Kernel, µs per lookup | Anonymous memory, MiB | Wait for the hypervisor, processor seconds |
|---|---|---|---|---|
| Before (`f14b19a3`) | 15.8, 43.6, 46.3 | 51, 41, 42 | 1,444, 1,186, 1,279 | 217, 82, 64 |
| Both changes | 23.1, 57.2, 55.0 | 45, 31, 30 | 1,433, 1,485, 1,454 | 193, 18, 11 |

Each pair gained 19% or more. **But the later commit also lost less time to the hypervisor in each pair,** so the gain may be smaller. The two changes were not separated at this size; the kernel's share suggests the arenas' locks.

## The connection limit

At 150,000 lookups/s, the fleet's shields held 9,000 to 11,100 connections against a limit of 11,704, which the test hosts' 20,000 descriptors set. They evicted up to 2,100 connections a second when two regions were lost.
That revealed a wrong default: a real shield had a small mirror's `max_connections` of 16,384, but half a region has 62,500 active browsers. `join` now gives a shield 131,072. **So many connections were not tested,** because our machines allow 20,000 descriptors.
