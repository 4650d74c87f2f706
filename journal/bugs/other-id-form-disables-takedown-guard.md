# A stored form of an id cancelled the takedown of another

**Found by** an independent tester of the takedown fixes, a model. With `review/1` stored, a late put brought back the removed review with
the converted id 1.

**Cause.** The guard passed as soon as any form of the id was stored.

**Fix.** A key that is not stored is taken down if any form was deleted and is absent. A transaction that deletes the stored form gets no
exception, since `diff` would then put the removed review back.

**Cost.** A stored review whose converted key was once deleted, as by the [`--record-takedowns` of
0.5.0](record-takedowns-marks-live-reviews.md), counts as taken down in a conversion. `diff` reports it, leaves it unconverted and exits 1.

**Test.** `TakedownTest.storedFormOfAnIdDoesNotCancelTheTakedownOfAnother`.
