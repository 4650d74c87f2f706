# A failed thread start could block all writes of a node

**Found by** a reader of the code, a model. It was not shown on a running node.

**Cause.** If the pool cannot start a worker, `whenCompleteAsync` completes its future with the error and never runs the action.
`WriteBatcher` then lost the batch's replies and one of its four append slots.

**Fix.** It submits the task itself. The pool has queued that before it starts a worker, so it runs later.

**Cost.** None.

**Test.** `WriteBatcherTest`.
