# A power loss could destroy a mirror's saved version

- **Found by** a model that read the code. A developer, also a model, showed it on simulated disk images, not on hardware.
- **Symptom.** `top-tree` was ignored as a whole. Without a peer, the mirror would then serve nothing and offer nothing to a restore. No image gave a wrong version or an exception.
- **Cause.** Nothing ordered a rewrite's overwrites and its truncation on the disk. Also, a torn record with zeros in its hashes is well-formed, and the reader checked only the last root.
- **Fix.** A rewrite fsyncs the records, then the bucket hashes, then the new record, and truncates last. After a start, a note that exceeds a sector is appended, not written in place. The reader falls back to the last record that yields its root.
- **Cost.** Three fsyncs per rewrite, up to five after a start, and two more reads of a damaged file. The format is unchanged. Appends are still not fsynced, like the store's commits, so the last seconds can be lost.
- **Not covered** (read, not run). A second crash during the first save after a torn record. A torn note of over 512 bytes in a compaction, as after 8 MiB of manifests without any root.
- **Test.** `VersionFilePowerLossTest`.
