# HTTP client and server

## Problem

One process runs hundreds of mirrors or tens of thousands of simulated browsers, each with its own
connections and TLS sessions. Peers are untrusted: they stall, send endless bodies, and publish URLs that
resolve to private addresses.

## Choice

Netty on both sides, with epoll and BoringSSL. The JDK's `HttpClient` was ruled out without a benchmark: it
has a selector thread per instance, no HTTP/2 with prior knowledge, no hook below TLS for counting bytes or
emulating delay, and no way to check the resolved address before it connects. The cost is that everything
runs on Linux only.

- **Sessions.** A TLS context is too large to have one per client, but a shared one would let every "new"
  browser resume another's session and so understate cold lookups. An `SSLEngine` uses the peer port only in
  its cache key, so each connection pool passes a unique number there.
- **Dead peers.** TCP keep-alive takes minutes, and a long poll is legitimately silent. HTTP/2 PINGs are sent
  only while requests are pending, so idle connections cost no traffic.
- **Protocol selection.** The server looks for the HTTP/2 preface instead of asking ALPN, which gives one
  code path for TLS and plain connections.

## What failed

- Cancelled connection attempts first ran to completion, to leave a warm connection. A new client races 16
  mirrors, so that meant 14 useless handshakes and sockets each. An attempt now ends with its last request,
  unless TCP is already established.
- Netty bounds queued DATA and control frames, but not HEADERS. A client that sent HEAD requests, reset
  them and never read could grow the server's buffer without limit. The first test for this used GET and
  passed without the fix, because each cancelled body queued an RST_STREAM and Netty's control-frame limit
  closed the connection. The test now uses HEAD, and fails without the 1 MiB limit.

## Outgoing connections, at `7a349fac`

A node keeps one HTTP/2 connection per peer, or up to 64 HTTP/1.1 connections if the peer's proxy lacks
HTTP/2. It follows no redirects and decodes no content encoding, and each request has a deadline and a
size cap. A silent HTTP/2 peer gets a PING after 5 s, and is disconnected 4 s later. A peer is also disconnected if its PINGs,
SETTINGS and stream errors exceed 10 per second plus one per request, after a burst of 64.
With either HTTP version, a connection closes when its input exceeds 256 KiB, plus 16 KiB per request, plus 1.25 times the response bodies.
An aborted HTTP/2 request counts at its size cap, and at most 32 MiB of unused allowance accumulate.

Volunteers choose the URLs in the directory. So a node resolves each name itself, and connects only to
globally routable addresses unless `allow_private_addresses` is set. The origin URLs in the node's
own configuration are exempt. Plain HTTP goes only to loopback. Each pending name has its own resolver thread, up to 2,048, so names
that time out delay no other. Up to 16 addresses of a name are tried as in RFC 8305: IPv4 and IPv6 in turn, 250 ms apart.

## Certificates, the monthly count and shutdown, at `7a349fac`

**ACME.** The first start orders a certificate, and fails with the ACME server's reason if it gets
none. Port 80 of each domain must reach `challenge_listen`, which is open only during validation and
serves only the challenge. The node checks hourly, and renews without a restart: when the ACME server suggests it
(RFC 9773), and at the latest in the last third of the lifetime. After a failed order the next waits 1, 4, 16 and then
59 minutes, or as long as the server demands, also across restarts; deleting `backoff.json` ends the wait. That file and the keys (owner-only) are under `acme/` in the data directory.

**PEM files** are checked every 2 s. A changed pair applies to new connections. If it is unreadable, invalid, expired or not valid yet, or the
key does not match, the node logs a warning, keeps the previous certificate and tries again. That covers intermediate certificates, but not a
cross-signature of one of the JDK's roots or of the served chain's root. Prefer ECDSA P-256: it makes handshakes smaller and cheaper than RSA does.

The count covers the TCP payload, TLS included, of all incoming and outgoing HTTP connections: lookups,
sync, forwarding and repair. It omits packet headers, Raft and ACME orders, so set the cap about 10%
below a provider's allowance. It is saved in `monthly-traffic` in the data directory, and a crash loses
at most 16 MiB plus 2 s of it. A start with a wrong clock loses nothing of it. A damaged file counts as the cap's share for the month's elapsed days.

At 98%, the node stops its own requests, sync included, and sheds every request except those of `operations`. At
100% it also closes every connection that is not from loopback, and drops the requests that a reverse proxy forwards for other hosts.
It resumes by itself with the next month,
or after a restart with a higher cap.

On shutdown the server stops listening, tells clients to send no more requests, ends sync long polls with
503, and gives other requests 5 s to finish (4 s on a mirror).
