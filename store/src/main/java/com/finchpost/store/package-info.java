/**
 * A Merkle store on RocksDB, which origin nodes and mirrors share. See docs/design/storage.md.
 *
 * <p>A {@link com.finchpost.store.MerkleStore} holds the data tree, the directory tree and unsigned metadata. One
 * {@code WriteTransaction} at a time changes them atomically, and readers use reference-counted {@code StoreSnapshot}s.
 * The store knows its bucket hashes, but no versions: callers compare those hashes with a version's {@code TopTree}.
 *
 * <p>Reads check what they return, so damage is a {@code StoreCorruptionException} and never wrong data. Deleted bytes
 * stay on disk until a compaction; {@code PurgeScheduler} bounds that time.
 */
package com.finchpost.store;
