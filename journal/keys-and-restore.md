# Key rotation and restore

## Getting a new online key to every node

| Option | Problem |
|---|---|
| Install a key file on each host, then switch | A node that is down cannot apply the next seal when it returns. |
| Put the key in the log | It is then in every backup. |
| Put it in the log, encrypted with a secret that all nodes share | A stolen node directory also reveals later keys. |

We chose the third. Whoever has a node's directory has its Raft certificate as well, so that theft needs a new Raft group
anyway, which is what a restore creates.

The key epoch is replicated state, and a seal is signed as it is applied. A replay therefore signs an old seal with the old key
by construction. `OriginStateMachineTest` restarts at every position of a log with a rotation, and compares the signed bytes.

Time proofs switch keys with the released root, not with the log entry. In the 2 s between the two, a client could not have
verified them, since it adopts an epoch only together with a root.

## Version numbers after a restore

The plan was "the highest version that a mirror shows, plus a margin". But mirrors may all be unreachable or lying, and the
origin may have acknowledged versions that none received. Seal timestamps ascend strictly, so there is at most one version per
millisecond. A restore continues at the current Unix time in milliseconds plus a day, which is above every earlier number with no
help from anyone, also after repeated restores. It costs about 6 bytes per answer, and stays far below 2^53.

## Rolling forward

Using the mirrors' signed roots would lose the last 2 s: a takedown is acknowledged when it is signed, and its root is released
later. Restore therefore also reads each mirror's newest manifest, and takes the newest version that the mirrors can complete, but
none older than a released root. The test stops the origin between a takedown's manifest and its root.

A restore always starts a new key epoch. The backup has no usable key, and the new epoch fences an old origin that turns out to be
alive. It also voids all credentials: the backup would bring revoked ones back, and a writer that still retries an id from after
the backup would apply it twice.

Rolling forward is refused together with `--recovery`. With a stolen key, the newest signed version on a mirror may be the thief's.
