/**
 * The formats that every party shares, and the verifier. No class does I/O or reads a clock. See
 * docs/formats/protocol.md.
 *
 * <p>Trust flows one way. Offline keys sign a trust root ({@code trust}), which names the online key. That key signs
 * each version's root and manifest ({@code version}) and time proofs ({@code time}). A root commits to two Merkle trees
 * ({@code tree}), and a proof ({@code proof}) ties an answer to one of them.
 *
 * <p>Decoding never implies verification: a decoded note or proof is untrusted until a {@code TrustRoot} has checked
 * it. Bad input from another party is a checked {@link com.finchpost.protocol.VerificationException}. The TypeScript
 * client implements the same rules, and test-vectors/ keeps the two equal.
 */
package com.finchpost.protocol;
