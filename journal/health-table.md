# One health table per client

**Problem.** A browser's p99 was 609 ms against a roofline of 120, an overload sent most lookups to the origin, and the policy had 51 parameters and a second scheduler.
[docs/client.md](../docs/client.md#selection) describes what replaced it.
