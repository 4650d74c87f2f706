# The simulator runs the real scheduler, against a finite origin

**Problem.** The simulator ran the selection policy alone, with the Java client's parameters, against an origin of unlimited capacity. But `Searcher`
delays the policy's timers, every new client asks three origin nodes for their key epoch, and shoppers run the browser's parameters. A redesign that passed it
could therefore still fail in an overload.

**Options for the scheduler.** Running `Searcher` itself in virtual time needs a thread per attempt, or a custom scheduler of virtual threads, for 5,770 clients; not tried.
A model of it would repeat its logic. Instead its rules became `SearchScheduler`, which has the policy's own events and actions and no threads. `Searcher` and the
simulator both wrap the policy in it. The decision vectors record the policy alone, and did not change.

The key-epoch check stays a model, because `KeyEpochMonitor` blocks threads and only its requests matter here.

**What changed,** for one seed with the Java client's parameters. The three additions were not measured separately.

| | Before | After |
|---|---|---|
| Steady p99; handshakes per lookup | 176 ms; 0.14 | 179 ms; 0.21 |
| Every second mirror lost at peak: p99; origin's share | 2,151 ms; 3.99% | 2,234 ms; 4.24% |
| Every mirror lost: p99; failed | 2,136 ms; 0 | Infinite; 43% |

The browser's parameters give a steady p99 of 609 ms. The key-epoch check makes 0.08 requests per lookup, nearly all from the 2% of new clients, and most of them need a handshake.

**Found.** With 500 refused lookups of one client and 10 new ones a second, the policy fails each after 60 s, but behind the scheduler 35 were still pending after 70 s.
`SingleSearchTest` keeps the policy's test as it was, and has an expected failure for the scheduler.
