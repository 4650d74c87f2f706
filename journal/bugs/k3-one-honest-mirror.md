# Lookups failed although one honest mirror was reachable

**Found by** the project's simulator, and reproduced by an independent tester of the clients, a model.

**Symptom.** Among 1,400 silent mirrors, a client with 5 lookups/s and deadlines of 10 s needed a median of 239 s (simulated). `finchpost lookup` needed 9 to 67 s.
With a browser's parameters, 7 of 8 lookups failed after 60 s.

**Cause.** The oldest lookup ran the scan. Its deadline cancelled the round, whose mirrors were skipped, and the next lookup restarted at a width of 2.

**Fix.** `ScanSchedule` keeps the width in the client, and the newest lookup takes over. Attempts that were cancelled early or refused as busy are repeated once per pass.
Outside browsers, 256 connections count at once instead of 128. With the tester's script, four runs of `finchpost lookup` answered after 31 to 37 s.

**A browser's bound remains,** so that script still reports its four browser lookups as failed. The kernel keeps each socket to a silent mirror for 135 s, and 96 of them
allow a pass in 33 minutes at best. The scan already continued across searches and kept its winner; a test now shows both, within 45 simulated minutes.

**Cost.** Twice the sockets and response buffers in a scan. An unlimited takeover made about 130 handshakes a second per client after the roots had expired, so
`outage_scan_width` bounds it: 21 per lookup in the first 20 s, where release 0.5.0 made 7, and 14 later (simulated).

**Tests.** `SimulatedPolicyTest.overlappingLookupsWithDeadlinesFindTheOnlyHonestMirrorWithinOnePass` and `SingleSearchTest.scanReaches1400SilentMirrorsWithin45Seconds` fail without the fix.
`browserContinuesItsScanAcrossSearchesAndKeepsTheResult` cancels the lookup that reaches the honest mirror, and fails unless that attempt is repeated.
`browserReaches1400SilentMirrorsInOneSearch` is an expected failure.
