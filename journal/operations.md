# Upgrades and first use

All times are from a 32-core machine at a load average above 100.

## Stopping the leader

A leader that stopped on SIGTERM left its followers to their election timeout. It now seals a version and has Ratis transfer
leadership. The seal is there because the successor's timer has its own phase, which could add a second version interval; its
gain was not measured separately. The figures are in docs/performance/consensus.md.

## The first upgrade between releases

`packaging/test-upgrade` took five origin nodes and four mirrors from 0.1.0 to 0.2.0 under 200 lookups/s and 100 edits/s, with a
burst of 50,000 edits while the origin was mixed. Two runs, on two builds, had no wrong or failed lookup and no failed edit. The
write p99 was 1.8 and 2.4 s. An earlier attempt stopped before the upgrade: the script required a 0.1.0 mirror with a 40 MB quota
to hold all its assigned shards. Not covered: a new leader with old followers, and a downgrade.

## From 0.2.0 to 0.3.0

The same script, confined to five cores of a busy machine, one run each:

| Run | Lookups | Edits |
|---|---|---|
| Cores shared with fault tests | **Failed**: none wrong, but 5 to 6% failed with either client, at a median of 3 to 4 s. The load ended before the upgrade | None failed |
| Cores free | Passed: 60,312, none wrong or failed | None failed; p99 **24 s** |
| Control, 0.2.0 to 0.2.0 | Passed | None failed; p99 3.6 s |

The slow edits all fell in the burst, and node restarts also took twice as long in that run as in the control. A repetition on
eight cores of a quieter machine passed with 59,738 lookups and a write p99 of 1.8 s, so we attribute them to the machine.

## Mistakes that looked like success

Following the manual with the 0.1.0 package, these exited 0. Each is now an error, or a warning for the region.

| Mistake | Consequence |
|---|---|
| A mistyped company in `takedown-company` | "Removed every record", while the real company stayed |
| Broken JSON in a review | Published |
| Certificate and key swapped, with `--enrol-only` | The invitation was used up with unusable files |
| A mistyped region | A region of one mirror |
| A file name as `ca_certificate` | The name was copied into the network's configuration files |

The first takedown fix made the removal depend on a lookup, which an overloaded origin sheds before writes. A failed lookup now
skips only the check.

## Small and large inputs

| Command | Small | Large |
|---|---|---|
| `network create` | | 4.2 s for 100,000 records |
| `backup` | 2.3 s for 80 MB | 4.1 s for 154 MB |
| `write` | 2.0 s for 1 line, 3.1 s for 1,000 | 33 to 45 s for 100,000 |
| `lookup`, from origin nodes | 4.9 s for 1 company | 137 s for 5,000, with 14 s of CPU time |

`lookup` sent one batch of six companies at a time. With eight batches in flight, 600 companies took 6.5, 6.6 and 7.3 s instead of
17.9, 18.3 and 19.6 s, alternately. `write` waits for a signed version after each 6 MiB, to keep the file's order. The optimising
compiler did not help it (32 s), and it is unchanged.

## The dashboard's sources, forks and logging, at `7a349fac`

| Panel | Source |
|---|---|
| Signing age | The newest verified root of any node, by your clock. It includes the root delay and the 2 s poll, so a few seconds are normal |
| Origin nodes, egress | Each node's `/v1/status` and `/metrics`. Egress is HTTP traffic, the dashboard's own included, without Raft |
| Version spread | Each mirror's verified `/v1/root`, against the origin's version when the poll began. Polls are 10 s apart |
| Lookups, p99, local and origin's share, software | The metrics of the origin nodes and of every mirror that is not delisted, over one poll interval. Mirrors report them unsigned, so a liar can distort them. The p99 is the upper bound of a histogram bucket, and excludes the network to the client |
| Shard coverage | Healthy mirrors per region to which the directory assigns the shard. A mirror may still be downloading it |

Every node remembers the signed headers of its last 1,024 versions. It compares them with the roots that peers announce, that
clients which are ahead of it supply, and that audits return, and a mirror checks that each manifest continues the previous one.
On a conflict it logs "The history has forked" with both sides, sets `finchpost_fork_detected` to 1, and reports `fork` in its
status. It keeps serving, and offers the two signed notes at `GET /v1/fork-evidence`.

Each audit fetches a mirror's evidence. If both signatures verify and the notes conflict, the origin's leader raises the alert too, so the
dashboard and `origin status` show a fork that only a mirror saw. A mirror cannot cause a false alarm. A key recovery ends the alert on every node.
A restart ends it on one node, but the leader raises it again while an audited mirror has evidence.

Messages go to standard error, and never include a lookup. A node buffers 1 MiB of them for a reader that stalls, and drops the rest.
A node that cannot start a thread, as at a task limit, exits with "Saw java.lang.OutOfMemoryError", so that its supervisor restarts it.
