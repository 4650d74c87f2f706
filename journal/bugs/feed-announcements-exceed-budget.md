# Repeated announcement requests exceeded the origin's feed budget

- **Found by** an independent tester, a model.
- **Symptom.** One delisted mirror drew 33 MB of announcements in 30 s, where the budget was 246 kB.
- **Cause.** Only payloads were charged, and a satisfied poll returned at once.
- **Fix.** On every node, a subscriber gets each announcement at once, and a repeat at most once a second. [A second fix](announcements-grow-with-subscribers.md) bounds their total.
- **Cost.** A mirror that subscribes to the same node again can wait up to 1 s.
- **Test.** `SynchronizerTest.subscriberGetsTheSameAnnouncementAtMostOnceASecond`.
