# The dashboard showed misleading figures

**Found by** a model that used the dashboard of release 0.6.0. The tests are in `dashboard.test.ts`, `OriginClockTest` and `KnownDirectoryTest`.

| Symptom | Cause | Fix |
|---|---|---|
| "0/s" at the start, and a partial sum after a restart | A rate needs two readings, and a node without one counted as 0 | The egress skips that poll, and the lookups show a lower bound and the unmeasured nodes |
| A mistyped region's alarm never ended | Every region that had had a mirror was remembered | Only a located region, or one with an origin node, is remembered |
| A negative signing age counted as healthy | The age came from the local clock | A root is at least as old as the time since its arrival, and a slow clock has an alert |
| A mirror's reason was out of view | It was the last of ten columns | It has a line of its own |
| Mirrors sorted as 1, 10, 2 | Ids were compared as strings | Numbers in ids compare by value |
