# Admission control

## Problem

An overloaded node must keep syncing and signing, one flooding client must not starve the others, and
capacity must not go unused when all load comes from a few addresses (a proxy, a carrier's NAT, a load
test). A client has other mirrors, so a quick refusal is better for it than a queue.

## Options

- **A rate limit per address.** Not built: any fixed rate is either too low for a NAT or too high for a
  40 Mbit/s mirror.
- **Weighted fair queueing.** Not built: it is exact, but it needs queues, and a lookup's cost is unknown
  until it is answered.
- **One load level, with a threshold per class and client.** Chosen. The level rises while demand exceeds
  capacity and settles at the threshold of whoever is being shed, so the capacity stays in use. Below
  level 0.1 the decision is a few additions.

## What failed

The figures are from `AdmissionControllerTest`: the real controller on a simulated clock, a 40 Mbit/s
uplink, 300 ordinary clients with 134 lookups/s of 10 KB in total, and one flooding client.

The first rule demoted a client that had over 75% of the node's demand in one class, to a threshold 0.1
below that of lookups. It passed the plain flood in every class, and failed two other floods:

| Flood | Ordinary lookups served, first rule | Final rule |
|---|---|---|
| Split over sync (300/s) and forwarded (3,000/s) | 0.4% | over 99.9% |
| 50 requests/s for 1 MB responses | 67 to 79% | over 99% |

- Split over two classes, the flood was below 75% in each, and both outrank lookups. The share is now
  cumulative over a class and all higher ones. It is deliberately not the client's total: a mirror and
  browsers behind one address must not lose sync because of the browsers.
- One 1 MB response raises the level by 0.2, past the 0.1 margin, so everyone was shed after each one.
  The demoted threshold is now 0.35 below that of lookups. On a slower uplink the same response is a
  longer backlog, and this protection is weaker.
- Demand first included shed requests. A client could then have lowered the share of its sync traffic by
  adding lookups that were shed anyway. Only served bytes count now.

With the final rule, admitted traffic is within 2% of the cap for 1, 4 and 500 addresses at tenfold overload.

## Held resources

Connections, requests in progress and body memory use the dynamic threshold of shared-buffer switches: a
client may hold up to four times what is free. A cancelled request keeps its permit until its handler ends
or the request timeout passes; otherwise opening and resetting HTTP/2 streams would start unlimited work.
