# What the archiver and the origin believe of each other

Testers showed that the archiver trusted its path, its clock and any one node, and that nodes trusted any report. Each now has one source of truth.

| Question | Source | Rejected |
|---|---|---|
| Is this the archive? | `archive_id` in `archiver.json`, saved by the first start, or by `init` if it sees the archive | Creating the archive in `init`, which usually runs on another host |
| Is it still the same directory? | The lock file's inode, before each write | Writing through a directory descriptor, which would keep filling a hidden archive |
| How old is a base? | The signed time of a majority | The newest base's time: with a base every three days, text would stay for six |
| Is a batch genuine? | A second node's digest | Downloading it twice, which doubles the traffic and defeats hedging |
| What is archived? | The least of the credential's archives, within the node's own log | Letting the first archive win: after restarts, nodes could pick different ones |

The archive's id and the signed time travel in headers, because the previous release refuses unknown JSON members. Its nodes ignore the request for a digest and send the entries, which the archiver digests itself.

## What remains

- The very first start cannot tell an unmounted directory from a new one. It creates an archive there, and after the mount it exits without changing the volume. The hidden files must be deleted by hand.
- A mount between the inode check and the write that follows is not excluded. It needs a mount over a running archiver's directory.
- While the archiver reaches no majority, it accepts one node's entries. Otherwise the last versions before the loss of the origin could not be archived.
- Two archivers on copies of one archive have the same id, so nodes cannot tell them apart.
