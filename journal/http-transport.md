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
