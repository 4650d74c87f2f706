/**
 * RocksDB access and configuration. Internal to the store module.
 *
 * <p>{@code Engine} guards the native handles against use after closing. {@code KeySpace} makes a range of buckets one
 * range of keys, so a shard can be dropped with range deletions. {@code EngineWriter} orders writes so that a crash
 * leaves a prefix of them.
 *
 * <p>Under a disk quota, writes and compactions are admitted before they use space: see {@code SpaceReservations} and
 * {@code CompactionLimit}.
 */
package com.finchpost.store.engine;
