# A write request within the limit was always refused

- **Found by** two independent testers, both models: of the HTTP server and of the origin (as `large-request-429`).
- **Symptom.** With a heap of up to 2 GiB, a request of 52 to 56 MiB got 429 at every attempt.
- **Cause.** One client's 80% of the smallest write budget were 51.2 MiB.
- **Fix.** The smallest budget follows from `WriteRequest.MAX_BODY_BYTES`: 72 MiB.
- **Cost.** Up to 8 MiB more of request bodies on a small heap.
- **Test.** `AdmissionControllerTest.oneClientCanHoldTheLargestWriteRequestWithASmallHeap`.
