# The full fleet, and where its time goes

## Question

One machine carries about 30 mirrors at their peak, or 8 regions at a sixteenth of it, but not both. Do the p99, the origin's load and the failover hold with 1,120 running
mirrors and 150,000 lookups/s, with shields and browsers' policy? And what limits the fleet beyond that load?

Three sizes answer it, each only after the smaller one works: 15 machines rehearse the script's faults, which need separate hosts; about 100 show whether eight
pinned mirrors on one host behave like eight one-core machines, and what the generators need; the full fleet runs once.
