# Backpressure on writes

**Problem.** With five nodes 150 ms apart and 1% loss, 300 edits/s stopped the signing of versions for over a minute, and every read depends on that signature.
A node allowed 16 entries of 2 MiB in flight whatever the link carried, and seals queued behind them. Appends timed out after 10 s but stayed in the log's
queue, while their slots took new entries. Clients timed out after 4 s and proposed the same transactions at the next node. So the queue only grew.

**Roofline.** One CUBIC connection carries about 1.22 × 1,448 bytes / (0.15 s × √loss): 118 KB/s at 1% and 68 KB/s at 3%, and less with retransmission
timeouts. The same code must also fill a loopback link at 50 MB/s. A fixed bound cannot do both: 5 s of the first is 7 ms of the second.

**Design.** [origin.md](../docs/origin.md#backpressure) has the rules. The choices behind them:

| Choice | Alternative, and why not |
|---|---|
| The window is the bytes committed in the last 1.5 s | It needs no rate estimate, no idle rule and no loss signal: a stall empties it, and it doubles per round trip. A target above the measured base latency, as in LEDBAT, would suit slow disks. But each node would take the others' queue for its base, and raise the target without bound |
| A commit that took longer counts in proportion | Entries commit in groups. Without this, a whole window that commits at once after 10 s allows the same window again |
| Each node has its own window | A bound at the leader misses the link from a follower to the leader, refuses bytes only after they crossed it, and is absent while 0.6.0 leads |
| It counts uncompressed bytes | They are known before an entry is encoded, and they are the cost when applying is the bottleneck |
| A timed-out entry keeps its bytes and ids until a barrier commits | Otherwise the largest transaction could be added to the queue every 10 s |
| The client asks a slow node's status before it moves on | A longer timeout would lengthen the pause after a failure. Looking ids up in the store misses the entries that are not sealed yet, which are the ones that get repeated |
| One express entry of 16 KiB | Serving the smallest request first starves large ones |

Only the chosen column was built.
