# Browsers failed requests with `server.http3`

- **Found by** a developer, a model, while [measuring HTTP/3](../http3.md).
- **Symptom.** Once UDP was blocked, Firefox failed all 96 fetches over 70 s. Chromium failed single requests that crossed a GOAWAY.

## Firefox: fixed

- **Cause.** It keeps using the alternative service. Why is still unknown.
- **Fix.** A request whose `User-Agent` names Firefox gets no `Alt-Svc`. In one run of `browser-probe.mjs firefox h3 blocked`, none of the 96 failed.
- **Cost.** Firefox stays on HTTP/2. An advertisement that it stored earlier lasts for up to a day.
- **Test.** `Http3Test.doesNotAdvertiseHttp3ToFirefox`.

## GOAWAY: open

A client must start no request after a GOAWAY, whatever stream id that names. Chromium's `QuicChromiumClientSession::TryCreateStream` then returns
`ERR_CONNECTION_CLOSED`, the observed error, for a request that it has already assigned to the connection. The server cannot see that request, and
closing without a GOAWAY would fail it too. A lookup then continues at another mirror. The server's `KnownIssuesTest` shows the race with Netty's client.
