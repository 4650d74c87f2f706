# "More reviews" showed no failure for a minute

**Found by** an independent tester of the extension, a model. In an outage the first page stayed without a message for 57 to 60 s.
A first lookup's failure appeared after 11 s, not 10.

**Cause.** The limit applied only while there was no answer, and was checked by the tick after it.

**Fix.** It also applies to a user's request, and is two ticks shorter.

**Test.** `answer-controller.test.ts`, "a request for another page is shown as failing within 10 s".
