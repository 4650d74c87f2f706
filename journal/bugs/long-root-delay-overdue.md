# A long root delay made the feed always overdue

- **Found by** a model that read the code. Only the test below has shown it.
- **Symptom.** With `root_delay_millis` above 6,500, the global topic was always overdue, which sends a mirror to the origin.
- **Cause.** `OverdueDetector` had a fixed limit.
- **Fix.** The limit grows to 2 s above the delay at which an origin node had nothing newer, and shrinks with the next earlier root.
- **Cost.** None.
- **Test.** `OverdueDetectorTest`.
