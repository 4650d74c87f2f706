/**
 * Both sides of the repair protocol, which moves only the hashes and records that differ. See docs/design/repair.md.
 *
 * <p>A {@code TopTreeJob} fetches a version's top tree, and a {@code BucketJob} then makes buckets equal to it. The
 * requester sends short salted fingerprints of what it has, and the source replaces those subtrees by references in its
 * proof.
 *
 * <p>Each step is verified by itself against the target hash, and the serving side keeps no state. So
 * {@code RepairRunner} can send the steps of one job to different untrusted sources in parallel, and a lie costs one
 * step.
 */
package com.finchpost.replica.repair;
