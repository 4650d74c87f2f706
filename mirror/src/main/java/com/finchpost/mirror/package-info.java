/**
 * The volunteer mirror node. It is untrusted, and verifies what it receives as a client does. See
 * docs/design/mirror.md.
 *
 * <p>{@link com.finchpost.mirror.MirrorNode} wires the parts to a replica. {@code sync} follows and relays the feed,
 * and {@code storage} applies it to the store. {@code repair} fetches whatever else the store lacks, and
 * {@code forward} fetches what a lookup needs meanwhile, or from shards that this mirror does not hold. Sync, repair
 * and forwarding choose nodes from the shared health records of {@code peer}.
 */
package com.finchpost.mirror;
