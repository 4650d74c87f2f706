# A lookup's own hedges saturated a slow link

**Found by** an independent tester of the clients, a model.

**Symptom.** With 1,400 honest mirrors and a downlink of 256 kbit/s, a lookup of 127 reviews had no answer after 170 s and over 1,400 connections.

**Cause.** All attempts downloaded the same answer, none finished within its 5 s, and the scan then added more. An aborted stream's bytes kept arriving.

**Fix.** When an attempt times out while three connected nodes are pending, `CongestionControl` repeats it alone. Stalling mirrors can cause that too, so such attempts
get at most a third of the time. A timeout also closes its connection. We did not use the rate of arriving bytes, because the default page fits one TLS record.

| Real clients; kbit/s, reviews | Every run after the fix, in s |
|---|---|
| Java: 256, 127 | 13.2; 11.7 |
| Java: 64, 20 | 14.6 |
| Node: 256, 127 | 11.6; 11.4. With 24 mirrors: 22.2 |
| Node: 64, 20 | 13.2; 13.0. Warm: 3.0 |
| Node: 128, 127 | 14.6. Warm: 14.8 |
| Node: 1,000, 127 | 1.4 |

**Browsers** neither report a connection nor close one. There a lookup's third and later pending attempts first request the root, and only two of them go on to the download.
Before that, two attempts counted every pending node as connected, gained nothing, and were removed.

| A new client in Chromium, in s | 64 kbit/s, 20 reviews | 256, 127 | 256, 20 |
|---|---|---|---|
| The earlier policy | 49; 49 | 77; 83 | |
| An exclusive attempt for 10 s | 64 | 68 | 1.5 |
| For 20 s | 22; 61 | Over 90, twice | |
| The fix for Java and Node | 33; 41 | 85 | |
| Preflights, and [narrower rounds](k6-browser-stampede.md) | 11.8; 10.5 | 3.7; 3.7 | 0.8 |

**Open** (simulated): a browser can still fail if one download alone takes over 5 s, as 90 kB do at 128 kbit/s, because four share the timeout of 20 s.

**Cost.** Three stalling nodes can suspend a client's hedges for 10 s, or 20 s if they send headers. The request after a timeout needs a handshake.
In a browser, two that answer the preflight can do so once per search, and a preflight adds a round trip.

**Tests.** `SingleSearchTest.lookupSucceedsOnASlowDownlink` fails without the fix. `stallingMirrorsDoNotHideAnHonestOne` bounds the cost, and
`browserLookupSucceedsOnASlowDownlink` covers the preflights. `browserLookupSucceedsIfOneDownloadTakesOverFiveSeconds` is an expected failure. `IdleLimitingTransportTest`, `TransportTest` and `transport.test.ts` cover the transports.
