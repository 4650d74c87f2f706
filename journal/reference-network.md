# The reference network

## Problem

Until 0.4.0, `bench network` delayed reads and writes inside the Netty pipeline. That has no congestion window and no loss, so a page
of any size took one round trip. It gave a p99 of 148 ms for 0.4.0, which has 248 ms on real TCP.
Current figures are in [docs/performance/network.md](../docs/performance/network.md).

## Options

| Option | Outcome |
|---|---|
| Delay in the pipeline | No window, retransmission or UDP. Kept only for clusters on loopback |
| `tc netem` | The kernel of our machines lacks it |
| A relay behind a TUN device, in a network namespace | Chosen: the kernel's own TCP runs on both ends, for any program |

The relay (`com.finchpost.harness.network`; usage in [docs/guides/testing.md](../docs/guides/testing.md#emulated-networks)) works like this:

- All hosts are local addresses of one namespace. Routing rules send a packet to the device first, unless it came from there.
  The region is part of the address, so the relay keeps no state per connection.
- There are two delays, so each device queue has two ring buffers in arrival order, and no priority queue.
- It allocates nothing per packet, runs in its own process, and raises its threads' priority if it may. It counts its late packets:
  0.8 to 1.1% of 10 to 12 million were over 2 ms late in each run with 160 mirrors, and none overflowed a buffer.
- The hosts share a kernel, so cached TCP metrics are switched off. Certificates are padded to the 3.4 KB of a public chain.

## Runs on real TCP

A first run, on a busy host with 32 mirrors, 200 lookups/s and nearly the product of 0.4.0, gave a p99 of 251 ms, and 360 ms at 1% loss. A 30 s origin outage
gave 93 failed lookups and 6.5 times the handshakes, and the loss of half of the fleet a p99 of 1,299 ms.

For the comparison of the releases, 0.4.0 (b65a931) was built with the benchmark of commit 6a94f47. Two of its three runs were invalid, because the generator's
arrivals stalled for 5 s: in the origin outage with seed 1, and in the recovery from it with seed 2. We did not find the cause. That generator lacks commit b384af1,
which closes replaced clients off the arrival thread, so the stalls need not be a fault of 0.4.0. An invalid run reports only totals over all conditions:

| 0.4.0, invalid | Lookups | Wrong | Succeeded | p50 | p99 | Handshakes per lookup |
|---|---|---|---|---|---|---|
| Seed 1 | 159,392 | 0 | 99.51% | 94 ms | 5,709 ms | 0.59 |
| Seed 2 | 159,265 | 0 | 99.48% | 96 ms | 4,838 ms | 0.62 |

The central API depends on neither the release nor the fleet. It was measured on a busy host with `bench network --mirrors 8 --origins 1 --edit-rate 10 --rate 300
--warmup 30 --duration 20 --seed 1 --skip origin_outage,half_fleet`, after an attempt with 5 origin nodes and a 15 s warm-up had ended in a generator stall.
Its p99 rose from about 460 ms to 608 ms, one more round trip between regions.

Not explained: why new clients of 0.5.0 have a p99 about 100 ms above that of 0.4.0, and why the loss of half of the fleet sends 10% of the lookups to the origin with two seeds and 0.17% with the third.

## Figures with delays in the pipeline

These predate 0.5.0, and had 160 mirrors and 1,000 lookups/s. The targets are those of that time. The busy host withheld up to 36% of the processor time.
The `baseline` tag had a p99 of 486 to 586 ms on a quiet host; [baseline.md](baseline.md) lists the runs.

| Figure | Quiet host | Busy host 1 | Busy host 2 | Busy host 3 | Target |
|---|---|---|---|---|---|
| `wrong_answers` | 0 | 0 | 0 | 0 | 0 |
| `success_ratio`, of about 20,000 lookups | 100% | 100% | 100% | 100% | 99.99% |
| `p99_ms` | 148 | 165 | 291 | **461** | 300 |
| `p99_vs_central` (458 to 467 ms) | 0.32 | 0.35 | **0.62** | **1.00** | 0.5 |
| `p99_vs_no_faults` | 1.02 | 0.36 | 0.89 | **2.80** | 1.25 |
| `warm_p99_ms` | 83 | 96 | **253** | **438** | 100 |
| `origin_stream_copies` | 8.8 | 8.6 | 9.2 | 6.2 | 10 |
| `visibility_p99_s` | 2.5 | 2.5 | 2.6 | 2.6 | 5 |
| `write_p99_ms` | 968 | 996 | 1,066 | 1,102 | 2,000 |
| `p50_ms` | 64 | 66 | 82 | 102 | |
| `p999_ms` | 251 | 267 | 422 | 589 | |
| `new_p99_ms` | 355 | 360 | 499 | 605 | |
| `bytes_per_lookup`, with TLS and lost races (central API: 8,256 to 8,835) | 9,826 | 9,882 | 10,110 | 9,890 | |
| `lookups_per_mirror_cpu_second`, including sync, at 8 lookups/s per mirror | 147 | 119 | 100 | 104 | |

| Round-trip roofline | Held or cached | Forwarded | Measured p50 |
|---|---|---|---|
| Warm | 30 ms | 60 ms | 63 ms |
| Cold | 90 ms | 120 ms | 126 ms |
| New, with an origin node in the region; without | 120 ms; 240 ms | The same | 130 to 131 ms |

## The emulated links and the generated data, at `7a349fac`

This runs a command in a new network namespace, where a relay delays and drops the packets of the kernel's own TCP
(CUBIC) and UDP at an MTU of 1,500. The fleet benchmarks start one by themselves. It needs `unshare`, `ip`, `sysctl`
and access to `/dev/net/tun`, and either root or unprivileged user namespaces.

- Every address `10.R.x.y` is local, and lies in region `R - 1`. Round trips are 30 ms inside a region and 150 ms between regions.
- A socket that binds no source address lies in `--default-region`. Without that option its packets bypass the relay, as
  loopback traffic always does. So the fleet benchmarks' writes and probes have no delay. Their Raft nodes listen on port 9999, which such a socket reaches from a region of its own.
- `cluster up` gives each node its own address there, and TLS with a 3.4 KB certificate.
- `$FINCHPOST_LINK_CONDITIONS` names a JSON file with the current `round_trips`, `loss_percent`, `block_udp` and
  `unreachable_hosts`. Replace it atomically to change the links within 50 ms.
- At its end, the relay prints how many packets it delivered late. With many, the machine was too busy for the measurement.

Emulated delay applies below TLS to the connections that nodes and the load generator open, and includes
the TCP handshake. It does not apply to Raft traffic, and it models neither loss nor congestion windows.

`finchpost generate` is a pure function of its seed and record count, so the load generator checks
answers without storing the data. A tenth of the records are scores. Reviews per company fall as
rank^-0.85 (about a million for the first of 60M records), and their sizes are log-normal, for a mean
of 1.3 KB per record. A page compresses to 0.46 with zstd level 3, as informal English does.
