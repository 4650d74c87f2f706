# HTTP/3, and TCP settings for HTTP/2

## Problem

In Chromium, a full page took two round trips on an idle HTTP/2 connection and four on a new one. The page (about 14.7 KB)
just exceeds TCP's initial window, to which Linux returns after idling. At 1% loss, one lookup in fifty also waited for a
timeout of over 200 ms, because a lost last packet has no successor that reveals the loss.

All figures are from the emulated network (30 ms, CUBIC, Linux 7.3) on a busy 32-core host, with load averages of 25 to 100.

## TCP settings

```sh
./finchpost emulate-network --loss 1 --default-region 0 -- python3 experiments/http3/tcp_probe.py default  # no-idle-restart, initcwnd
```

Plain TCP, a 150-byte request, a 14.7 KB response, 1.2 s of idling, and a client with default settings. Three runs of 2,000 samples:

| Server | p50 without loss, ms | At 1% loss: p50 | p99 | Samples over 200 ms |
|---|---|---|---|---|
| Defaults | 62 | 62 | 300, 296, 300 | 42, 29, 38 |
| `TCP_RTO_MIN_US` of 50 ms | 62 | 62 | 295, 160, 177 | 22, 11, 12 |
| `TCP_RTO_MIN_US` of 20 ms | 62 | 62 | 297, 151, 294 | 32, 18, 23 |
| `tcp_slow_start_after_idle=0` | 31 to 32 | 32 | 298, 299, 297 | 39, 51, 33 |
| `initcwnd 32` | 32 | 32 | 297, 296, 296 | 41, 43, 42 |
| 50 ms and `tcp_slow_start_after_idle=0` | 31 to 32 | 32 | 266, 264, 160 | 25, 20, 16 |

- **The socket option** removes the half of the long waits that a lost response causes. The other half are lost requests, on
  the client's timer. That is 1% of the samples, so the p99 jumps between the two groups. At 50 ms, no run without loss had a
  retransmission. 20 ms gained no more, and is below the usual delay of an acknowledgement. The server sets 50 ms, and so
  does the transport of nodes and the Java client, which should shorten lost requests too; that side was not measured.
  The option needs Linux 6.15.
- **Either window setting** saves one round trip on an idle connection, and no timeout. Only `initcwnd` also helps a new one. Both need
  root and affect the whole host, so they were optional at first. Now a one-shot unit that both services want applies them, and so does
  the emulated network. The sysctl is kept beside `initcwnd` because it survives a replaced route and works in a container.
  In Chromium, the round trips of an idle and a new connection fell from 2 and 4 to 1 and 3.

## HTTP/3

Netty 4.2.21's codec (quiche) feeds the same `Connection` and `Exchange` as HTTP/2, with an initial window of 32 packets.

- **No 0-RTT and no Retry.** Early data would have to be served to an address that may be spoofed, and a Retry costs a round
  trip. Instead, all pending handshakes are charged to one client, and the 129th replaces the oldest. A refusal is cheap for a
  browser, which then uses TCP.
- **quiche does not report its buffers.** At first every received byte stayed charged once, and a connection got GOAWAY at 240 KiB.
- **One write per response.** Netty sends the packets of each stream write at once, so HEADERS, DATA and FIN are joined first.
- **A wrong guess.** Of 24,000 back-to-back fetches from Chromium, which cross about 50 GOAWAYs, 2 failed. GOAWAY then named the
  next stream id, which rejects requests in flight. It now admits 100 more, but two further runs had 2 failures each, at once
  and, where recorded, with `ERR_CONNECTION_CLOSED`. They may be requests that Chromium assigns to the connection just before it reads the GOAWAY.

### The extension in Chromium 156

`./finchpost bench browser --mirrors 4 --scenarios warm,lossy,round-trips --cluster-option=--http3`. Both columns have the 50 ms minimum,
and neither window setting.

| One run each | HTTP/2 | HTTP/3 |
|---|---|---|
| Round trips on an idle connection; on a new one to a known mirror | 2; 4 | 1; 2 |
| Request to verified answer, p50 and p90 of 30 | 75, 80 ms | 48, 61 ms |
| The same at 1% loss, p50, p90 and p99 of 600 | 82, 100, 294 ms | 60, 94, 144 ms |

No answer was wrong, and no lookup failed.

### One fetch in both browsers

```sh
source scripts/find-jdk  # Firefox also needs certutil.
./finchpost emulate-network --default-region 0 -- node experiments/http3/browser-probe.mjs firefox h3  # chrome; h2
```

A page fetches 14.7 KB from 24 ports of the product's server, 1.2 s apart. "Tuned" is `tcp_slow_start_after_idle=0` alone,
which was not yet the default.
The browser's own timing in ms, one run each:

| | Chromium HTTP/2 | Tuned | HTTP/3 | Firefox 153 HTTP/2 | Tuned | HTTP/3 |
|---|---|---|---|---|---|---|
| First contact, always TCP, p50 of 24 | 134 | 133 | 130 | 138 | 138 | 145 |
| Open connection, p50 of 120 | 66 | 35 | 35 | 68 | 37 | 36 |
| After 45 s of idling, p50 of 24 | 67 | 36 | 68, over TCP | 67 | 37 | 75 |
| 1% loss, p50 of 1,200 | 66 | 37 | 36 | 68 | 40 | 37 |
| 1% loss, p99 | 310 | 280 | 95 | 194 | 274 | 101 |
| 1% loss, samples over 200 ms | 16 | 17 | 0 | 12 | 20 | 0 |
| UDP becomes blocked: next fetch, p50 of 24 | No effect | | 6,564 | No effect | | All failed |
| The three fetches after that | | | 68, over TCP | | | All failed |

