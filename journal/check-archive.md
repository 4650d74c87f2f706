# An attempt to make the archive lose data

An independent tester, a model that had not written the archive, read its code and then ran the real programs, on one shared machine.
No attempt lost a version that a client had read. Four defects showed, all in what follows a first fault.

## Runs

| Attempt | Result |
|---|---|
| Three origin nodes of 0.6.0 with a takedown, upgraded one at a time. Then `archive init`, four writers, a key rotation, and SIGKILL for every origin node, the mirror and the archiver at once | Two runs, before and after the fixes. The restore had all 8,560 and 2,080 edits of the versions whose roots had been read. The last 100 transactions kept their outcomes, the takedown held, and a 0.6.0 client's saved state still worked. The second run also checked the audit trail |
| `archive init` during that upgrade | Refused, with the reason |
| The archiver paused for 1.6 s under load, all nodes killed, and one restarted without a majority | Roots had been read through version 31. The archive reached 35 |
| A restore while the archiver runs | It started a timeline and took a base, from which the next restore recovered |
| `RestoreTest` compared with release 0.6.0 | It gained one test and a tag. No line was changed or removed |

## Defects

| Defect | Found by | Now |
|---|---|---|
| `--discard-after-version` into an earlier timeline ignored the key epochs of later ones. It created epoch 2 a second time, with another key than clients had. With `--min-key-epoch 2` no restore was possible | A run | Fixed. The catalog has the origin's trust roots apart from the log, and a restore verifies and uses them |
| The archiver followed the membership only in memory. After the replacement of two of three nodes, a restarted one had no majority, so it took no base and erased nothing | Reading | Fixed. It saves the URLs in `archiver.json` |
| The documented way to replace the token, `archive init` again, was refused. With another `--name` it added a second archiver, and nodes took the further archive's position for both | Reading | Fixed. The origin refuses a second archiver's credential, and the manual says to revoke the first |
| After a restore that keeps one origin URL of three, the archiver does not continue, although the manual said so. The status warns | A run | A documented limit: the operator edits the URLs. Following one node would let a compromised one redirect the archiver, and then erase the archive |

Each fix has a test that failed without it. For the first, a second replay of the newest timeline was the alternative. It costs another base, and misses a timeline that has none yet.

## Read, but not run

- A wrong guess: a base taken directly after a purge request would keep removed text in its table files. The download purges its copy. A test that searched a stored base
  was dropped, because compression hid even the text that was present.
- One compromised node can supply false entries until the disk is nearly full, which displaces the older bases. The manual now says so. Nodes also take those entries' position
  as archived, so they would not warn.
- Two archivers that share one `archiver.json` are not detected.
- A key epoch that began while the archiver was stopped is known only to mirrors. Without any, `--min-key-epoch` refuses the restore, and no option supplies the trust root.
- No defect was seen in the catalog's crash points, the deletion of bases on a nearly full disk, or the wait of `/v1/purge` for the archive.
