# `verify` accepted receipts that a stolen key signed after the recovery

**Found by** an independent tester of the clients, a model.

**Symptom.** In a network without witnesses, a copy of an origin node signed a false score after a key recovery. `verify` accepted its receipt with the recovered `client.json`, which `lookup` would not.

**Cause.** A receipt may be of any key epoch that the offline keys have endorsed. Without witnesses, the stolen key signs both the answer and its entry in the log, with any date.

**Fix.** A receipt without cosigners fails if the configured trust root leaves room for a recovery since its key epoch: it is a recovery itself, or more than one key epoch later.

**Cost.** A genuine receipt without cosigners then needs the `client.json` of its time, which the guide already says to keep. Nothing in a receipt can tell it from a later forgery.

**Test.** `ReleasedArchiveTest.receiptWithoutWitnessesFailsIfItsKeyMayHaveBeenStolen`.
