# A reverse proxy's 503 made `write` report an applied transaction as refused

**Found by** an independent tester of combined features, a model. Two nodes were killed between the commit and the response.

**Cause.** `WriteClient` took any 503 or 429 as the node's statement that nothing was proposed.

**Fix.** A node marks its own with `Finchpost-Not-Proposed`. Without it, the outcome is unknown.

**Cost.** The 503 and 429 of a 0.5.0 node now give `unknown`.

**Test.** `WriteClientTest`.
