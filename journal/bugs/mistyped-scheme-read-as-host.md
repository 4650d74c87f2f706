# `https:/shop.example` was read as the host `https`

**Found by** an independent tester of the clients, a model. `lookup` and the popup reported a proven absence for it.

**Cause.** Normalisation removed a scheme only before exactly `://`, and read `https:` as a host with an empty port.

**Fix.** Both implementations remove `http` or `https` before an optional colon and any number of slashes or backslashes.

**Test.** Four cases in `test-vectors/hosts.json`.
