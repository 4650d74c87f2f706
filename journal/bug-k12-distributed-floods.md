# Floods from several addresses are not contained

Open. A developer, a model, measured this with the simulation in `AdmissionControllerTest`, whose `knownIssue` cases are the expected failures.

| Load | Honest lookups admitted |
|---|---|
| 300 addresses flood lookups | 57% |
| 2 addresses flood `sync`, or 3 flood `operations`, `time` or `forwarded` | Under 0.2% |
| An overload, for clients behind one address | 34%, against 76% for others |

- **Many addresses.** Clients are anonymous, so enough addresses at an honest rate each are the same input as a real crowd. No rule can separate them.
- **Higher classes.** Only a single client with over half of the node's output loses its priority. Two flooders look like two peers that catch up,
  and lookups get only what sync leaves. A share reserved for lookups would weaken that guarantee of freshness, and authenticating every peer's
  requests is a new protocol. Neither was built.
- **A shared address** with 100 users is the same input as one flooder with 100 connections. Each weighting that gave it more also
  [weakened the containment of a flood](admission-control.md).
- **Slot collisions** (0.2% of clients) and **timeouts on saturated processors** were not attempted.
