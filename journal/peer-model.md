# One peer model

## Problem

Sync, forwarding and repair each judged peers by themselves. A mirror caught forging on the feed stayed a forwarding and repair
source, and the reverse. There were four sets of penalties, three latency estimates and five rules for asking the origin, most added
for one benchmark failure. All read `System.nanoTime`, so their tests needed sockets and real timeouts.

## What is shared

| Was | Is |
|---|---|
| Seven backoffs for dropped upstreams, two penalties and a busy delay per holder | One record: a refusal concerns its service, a failure or forgery all services |
| Penalties reset by 50 successes, by one repair step, or not doubled while the feed was overdue | A failure's delay is forgotten after a quiet minute, and does not double while no other node answers |
| Download times per upstream, their average, and the holders' latency | The record's latency |
| The feed's jitter, the top tree's logarithmic waves, five failed steps, 8 s, 20 s while busy, 30 shed steps | `OriginFallback`: a timeout plus a delay per rank |
| Per-shard stall clocks that were synchronised afterwards | One wait for all shards |

Rejected:

- **One exclusion for every outcome.** A full subscriber table or a shed repair step says nothing about sections.
- **Logarithmic waves for every service.** With a step long enough to protect the origin from 1,400 mirrors, one mirror that alone is cut off
  would wait 18 s instead of 10, by calculation. Linear ranks with three transfer times per rank admit as many mirrors to the origin in the first transfer time as the waves did.
- **Downloading payloads through the hedger.** One download serves several topics, and a slot's request is sent before its payload exists.
  So the downloader keeps its own schedule, and takes its delays from the shared record.

## What failed

- **A shared retry delay for unready holders.** The first shard's poll renewed it each time, so the second shard never got a turn.
  `unreadyHolderSuppliesTheBucketsThatItHas` timed out. Lacking one shard's buckets is now remembered by that shard.
- **Stalling holders returning together.** In virtual time, with 4 of 12 holders stalling and 4 forging, the p99 of a forward was 780 ms. When
  their exclusions ended, they took the three warm positions for the 2 s until their first timeout, and the hedge budget ran out. A holder that is overdue
  and has not just answered is now excluded at once, and the p99 is one round trip. Longer exclusions had made this rarer before.

## Platform threads

The applier and repair ran on virtual threads. A store call pins its carrier, and a one-core mirror has one, so a slow disk stopped the
sync thread too. Sync, the applier, the store's maintenance and repair steps now run on platform threads.

With each write-ahead-log write of one mirror delayed by 2.5 s, one run each: the feed of release 0.4.0 fell up to three versions behind, and its
status took up to 2 s. Now the feed stays level and the status is immediate; only the served version trails.

## Exclusions and timeouts, at `7a349fac`

| A mirror's behaviour | It is excluded | For |
|---|---|---|
| Invalid data, such as a forgery or an HTML page. Logged as a warning | From everything | 10 minutes |
| Timeout, lost connection, oversized body, withheld payload | From everything | 4 s, doubling to a minute. It does not double while no other node answers, and ends when an unreachable mirror returns |
| Busy, behind, or without the data | From that service | The service's retry delay |
| Unreachable, not ready, or more than 8 versions behind | As a holder | Until a probe shows otherwise |

An origin node only ever gets the retry delay. **The origin is asked** once mirrors have supplied nothing for the service's
timeout, plus a delay for each mirror that has the same need and a lower rank, 50 s at most. So a fleet with one need reaches the
origin at a bounded rate, and the first mirrors supply the others.

| Service | Retry delay, doubling | Origin timeout | Delay per rank | Rank |
|---|---|---|---|---|
| Sections and time proofs | 0.2 to 2 s | 0.75 s; none if no holder remains | | |
| Feed | 10 to 60 s | 0.4 s | 50 ms | Random among the topic's followers, at most 400; 0 if only the origin helped last time |
| Repair | 0.2 to 2 s | 8 s | 0.5 s | A shared order of the region's holders |
| A top tree that no known mirror has | 0.2 to 2 s | None | Three transfer times: 25 s at full size | Random among the mirrors that are seen waiting |
