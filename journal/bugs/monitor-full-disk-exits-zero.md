# `monitor` succeeded on a full disk

**Found by** an independent tester of the operator's reports, a model.

**Symptom.** It called its outdated copy consistent, exited with 0, and warned of a stolen key.

**Cause.** A failed write and a failed request were both an `IOException`, which meant "try the next node".

**Fix.** `LogCopy` tells them apart. A failed write ends the command with status 3, and names the directory.

**Cost.** A monitor without `--once` also exits, so its supervisor must restart it.

**Tests.** `failedWriteEndsTheRound` in `LogMonitorTest`.