Both browsers drop an idle QUIC connection within 45 s, and keep the TCP one. So between pages that are minutes apart,
tuned HTTP/2 is a round trip faster than HTTP/3. With UDP blocked, Firefox did not return to TCP in the four fetches per
port that it made, which took over a minute with their 20 s timeouts; a second run showed the same. The cause was not found.

### Cost

| | HTTP/2 | HTTP/3 |
|---|---|---|
| Event loop CPU per 14.7 KB response, three warm runs of 6,000 from Chromium (`browser-probe.mjs chrome h3 cpu`) | 193, 198, 185 µs | 671, 620, 598 µs |
| Idle connection | 8.8 KB of heap, 17 KB resident | 8.5 KB of heap and 35 KB of native memory, from the growth over 2,000 connections |

The CPU figures include the kernel's delivery into the emulated link, and unbatched requests, so only their ratio carries over.

## The objections, one by one

| Objection | Tried | Result |
|---|---|---|
| Fragments are undercharged | `fragment_probe.py`: 150,000 one-byte frames behind a gap, on 10 connections | Confirmed: 138 resident bytes each, and 6 charged. Now 155 resident and 192 charged (one run each) |
| GOAWAY fails requests | Retire a connection only when its client nears its share of memory | No GOAWAY and no failure in 24,000 fetches, against about 48 and 1 in the same hour. The race remains at shutdown and under memory pressure |
| CPU | UDP segmentation offload (`segmentation-offload.patch`) | 484, 537, 509 µs per response with it, and 513, 581, 545 without; HTTP/2 had 167, 173, 168. Not kept |
| Firefox and blocked UDP | Restore speculative connections, which Puppeteer turns off and which we guessed the TCP fallback needs | A wrong guess. All 96 fetches failed again, over 70 s. The cause is still unknown |
| The harness's `unreachable` mirror answered UDP | Pass the UDP socket to the server's customizer | Fixed |

**The charge.** The frames are encrypted, so the server cannot count fragments. It knows the bytes of each datagram less the least packet
overhead, and the bytes that quiche has delivered. The difference is charged 32 times. Acknowledgements inflate it, which is safe.
Pending handshakes buffer CRYPTO frames in the same way and were not charged at all; now they are, from quiche's own byte count.

**Segmentation offload** gained 7%, and the two builds also differed in the charge. A TUN device segments in software, so a real network
card may gain more, but the factor is 3.

**0-RTT** was not built. Before the address is validated, a server may send only three times what it has received, which is about half a
page. So a full page would still take two round trips, unless each request carried some kilobytes of padding.

### Against HTTP/2 with both window settings

`browser-probe.mjs` again, in ms. Chromium has three runs, and Firefox one:

| | Chromium HTTP/2 | HTTP/3 | Firefox HTTP/2 | HTTP/3 |
|---|---|---|---|---|
| First contact, p50 of 24 | 108, 102, 101 | 106, 103, 102 | 109 | 127 |
| Open connection, p50 of 120 | 35, 34, 34 | 37, 36, 36 | 36 | 38 |
| New connection to a known mirror, p50 of 24 | 102, 100, 98 | **72, 71, 70** | | |
| After 45 s of idling, p50 of 24 | **34, 34, 34** | 70, 69, 69 | **37** | 76 |
| 1% loss, p99 of 1,200, without a tail probe | 280, 274, 277 | **95, 93, 94** | 270 | **100** |
| UDP becomes blocked: next fetch, p50 of 24 | **37, 34, 34** | 6,596, 6,596, 6,593 | **35** | All failed |

After a first contact, Chromium still has that TCP connection when QUIC idles out, and the fetch takes 37 ms. The row shows the later
state, in which it connected over QUIC alone.

## Decision

HTTP/2 with the kernel settings is the default. HTTP/3 stays behind `server.http3`, and the Java client and forwarding stay on HTTP/2.

- **It moves a round trip rather than removing one.** It saves one when a browser returns to a known mirror after its TCP connection would
  have closed. It costs one whenever lookups are between 45 s and that time apart (10 minutes in Chromium, 3 in Firefox). The extension
  reuses an answer for the pages of one shop, so we expect such gaps to be common; we have no trace of real shoppers.
- **A first contact is always TCP,** so new clients, which are the slowest class, gain nothing.
- It needs three times the CPU, on one event loop, and blocked UDP costs Chromium 6.6 s and Firefox every mirror that it knows.

The price is three round trips on a new connection, where the target is two, and a longer tail under loss, which the
[tail probe](extension-lookup.md#lost-requests) shortens. Not measured: HTTP/3 on a fleet under load, the extension in Firefox, and the CPU per handshake.

## Admission of HTTP/3, at `7a349fac`

- A source address is unproven until its handshake completes. All handshakes therefore count as one client, at most 128
  are pending, and there is no 0-RTT.
- A connection is charged 48 KiB, 2 KiB per stream, and every byte of its requests. Any other received byte counts 32 times, also
  during the handshake, because it may be a buffered fragment. Near its share of memory, a client is told to reconnect.
- A connection has at most 100 concurrent requests.
- The monthly count covers UDP payloads, retransmissions included.
