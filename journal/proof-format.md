# Proof format

## Problem

One format has to prove inclusion, absence, a complete page and a batch, with one verifier in each of
two languages. A partial mirror must be able to fetch part of an answer from a peer, verify it, cache it
across versions and send it on without touching its bytes. Proof plus root should fit in 1.1 KB at 60M
records, where the binary-tree floor is 827 B.

## Decisions

**An answer is a root, a pruned top tree and one self-contained section per bucket.** A section depends
only on the bucket's contents and the ranges that fall in it. That makes (bucket hash, sub-query) a
cache key, and a cached answer three buffers and no computation.

**The top tree has no structure bytes.** The verifier derives the shape from its own query. Tagging it
like the trie would cost 2 B per level (40 B at 20 bits, calculated), and would let the sender choose
which bucket it proves, which the verifier would then have to check.

**A leaf names its partition by index into the query.** A page has 21 leaves of one company, so this
saves 21 x 32 = 672 B before compression (calculated), and 32 B on a score, which is not compressed.

**The byte cap is per range: `limit * 8192`.** The first idea was one cap for the whole answer. Then
where a page ends depends on the other buckets of the batch, so a section is neither cacheable nor
forwardable by itself. The price is a large worst case: 128 point ranges may return 16 MiB.

**Surplus is rejected.** A proof that reveals more than it must is still true. But a lying holder could
pad each section to the cap, the honest mirror would cache them, and its batch answer would exceed the
client's cap and get the honest mirror demoted.

**Compression is inside the format and not `Content-Encoding`.** The root changes every second and the
section rarely, so compressing the body would compress again for every version. The frame header is
restricted to one form, and its size is checked against the cap before anything is allocated. The root's
signature is checked before any decompression. `journal/compression.md` has the alternatives.

## What went wrong

- The decoder and the hash computation were recursive, with the depth capped at the longest legal path
  of 2,552. We assumed that such a depth fits a 1 MB stack. The vector with nested branches threw
  `StackOverflowError` before it reached the cap. Both are now iterative.
- The second implementation, written from the document alone, misread it in two places, and the vectors
  caught both: a directory answer uses 0 bucket bits and not the root's, and a trust chain may continue
  past the epoch of the root.
- A zstd context per call cost 13 to 15 us on a virtual machine: 27 against 14 us to compress 1.5 KB, and
  19 against 5 us to decompress it. Contexts are now pooled.

## Evidence

`ProofPropertiesTest` compares answers with a sorted map, tries every pruning of 60 tries of up to seven
leaves (each leaf pruned, without its value or with it) under 20 queries each, and changes every byte of
12 uncompressed proofs and of a signed root to each other value. No wrong result is accepted. A zstd
frame can have several encodings of one content; what is checked byte for byte is its content.
