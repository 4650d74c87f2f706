# The lookup's tail latency

## Problem

With 28% of the mirrors silent or faulty, a client that picks one at random waits for a timeout more than
once in four. The p99 may be only 1.25 times that of a healthy fleet. Current figures and the round-trip
roofline are in [docs/performance/network.md](../docs/performance/network.md).

The roofline shows how little room there is. New clients far from an origin node use 0.75 of the one
percent, so faults may slow only one lookup in 400.

## Each mechanism's own gain

`finchpost bench client-policy --edit-rate 20 --warmup 10 --duration 14`, on one fleet of 160 mirrors with
the reference faults and a quiet 32-core machine. Each row is one run of about 14,000 lookups. The p99 lies
on a steep part of the distribution, so a difference of 20 ms means nothing.

| Change from the default | p99 | p99.9 | Warm p99 | Bytes per lookup | Handshakes per lookup |
|---|---|---|---|---|---|
| None | 153 | 323 | 78 | 10,680 | 0.240 |
| No hedges | 246 | 490 | 183 | 10,350 | 0.225 |
| New clients race 1 mirror per region, not 2 | 221 | 445 | 87 | 10,230 | 0.234 |
| New clients are told their region | 129 | 248 | 73 | 10,700 | 0.236 |
| Cold clients ask 1 mirror, not 2 | 141 | 323 | 73 | 9,891 | 0.145 |
| Cold clients ask 3 mirrors | 153 | 325 | 78 | 11,580 | 0.335 |

- Hedging and the second racer per region each remove 70 to 90 ms for 3 to 4% more bytes. Racing 16
  mirrors costs no more handshakes than knowing the region, because distant attempts are cancelled before
  TCP connects. A browser may complete them.
- **Racing on a cold connection gained nothing here**, against our expectation, and costs 8% of the bytes
  and 40% of the handshakes. In this benchmark a preferred mirror almost never fails between two lookups.
  A real client returns after hours, when its mirror is offline with a probability of up to 20%: 2% of all
  lookups would wait for a hedge. We kept the race on that calculation, which is not measured.

## What the first distributions showed

- **Wrong regions.** 10 of 369 new clients adopted a distant region, because both nearby racers were silent
  and the hedges went to arbitrary regions. They stayed, so 1.8% of lookups crossed regions: the p99 was 248 ms
  and the warm p99 185 ms (120 mirrors, busy machine). Now the first hedge covers every region, the first
  handshake decides, and a slow race must be confirmed. The next run had 186 and 90 ms, but also 160 mirrors.
- **A shard without a working holder in one region** added 150 ms to 3% of that region's lookups. Fifteen
  mirrors per region at a quarter each are too few, so the benchmark has 20.
- **JIT compilation.** The mirrors' C2 threads used 1.4 to 3.5 cores during their first minute, so the warm-up is 60 s.
- **A generator error.** It counted a lookup as warm while the same client was still connecting.

Not built: TCP Fast Open or QUIC would remove one round trip from cold and new clients.
