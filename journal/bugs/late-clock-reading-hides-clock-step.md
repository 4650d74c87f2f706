# A late reading of the document's clock hid a clock step

**Found by** the extension's developer, a model, while removing the retry loops that an independent tester had criticised in
`time.test.ts`. With a reading that took 300 ms and no signer, the extension answered after a simulated step of 310 s.

**Cause.** A new worker waited 50 ms for an external clock, and the library 100 ms. On a busy machine it then used the stored proof,
which follows the wall clock. The loops had covered for the same timeouts.

**Fix.** The library waits 5 s, which is the only limit on Chromium's document. A Firefox tab, which its page can block, has 500 ms.
A late reading is safe, because it only overstates the elapsed time.

**Cost.** In Firefox, a blocked tab among the 8 oldest delays a worker's first lookup by up to 500 ms instead of 50.

**Test.** `time.test.ts`, "in chromium detects a clock step with no tab open, if reading the document's clock takes 300 ms".
