# Two failed requests made `restore` drop writes

**Found by** an independent tester, a model.

**Symptom.** With `--min-version`, two repair requests with status 502 made `restore` exit 0 with a version before a takedown.

**Cause.** A source was given up after two failures, 200 ms apart, and `--min-version` also allowed a silent fallback.

**Fix.** A failing source is retried for 20 s without progress. Only `--discard-after-version` selects an older version.

**Cost.** `--min-version` no longer selects an older version, and no longer saves the 20 s wait for absent mirrors.

**Test.** `RestoreTest.failedRepairRequestsAreRetried` and `versionThatNoMirrorCompletesIsGivenUpOnlyExplicitly`.
