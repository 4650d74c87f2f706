# A mirror kept the store of another network

- **Found by** an independent tester of host faults, a model.
- **Symptom.** After `mirror join` to a network with another `bucket_bits`, the mirror never served, and blamed its disk.
- **Cause.** The mismatch was a plain `StoreException`, which counts as a disk failure.
- **Fix.** It is an `IncompatibleStoreException`, as is an unknown format. A mirror replaces such a store; an origin node still refuses it.
- **Cost.** A mirror that is downgraded from a later store format downloads its shards again.
- **Test.** `UnwritableStoreTest.storeOfAnotherNetworkIsReplaced`.
