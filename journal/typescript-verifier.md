# A second verifier, in TypeScript

**Problem.** The browser needs its own verifier. Writing it from `docs/formats/protocol.md` alone, without reading
the Java code, also tests the document.

## Where the two disagreed

On its first run against the shared vectors, it failed two. Both were gaps in the text, now closed.

- It decoded a directory answer with the signed root's `bucket_bits`. The 0 was stated only in the
  section about directory entries.
- It followed a trust chain to its end. Java stops at the epoch of the answer's root.

A third difference showed only when we compared notes: it decoded the whole answer before checking the
signature, and Java checks first. Java's order won, because it decompresses nothing under a forged root.

## Libraries

| Job | Choice | Reason |
|---|---|---|
| Ed25519 | WebCrypto | 81–90 µs warm against 631–753 µs for `@noble/curves`; 1 ms against 28–39 ms on the first call |
| SHA-256 | `@noble/hashes` | 0.41–0.48 ms for a chain of 51 hashes. `hash-wasm` takes 0.11–0.18 ms but is no faster cold and needs asynchronous set-up; `subtle.digest` takes 0.44–0.63 ms and makes every tree function asynchronous |
| zstd | `zstddec` | The reference decoder in WebAssembly, so verdicts on corrupt frames should match Java's. It decodes into a buffer of the caller's size. The pure-JavaScript `fzstd` was not measured |

Those timings are from microbenchmarks in a Chromium worker before the library existed. A full page takes
1.4 ms with these choices, under the 3 ms target, so `hash-wasm` was not tried in the library.

The reference decoder accepts concatenated and skippable frames, and the binding does not export the
function that finds a frame's end. The verifier walks the block headers itself to enforce "one frame".

## An immutable verifier

Accepting an answer returns the next `Verifier`. The caller stores it with a compare-and-set and only then
uses the answer, so a rejection or a failed write cannot leave trust state half changed. The first version
reloaded whatever differed in the store, which would have lowered a running client's floor when the state
file was restored from a backup. It now reloads only a state that is ahead.

## Failures

- **A search gave up on a recovered mirror.** Each node got two attempts. In the browser test against a
  stalling mirror, the honest one refused for 5 s and then recovered, while the search waited 20 s for the
  stalled one and failed. A search now keeps asking idle nodes for as long as it runs.
- **The time fallback trusted an offline device.** As first specified, any failed time search switched to
  the device clock. A laptop with a slow clock would then have accepted a frozen mirror on reconnecting.
  The fallback now needs an authentic root, and expires.
