package com.finchpost.replica.lookup;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.BlockFragment;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.RebuiltPartition;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.trie.TrieLeaf;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's trie down to its partitions, with the paths to each partition's first and last leaf. That is all of a
 * single-partition section except the {@link PartitionProof}. It is the whole section for an absent partition, and for a
 * short last record, which is where a company's score is.
 *
 * <pre>
 * outline   = u8 partition_count || partition_hash... || node
 * node      = hash || u8 left_partition_count || u16 left_length || node || node     over several partitions
 *           | hash || u16 length || first_leaf_proof || u16 length || last_leaf_path || last_leaf
 *             || u8 value_count
 *           | hash                                                                   pruned
 * last_leaf = u8 length || sort_key || (0x00 || value_hash | 0x01 || u8 length || value)
 * </pre>
 *
 * <p>{@code value_count} is the number of records before the last if they are few and none is inlined, otherwise 0.
 *
 * <p>The outline of one slice of a large bucket prunes the other subtrees. Each counts as one partition, with the lowest or
 * the highest hash.
 */
@SuppressWarnings("ArrayRecordComponent")
record BucketOutline(byte[] encoded) {
    /** Stands for a bucket that is too large for an outline. */
    static final BucketOutline OVERSIZED = new BucketOutline(new byte[] {0});

    /** Neighbours are in partitions that the query does not name. */
    static final ProofCodec NEIGHBOR_CODEC = new ProofCodec(List.of());

    static final Hash PRUNED_BEFORE = new Hash(0, 0, 0, 0);
    static final Hash PRUNED_AFTER = new Hash(-1, -1, -1, -1);

    static final int BRANCH_HEADER_BYTES = Hash.BYTES + 1 + Short.BYTES;

    boolean isOversized() {
        return getPartitionCount() == 0;
    }

    static boolean isPrunedHash(Hash partitionHash) {
        return partitionHash.equals(PRUNED_BEFORE) || partitionHash.equals(PRUNED_AFTER);
    }

    /** Returns the partition's index or, as a binary search does, {@code -(insertion index) - 1}. */
    int findPartition(Hash partitionHash) {
        int index = 0;
        for (; index < getPartitionCount(); index++) {
            int order = getPartitionHash(index).compareTo(partitionHash);
            if (order >= 0) {
                return order == 0 ? index : -index - 1;
            }
        }
        return -index - 1;
    }

    /** Returns the hash of the subtree that holds exactly one partition's records. */
    Hash getSubtreeHash(int partitionIndex) {
        return Hash.read(encoded, findNodeOffset(partitionIndex));
    }

    /** Returns the encoded node of one partition. */
    byte[] copyNode(int partitionIndex) {
        int offset = findNodeOffset(partitionIndex);
        return Arrays.copyOfRange(encoded, offset, findValueCountOffset(offset) + 1);
    }

    /** Reads a small partition without its pages. Returns null for any other, and if the stored values are damaged. */
    @Nullable
    RebuiltPartition rebuildPartition(int partitionIndex, StoreSnapshot snapshot) {
        int offset = findNodeOffset(partitionIndex);
        int valueCount = encoded[findValueCountOffset(offset)];
        return valueCount > 0
                        && readLastLeaf(partitionIndex, skipPrefixed(offset + Hash.BYTES))
                                instanceof ProofNode.ValueLeaf last
                ? snapshot.rebuildPartition(
                        TreeId.DATA, valueCount, TrieLeaf.of(last.key(), last.value()), Hash.read(encoded, offset))
                : null;
    }

    private int findValueCountOffset(int nodeOffset) {
        int keyOffset = skipPrefixed(skipPrefixed(nodeOffset + Hash.BYTES));
        int tagOffset = keyOffset + 1 + (encoded[keyOffset] & 0xFF);
        return tagOffset + 1 + (encoded[tagOffset] == 0 ? Hash.BYTES : 1 + (encoded[tagOffset + 1] & 0xFF));
    }

    private int findNodeOffset(int partitionIndex) {
        int offset = getRootOffset();
        int index = partitionIndex;
        for (int count = getPartitionCount(); count > 1; ) {
            int leftCount = encoded[offset + Hash.BYTES];
            if (index < leftCount) {
                count = leftCount;
                offset += BRANCH_HEADER_BYTES;
            } else {
                index -= leftCount;
                count -= leftCount;
                offset = getRightOffset(offset);
            }
        }
        return offset;
    }

    /** Returns the section of any query for a partition that would be inserted at {@code insertionIndex}. */
    List<byte[]> encodeAbsence(int insertionIndex) {
        SectionWriter writer = new SectionWriter(insertionIndex - 1, -1, insertionIndex, new byte[0]);
        return List.of(CompressedBlock.encodeUncompressed(writer.output.toByteArray()));
    }

