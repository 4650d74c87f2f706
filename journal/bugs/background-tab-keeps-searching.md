# A background tab kept searching, and then sent a seller's id

**Found by** an independent tester of the extension, a model, in real browsers. The tab was left during an outage, and its search
went on for up to a minute.

**Cause.** Visibility was checked only before a request began.

**Fix.** A view cancels its request whenever it could not start it: in a hidden tab, with the panel closed in click mode, and for
reviews with the panel closed in the private mode. A newer request cancels the previous one too.

**Cost.** A tab that is left during its lookup starts it again when it returns.

**Test.** `answer-controller.test.ts`, "a view ends its search for a page when …".
