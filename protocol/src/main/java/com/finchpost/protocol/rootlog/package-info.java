/**
 * The public log of roots: RFC 6962 trees in the C2SP formats for checkpoints, tiles and cosignatures. See
 * docs/guides/root-log.md.
 *
 * <p>Each key epoch has its own log, which its online key signs. So the offline-signed trust root alone determines which
 * log must contain a root, and a rotation, recovery or restore never rewrites a tree. A log starts with the trust roots
 * of epochs 1 to its own, and then has one entry per consecutive version. An entry is a note's text without its
 * signatures, so that a replay without the private key builds the same tree.
 *
 * <p>{@code LogProof} is the one proof that clients, mirrors, monitors and receipts use. {@code ForkProof} combines such
 * proofs and signed roots that no single history contains.
 */
package com.finchpost.protocol.rootlog;
