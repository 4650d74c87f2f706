# Storing the tree

## Problem

The protocol fixes the tree: a complete top tree over 2^20 buckets, each a Patricia trie ordered by key.
Its root depends only on the contents, so an import, an edit stream and a repair all reach the same root,
and a company's records are adjacent, so one proof covers a page. What remains is how to store it. The
average bucket has 57 records and the largest a million; both need few reads per proof and few bytes per edit.

## Buckets

The first three rows are arithmetic; only the last was built.

| Layout | Reads per proof | Written per edit |
|---|---|---|
| Leaves only, branches rehashed on demand | A scan of the bucket: a million entries at worst | One leaf, after the same scan |
| One entry per trie node | About 12 for a score, 50 for a page | 6 to 25 small entries |
| One entry per bucket | 1 | 5 KB on average, 90 MB at worst |
| **Pages cut by subtree size** | 1 up to 64 records, at most 5 for a million | Under 20 KB in a bucket of 250,000 records (a test asserts it) |

The first idea for page boundaries was greedy: cut when a page overflows. On paper it degrades under
newest-first inserts, because a rewritten page absorbs its siblings' references and pages end up in a chain.
Cutting where the leaf count crosses 64, 1,024, 16,384 and so on depends only on the contents. That had a
benefit that was not planned: any history, and the importer, must produce the same engine entries byte for
byte, which the tests compare. The comparison found a bug that no proof check could see. Deleting a company
that had shrunk earlier in the same transaction left an unreferenced page, with deleted short values in it.

Branches store leaf counts for that rule, so the prover works on ranks: find the rank of `low`, take
leaves until the range is full, prune every subtree without a revealed rank.

Values of up to 160 bytes sit in the page in place of their hash. A score then costs what an absence does
(11 to 13 µs against 14 to 18), and decompresses no value block.

Child pages are keyed by their hash, so a reference needs nothing else and is checked when followed. The
price is a tombstone per rewritten page, and an importer that must sort pages before writing them.

## Top tree

It must be immutable, because recent versions stay readable. Figures are for 20 bits, and 100 versions
of 300 changed buckets.

| Layout | Base | 100 versions | |
|---|---|---|---|
| Flat array per version | 64 MB | 6.4 GB | computed |
| Chunks of four levels, copied on write | 70 MB | 100 MB | computed |
| One object per node | 112 MB | 21 MB | computed |
| **Objects above groups of 8 packed bucket hashes** | **42 MB** | **27 MB** | measured |

The chosen layout recomputes four hashes per proof. That was 0.7% of a mirror's profile under uncached
lookups, and walking the whole path 2.2%.

## Failure: recursion

The first version recursed, and a test of the deepest trie that sort keys can form (2,295 levels) passed.
It passed by luck: the same input overflowed a 1 MB stack when the JVM was held to C1-compiled code, whose
frames are larger than the interpreter's. One legal transaction could have stopped every node. All
traversals are now iterative, and the test runs on a 256 KB stack.