    /** Returns the section of a query for only the partition's last record, or null if the query or the value is larger. */
    @Nullable
    List<byte[]> encodeLastRecord(int partitionIndex, Query query) {
        Bytes sortKey = query.ranges().getFirst().low();
        for (KeyRange range : query.ranges()) {
            if (!range.low().equals(sortKey) || !range.high().equals(sortKey)) {
                return null;
            }
        }
        int pathOffset = skipPrefixed(findNodeOffset(partitionIndex) + Hash.BYTES);
        if (!(readLastLeaf(partitionIndex, pathOffset) instanceof ProofNode.ValueLeaf leaf)
                || !leaf.key().sortKey().equals(sortKey)) {
            return null;
        }
        ByteWriter proof = new ByteWriter();
        copyPrefixed(pathOffset, proof);
        new ProofCodec(List.of(leaf.key().partitionHash())).writeNode(proof, leaf);
        SectionWriter writer = new SectionWriter(partitionIndex, partitionIndex, partitionIndex, proof.toByteArray());
        return BlockFragment.EMPTY.embedBetween(writer.prefix, writer.output.toByteArray());
    }

    /** Returns the buffers of the section that has {@code proof} for the partition of {@code partitionIndex}. */
    List<byte[]> encodeSection(int partitionIndex, PartitionProof proof) {
        SectionWriter writer = new SectionWriter(
                partitionIndex - (proof.needsPredecessor() ? 1 : 0),
                partitionIndex,
                partitionIndex + (proof.needsSuccessor() ? 1 : 0),
                proof.suffix());
        return proof.fragment().embedBetween(writer.prefix, writer.output.toByteArray());
    }

    int getPartitionCount() {
        return encoded[0];
    }

    Hash getPartitionHash(int partitionIndex) {
        return Hash.read(encoded, 1 + partitionIndex * Hash.BYTES);
    }

    private ProofNode.Leaf readLastLeaf(int partitionIndex, int pathOffset) {
        ByteReader reader = new ByteReader(encoded);
        try {
            reader.skipBytes(skipPrefixed(pathOffset));
            RecordKey key = new RecordKey(getPartitionHash(partitionIndex), reader.readU8Prefixed());
            return reader.readU8() == 0
                    ? new ProofNode.HashLeaf(key, reader.readHash())
                    : new ProofNode.ValueLeaf(key, reader.readU8Prefixed());
        } catch (VerificationException e) {
            throw new IllegalStateException("outline is malformed at offset " + pathOffset, e);
        }
    }

    private int skipPrefixed(int offset) {
        return offset + Short.BYTES + readLength(offset);
    }

    private void copyPrefixed(int offset, ByteWriter target) {
        target.writeBytes(encoded, offset + Short.BYTES, readLength(offset));
    }

    private int getRootOffset() {
        return 1 + getPartitionCount() * Hash.BYTES;
    }

    private int getRightOffset(int branchOffset) {
        return branchOffset + BRANCH_HEADER_BYTES + readLength(branchOffset + Hash.BYTES + 1);
    }

    private int readLength(int offset) {
        return ((encoded[offset] & 0xFF) << Byte.SIZE) | (encoded[offset + 1] & 0xFF);
    }

    /** Writes the proof that reveals the partitions from {@code firstIndex} to {@code lastIndex}, where they exist. */
    private final class SectionWriter {
        private final int firstIndex;
        private final int queriedIndex;
        private final int lastIndex;
        private final byte[] queriedSuffix;

        /** The bytes before the queried partition. */
        byte[] prefix = {};

        /** The bytes after the queried partition's fragment; all bytes if {@code queriedIndex} is -1. */
        final ByteWriter output = new ByteWriter(640);

        SectionWriter(int firstIndex, int queriedIndex, int lastIndex, byte[] queriedSuffix) {
            this.queriedSuffix = queriedSuffix;
            this.firstIndex = firstIndex;
            this.queriedIndex = queriedIndex;
            this.lastIndex = lastIndex;
            writeNode(getRootOffset(), 0, getPartitionCount());
        }

        private void writeNode(int offset, int index, int count) {
            if (index > lastIndex || index + count <= firstIndex) {
                NEIGHBOR_CODEC.writeNode(output, new ProofNode.Pruned(Hash.read(encoded, offset)));
            } else if (count > 1) {
                int leftCount = encoded[offset + Hash.BYTES];
                ProofCodec.writeBranchTag(output);
                writeNode(offset + BRANCH_HEADER_BYTES, index, leftCount);
                writeNode(getRightOffset(offset), index + leftCount, count - leftCount);
            } else if (index == queriedIndex) {
                prefix = output.toByteArray();
                output.clear();
                output.writeBytes(queriedSuffix);
            } else if (index == firstIndex) {
                int pathOffset = skipPrefixed(offset + Hash.BYTES);
                copyPrefixed(pathOffset, output);
                ProofNode.Leaf leaf = readLastLeaf(index, pathOffset);
                NEIGHBOR_CODEC.writeNode(output, new ProofNode.HashLeaf(leaf.key(), leaf.valueHash()));
            } else {
                copyPrefixed(offset + Hash.BYTES, output);
            }
        }
    }
}
