# An unknown `minTimeSource` accepted every time source

**Found by** an independent tester of the clients, a model.

**Symptom.** With `PROOF`, Java's spelling, the TypeScript client returned an answer judged by the device clock. It also refused a
client.json with a byte order mark.

**Cause.** The option was not validated, and its index was -1.

**Fix.** It is a `RangeError`. `openClient` ignores a byte order mark, and names a file that is not JSON.

**Cost.** None.

**Tests.** `client.test.ts`, "an unknown minTimeSource is refused"; `transport.test.ts`.
