# A key recovery left a mirror without a saved version

- **Found by** an independent tester of the mirror fixes, a model.
- **Symptom.** The origin was lost between the first manifest of a recovery epoch and its root. After a restart the mirror offered no version, and `restore` recovered no write since the backup.
- **Cause.** The recovery voids the saved root. `VersionSaver` saved a manifest only while a root was served, and read one only beside a verified root.
- **Fix.** While no version has a root, the newest manifest is saved in `top-tree`. It is verified at the start, and offered to a restore but not to clients.
- **Cost.** A `top-tree` record can hold a manifest. Existing files are read as before.
- **Test.** `VersionSaverTest`.
