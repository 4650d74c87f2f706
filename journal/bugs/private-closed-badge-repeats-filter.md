# In the private mode, a closed badge kept asking for filtered reviews

**Found by** an independent tester of the extension, a model, in real browsers. Its refresh sent 567 and 1,079 bytes instead of a
score's 311.

**Cause.** A refresh repeated the last cursor, which overrides the request for only a score.

**Fix.** A closed badge sends no cursor, and ends a running search for reviews. It keeps the cursor on the device, so the panel
opens where it was.

**Cost.** None.

**Test.** `answer-controller.test.ts`, "a view that shows only the score refreshes without its filter …".
