# A partial mirror on its saved root forwarded no lookup

- **Found by** a developer, a model, who read the code. Another showed it on separate processes.
- **Symptom.** After a restart in an origin outage, a lookup in another shard got 429, although a holder was reachable.
- **Cause.** Only a resynchronisation loaded the directory, and the seed addresses list no shards.
- **Fix.** A mirror that publishes a fresh saved version adds the mirrors of its stored directory to its peer table. Seeds and origin nodes keep their addresses, because that directory may be incomplete. The mirror's own assignment is not applied, so nothing is deleted.
- **Cost.** One read of the directory. A mirror whose store cannot be opened has no directory to read.
- **Test.** `RestartedMirrorTest.mirrorOnItsSavedRootForwardsToAHolderOfItsStoredDirectoryAndKeepsItsSeeds`.
