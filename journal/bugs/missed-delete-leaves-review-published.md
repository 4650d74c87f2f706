# A takedown was acknowledged while its review stayed published

**Found by** an independent tester of edits, a model. With `--allow-missing`, a delete under an alias or under the other form of an id matched nothing, and lookups still showed the review.

**Cause.** A delete that matched nothing was always acknowledged.

**Fix.** From log format 6 it is refused if the review is stored under another form, at the alias's target, or where it moved.

**Cost.** Under an alias, the delete is also refused if the target has another review with that id.

**Test.** `TakedownTest.takedownOfAnotherFormOfAStoredIdIsNotAcknowledged`, `takedownsFollowAMerge`.
