package com.finchpost.store;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeHashes;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;

/**
 * A leaf of a {@link TopTree}: the hashes of adjacent buckets. The levels between them and the group's own hash are
 * recomputed when read, because they are most of the tree's inner nodes. Immutable.
 */
sealed interface BucketGroup extends TopTree.Node {
    /** Up to here a whole tree takes 50 MiB of heap, and a proof recomputes 4 hashes instead of 120. */
    int MAX_DENSE_BUCKET_BITS = 20;

    static BucketGroup createEmpty(int bucketBits) {
        byte[] hashes = new byte[Hash.BYTES << getGroupBits(bucketBits)];
        for (int offset = 0; offset < hashes.length; offset += Hash.BYTES) {
            TreeHashes.EMPTY_BUCKET.write(hashes, offset);
        }
        return bucketBits <= MAX_DENSE_BUCKET_BITS
                ? new Dense(hashes)
                : new Patched(HashBlockStore.HEAP.storeBlock(hashes), new byte[0], hashes);
    }

    static int getGroupBits(int bucketBits) {
        return bucketBits <= MAX_DENSE_BUCKET_BITS ? Math.min(bucketBits, Dense.GROUP_BITS) : Patched.GROUP_BITS;
    }

    /** Returns the most heap that a group of such a tree takes, without its block. */
    static int getMaxHeapBytes(int bucketBits) {
        return bucketBits <= MAX_DENSE_BUCKET_BITS ? Dense.HEAP_BYTES : Patched.OBJECT_BYTES + Patched.MAX_PATCH_BYTES;
    }

    /** Returns the hash of the subtree over {@code bucketCount} buckets. {@code firstBucket} is an index into the tree. */
    Hash computeHash(int firstBucket, int bucketCount);

    /** Returns the hashes of all its buckets. The caller must not change them. */
    byte[] readHashes();

    /** Returns this group with the given hashes, by index into the tree. */
    BucketGroup withHashes(Map<Integer, Hash> changes, HashBlockStore blocks);

    private static Hash hashSubtree(byte[] hashes, int offset, int byteCount) {
        int half = byteCount / 2;
        return byteCount == Hash.BYTES
                ? Hash.read(hashes, offset)
                : TreeHashes.hashTopNode(hashSubtree(hashes, offset, half), hashSubtree(hashes, offset + half, half));
    }

    /** Up to 8 hashes on the heap. */
    final class Dense implements BucketGroup {
        private static final int GROUP_BITS = 3;
        private static final int HEAP_BYTES = 344;

        private final byte[] hashes;
        private final Hash hash;

        private Dense(byte[] hashes) {
            this.hashes = hashes;
            this.hash = hashSubtree(hashes, 0, hashes.length);
        }

        @Override
        public Hash hash() {
            return hash;
        }

        @Override
        public int getHeapBytes() {
            return HEAP_BYTES;
        }

        @Override
        public Hash computeHash(int firstBucket, int bucketCount) {
            return hashSubtree(hashes, getOffset(firstBucket), bucketCount * Hash.BYTES);
        }

        @Override
        public BucketGroup withHashes(Map<Integer, Hash> changes, HashBlockStore blocks) {
            byte[] updated = hashes.clone();
            changes.forEach((bucketIndex, bucketHash) -> bucketHash.write(updated, getOffset(bucketIndex)));
            return new Dense(updated);
        }

        @Override
        public byte[] readHashes() {
            return hashes;
        }

        private int getOffset(int bucketIndex) {
            return (bucketIndex * Hash.BYTES) & (hashes.length - 1);
        }
    }

    /**
     * 128 hashes: a block that versions share, and on the heap a patch of the hashes that have changed since. The 17th
     * changed bucket writes a new block, so a change costs at most 241 bytes of writes.
     */
    final class Patched implements BucketGroup {
        private static final int GROUP_BITS = 7;
        private static final int POSITION_MASK = (1 << GROUP_BITS) - 1;
        private static final int ENTRY_BYTES = 1 + Hash.BYTES;
        private static final int MAX_PATCH_BYTES = 16 * ENTRY_BYTES;
        private static final int OBJECT_BYTES = 88;

        private final HashBlockStore.Block block;

        /** Entries of a position in the group and a hash. */
        private final byte[] patch;

        private final Hash hash;

        private Patched(HashBlockStore.Block block, byte[] patch, byte[] patchedHashes) {
            this.block = block;
            this.patch = patch;
            this.hash = hashSubtree(patchedHashes, 0, patchedHashes.length);
        }

        @Override
        public Hash hash() {
            return hash;
        }

        @Override
        public int getHeapBytes() {
            return OBJECT_BYTES + patch.length;
        }

        @Override
        public Hash computeHash(int firstBucket, int bucketCount) {
            byte[] hashes = readHashes(firstBucket & POSITION_MASK, bucketCount);
            return hashSubtree(hashes, 0, hashes.length);
        }

        @Override
        public BucketGroup withHashes(Map<Integer, Hash> changes, HashBlockStore blocks) {
            byte[] hashes = readHashes();
            var positions = new BitSet();
            for (int offset = 0; offset < patch.length; offset += ENTRY_BYTES) {
                positions.set(patch[offset]);
            }
            changes.forEach((bucketIndex, bucketHash) -> {
                positions.set(bucketIndex & POSITION_MASK);
                bucketHash.write(hashes, (bucketIndex & POSITION_MASK) * Hash.BYTES);
            });
            int patchBytes = positions.cardinality() * ENTRY_BYTES;
            if (patchBytes > MAX_PATCH_BYTES) {
                return new Patched(blocks.storeBlock(hashes), new byte[0], hashes);
            }
            ByteBuffer entries = ByteBuffer.allocate(patchBytes);
            positions.stream()
                    .forEach(position -> entries.put((byte) position).put(hashes, position * Hash.BYTES, Hash.BYTES));
            return new Patched(block, entries.array(), hashes);
        }

        @Override
        public byte[] readHashes() {
            return readHashes(0, 1 << GROUP_BITS);
        }

        private byte[] readHashes(int firstPosition, int count) {
            byte[] hashes = new byte[count * Hash.BYTES];
            block.readBytes(firstPosition * Hash.BYTES, hashes);
            for (int offset = 0; offset < patch.length; offset += ENTRY_BYTES) {
                int index = patch[offset] - firstPosition;
                if (index >= 0 && index < count) {
                    System.arraycopy(patch, offset + 1, hashes, index * Hash.BYTES, Hash.BYTES);
                }
            }
            return hashes;
        }
    }
}
