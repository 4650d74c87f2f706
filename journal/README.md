# Journal

Each file records one design decision: the problem, the options with their measurements, and the choice. Its figures describe the code of
that time; [docs/performance.md](../docs/performance.md) has the current ones. [bugs/](bugs/) has a report of each bug.

## The lookup

- [The baseline](baseline.md)
- [Measuring a browser's lookup with Java clients](browser-model.md)
- [Measuring the p99 in real browsers](browser-benchmark.md)
- [A region prior from the time zone](region-prior.md)
- [Private lookups](private-lookups.md)
- [The pairs of a private search](private-pairs.md)
- [One answer per lookup](one-answer-per-lookup.md)
- [The simulator runs the real scheduler, against a finite origin](simulated-scheduler.md)
- [One health table per client](health-table.md), and its [failover and backoff](client-failover.md), and [retry timeout](retry-timeout.md)
- [One client policy](client-policy.md)
- [The tail of the lookup, and a revision of the policy](policy-revision.md)
- [The lookup's tail latency](tail-latency.md)
- [Client failover](failover.md)
- [Forwarding or direct routing](routing.md)
- [Extension design](extension-design.md)
- [Where the extension's lookup spends its time](extension-lookup.md)
- [The phases of the extension's p99](extension-phases.md)
- [Recognising shops](shop-detection.md)
- [The extension's languages](extension-languages.md)
- [A second verifier, in TypeScript](typescript-verifier.md)
- [The client's time](time.md)
- [Delegated time in the clients](delegated-time.md)
- [Cluster time](cluster-time.md)
- [Shields](shields.md)

## Serving

- [HTTP client and server](http-transport.md)
- [HTTP/3, and TCP settings for HTTP/2](http3.md)
- [Admission control](admission-control.md)
- [Compression](compression.md)
- [The section cache](section-cache.md)
- [Revalidation, refresh-ahead and the page file](page-file.md)
- [Partial mirrors: cache and forwarding](partial-mirrors.md)
- [CPU per lookup](mirror-cpu.md)
- [A shield on several cores](shield-capacity.md)
- [What a connection costs a shield](shield-connections.md)
- [Bytes per lookup](lookup-bytes.md)
- [A deadlock of virtual threads](virtual-threads.md)
- [Hostile input](hostile-input.md)
- [Start-up time](startup.md)

## Mirrors

- [Dissemination](dissemination.md)
- [One peer model](peer-model.md)
- [Repair](repair.md)
- [Bulk transfers on long, lossy links](bulk-transfers.md)
- [The directory: liveness and shard assignment](directory.md)
- [Weights that grow with uptime](weights.md)
- [Sign-up](sign-up.md), not in the product
- [Shard splits](shard-splits.md)
- [Ten times the records](large-trees.md)
- [Cached sections at 3,000 edits/s](deferred-updates.md)
- [Enforcing a mirror's disk quota](disk-quota.md)
- [A mirror's disk writes](disk-writes.md)
- [A small mirror in a fleet](small-mirror.md)
- [One small mirror at 60M records](full-scale-mirror.md)
- [The cost of seeding a mirror](seeding.md)

## Data and formats

- [Storing the tree](tree.md)
- [Proof format](proof-format.md)
- [Storage engine](storage-engine.md)
- [Bulk import](import.md)
- [Filters with proofs](filters.md)
- [Aliases and sellers](aliases-and-sellers.md)

## The origin

- [Consensus library: Ratis behind our own transport](consensus-library.md)
- [The start-up vote gate](vote-gate.md)
- [Elections that wait for slow disks](elections-on-slow-disks.md)
- [Replication on lossy wide-area links](wide-area-replication.md)
- [Backpressure on writes](write-backpressure.md)
- [Sealing versions, and the write path](sealing.md)
- [Write throughput](write-throughput.md)
- [Deleting burst mode](burst-mode.md)
- [Moderators' mistakes, reading back, and erasure](moderation.md)
- [What counts as a takedown](takedown-records.md)
- [Sellers, aliases and facets in log format 6](names-in-format-6.md)
- [The takedown guard is on by default](guard-by-default.md)
- [Key rotation and restore](keys-and-restore.md)
- [A public log of roots](root-log.md)
- [The archive](archive.md)
- [What the archiver and the origin believe of each other](archive-identity.md)
- [One model test for all restore paths](restore-model-test.md)
- [Restoring from the archive](restore-from-archive.md)
- [Undoing a bulk mistake](revert.md)
- [The PostgreSQL connector](postgres-connector.md), not in the product
- [A mirror on a home connection](home-connection.md), not in the product

## Measuring and testing

- [The reference network](reference-network.md)
- [Measuring an overload](overload-benchmark.md)
- [The load generator's cost](load-generator.md)
- [Scaling the cache with a benchmark's data](cache-scaling.md)
- [Why this needs several machines](several-machines.md)
- [Running the fleet on separate machines](fleet.md)
- [One script for fleet runs](fleet-script.md)
- [The full fleet, and where its time goes](full-fleet.md)
- [A small mirror at its peak](mirror-at-peak.md)
- [The history checker](history-checker.md)
- [Upgrades and first use](operations.md)
- [What the fixes of 0.6.0 cost on the write and lookup paths](fix-costs.md)
- [Pages of 0.5.0 that contradicted each other](contradictory-pages.md)
- [Suspected bugs of mirrors, tried on separate processes](mirror-leads.md)
- [An attempt to make the archive lose data](check-archive.md)
- [A check of the default guards, revert and the bulk transfers](check-guards-and-bulk-transfers.md)
- [An independent check of shields and delegated time](check-delegated-time.md)
- [An independent check of the log of roots and private lookups](check-log-and-private-lookups.md)
- [An independent check of pipelined replication](check-pipelined-replication.md)
- [An independent check of the review indexes and the changes for growth](check-filters-and-growth.md)
- [An independent check of staging, unlogged seeding, aliases and edit versions](check-staging-seeding-and-aliases.md)
- [The fault schedules, mutants and upgrade for release 0.7.0](check-for-0.7.0.md)
