# Hostile input

Every byte that a client or mirror parses comes from someone untrusted, and there are two verifiers that
must agree. The method and the current totals are in [docs/security.md](../docs/security.md).

## Faults

| Fault | Found by | Fix |
|---|---|---|
| A small zstd section decodes to millions of leaves | Reading | At most 384 leaves per section |
| `FAẞ.example` is `fass.example` in Node 20 and `faß.example` in Java: two different companies | Differential test | TypeScript maps U+1E9E itself |
| After a few thousand calls, Node 20's `URL.canParse` rejects Latin-1 hosts such as `ü` | Differential test at 5,000 hosts; 1,000 missed it | `new URL`; the test uses 20,000 |
| The Node client exempted the mirrors in `client.json` from the private-address check | Comparing the clients | Only origins are exempt |
| A host that grows during mapping (300 times `㍿`) raised an undeclared ICU exception | Reading; confirmed by a seed | A named error |
| A log entry with invalid JSON raised an undeclared exception | Reading | `malformed` |

Coverage-guided fuzzing found nothing further. Every binary format is read through `ByteReader`, which
checks bounds and takes a maximum for each varint; the faults were in cost and in library behaviour.

## The size cap bounded bytes, not objects

An empty leaf and its branch take five bytes, and a complete tree of them compresses about 1,500 to 1.
All of it was allocated and hashed before the hash comparison. Single runs on a busy machine; Node's
figures exclude about 0.9 s of start-up:

| Query | Section | Items | Java | Node |
|---|---|---|---|---|
| Page | 913 B | 262,144 leaves | 0.33 s | 0.4 s |
| Batch of 64 | 3,187 B | 1,048,576 leaves | 1.1 s | 1.4 s |
| 128 ranges | under 8 KB | 2,097,152 leaves | Out of memory at 256 MiB | Not run |
| Batch of 64 | 2,795 B | 262,144 pruned hashes | 0.11 s | 0.15 s |

A valid section has at most 128 records and two neighbours per range, so a limit of 384 leaves rejects no
honest answer. A limit derived from each query would be tighter, but one constant is simpler to specify.
Pruned hashes stay bounded by the size cap alone: 384 paths of the greatest depth could need more of
them than the cap admits, and they cost a tenth as much.

## Can the oracles fail?

Five checks were removed in a copy: the root hash comparison, the rule against a pruned subtree in a
range, shortest-form varints, canonical decimals and the repair proof's hash comparison. The matching
target found each within its 20 s. Byte mutations almost never keep a hash, so `fuzzPruning` reads its
input as one choice per node of a real bucket.

## Differences that were not faults

- The first differential run disagreed on 145 trust chains, and the first plan was to change both
  verifiers. The real clients already agreed: the Java vector runner skipped the check that the client
  applies to each fetched page. The runner now applies it, and three vectors fix the rule.
- Node accepts names that break the bidirectional or Punycode rules, such as `shopم`. Identical
  behaviour needs IDNA tables in the extension. The test instead requires that Java rejects whatever
  name TypeScript produces in these cases, so that no record can exist under it.

## One module

Jazzer installs an agent even when it only replays seeds, which takes about 20 s on a busy machine.
Targets beside their parsers would pay that in seven modules. The `fuzz` module pays it once, and reaches
package-private parsers by using their package names.

## Fuzz targets and the differential test, at `7a349fac`

| Area | Targets |
|---|---|
| Signed documents | Note, root, manifest, trust root, trust chain, time proof, keys |
| Proofs | Answer, section, proof encoding, prunings that keep the hash |
| Other protocol formats | Query, compressed block, delta, summary, host, URL, transactions, directory entry |
| Feed and enrolment | Announcement, payloads, credential, query string, invitation, enrolment request |
| Private lookups | Gateway key, Binary HTTP, encapsulation |
| Revalidation and the page file | Fingerprints, difference, batch and its response; segment, block difference |
| Repair | Requests and responses for ranges, the top tree and missing buckets |
| Origin and files | Consensus messages, log entry, store page, a mirror's version file, client state file, JSON Lines, JSON bodies and settings |

`DifferentialTest` (`scripts/test faults`) gives both verifiers 10,000 answers, 1,000 time proofs and
21,000 hosts, and compares results and rejection reasons. It mutates bytes, zstd frames, proof trees and
queries, and signs changed roots, proofs, trust roots and time notes again, so that checks behind the
signature run too.
`-Dfinchpost.differential.seed` selects other cases, and `-Dfinchpost.differential.cases` the number
per kind of mutation.
