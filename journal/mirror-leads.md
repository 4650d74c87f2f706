# Suspected bugs of mirrors, tried on separate processes

Models that read 0.5.0 listed these leads. Each was tried on the unreleased 0.6.0, with one origin node, once unless stated, on a busy machine.
Faults came from signals, an HTTP proxy and a preloaded library that delays file operations.

## Showed, and fixed

| Lead | Entry |
|---|---|
| `VersionSaver`: a restarted mirror offers no feed | [saved-root-is-not-followed](bugs/saved-root-is-not-followed.md) |
| `Forwarder`: holders that answer 404 | [withholding-holders-hide-honest-holder](bugs/withholding-holders-hide-honest-holder.md) |
| `MirrorStore`: SIGTERM during a recovery | [sigterm-waits-for-recovery](bugs/sigterm-waits-for-recovery.md) |
| `RootDeadline` ignores the applied version | [slow-disk-delays-versions](bugs/slow-disk-delays-versions.md) |
| `Prober` blames holders for a failed link | [link-outage-excludes-holders](bugs/link-outage-excludes-holders.md) |

## Held

| Lead | Result |
|---|---|
| `Resynchronizer` waits 8 s after a gap at the origin | Four mirrors closed the gap in 13 s, in both of two runs, and failed no lookup meanwhile. Unchanged |
| Restarted mirrors cannot answer for 12 s | With the origin killed and restarted, they answered 4.0 to 8.2 s after their start, in two runs. The earlier 12 s remain unexplained |
| `Forwarder`: `HEAD` amplifies the origin's traffic | With an uplink of 8 Mbit/s, `HEAD` drew 8.1 and `GET` 8.0 ([fix](bugs/proxy-refusals-exhaust-uplink.md)) |
| `PeerTable`: changing a URL and back clears a ban | The forger got none of 20 later requests ([fix](bugs/ban-ends-with-listing.md)) |
| `TimeRouter`: a forged time proof causes no ban | A replayed proof caused one ([fix](bugs/forged-time-proof-not-banned.md)) |
| `Hedger`: large responses get no blame | A holder that sent 16 MB was asked once in 10 lookups, which all succeeded ([fix](bugs/inflated-section-fails-lookup.md)) |
| `OverdueDetector` with a root delay of 8 s | None of 30 status samples reported missing updates ([fix](bugs/long-root-delay-overdue.md)) |
| `VersionApplier` decodes all late deltas at once | It [decodes them lazily](bugs/bulk-write-oom.md). Every mirror survived a write of 600,000 scores; deltas were not delayed on purpose |

## Not settled

| Lead | State |
|---|---|
| A summary exceeds 16 MiB with `bucket_bits` of 22 or more | That needs about 508,000 changed buckets. In three attempts with 23 bits and 560,000 minimal writes, the origin ended each version at about 400,000 or fewer. By the code, mirrors would skip such a version after 15 to 20 s |
| `Exchange` keeps cancelled requests uncharged | Not tried on processes. It has [a fix and a test](bugs/unfinished-headers-oom.md) |
