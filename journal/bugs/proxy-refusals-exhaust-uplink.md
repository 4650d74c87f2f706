# Behind a reverse proxy, one client starved all others

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** Refusals filled the uplink, and other addresses got 4 of 160 lookups.
- **Cause.** A refusal was attributed to the proxy's connection, so the rule that disconnects a flooding client never applied.
- **Fix.** Response heads and refusals count against the forwarded client, whose refused requests are dropped beyond a quarter of the uplink. The
  nginx sample resets such a request instead of sending an error page. At the monthly cap, forwarded requests are dropped. `HEAD` is charged like
  `GET`, because its body may have been fetched from another node.
- **Cost.** Behind the nginx sample, a stopped mirror causes a reset instead of status 502.
- **Test.** `ForwardedClientTest` and `RequestLimitsTest.headRequestIsChargedLikeGet`.
