package com.finchpost.origin.state;

import static com.google.common.primitives.Bytes.concat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.BlockFragment;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.protocol.version.ShardDelta;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/** The bytes of a {@link ShardDelta}, in parts of which some may already be compressed. Immutable. */
public final class EncodedDelta {
    private final List<MutationRun> parts;

    private EncodedDelta(List<MutationRun> parts) {
        this.parts = parts;
    }

    PayloadDigest computeDigest() {
        return new PayloadDigest(
                Hash.digestParts(listContents()),
                parts.stream().mapToInt(part -> part.content().length()).sum());
    }

    /** Returns the delta as a {@link CompressedBlock}. */
    public byte[] compressContent() {
        if (parts.stream().allMatch(part -> part.fragment() == null)) {
            return CompressedBlock.encode(concat(listContents().toArray(byte[][]::new)));
        }
        try {
            return BlockFragment.joinFragments(
                    parts.stream().map(MutationRun::compressContent).toList());
        } catch (VerificationException e) {
            throw new IllegalStateException("a fragment of an applied log entry does not decompress", e);
        }
    }

    List<Mutation> decodeMutations() {
        try {
            return ShardDelta.decode(concat(listContents().toArray(byte[][]::new)))
                    .mutations();
        } catch (VerificationException e) {
            throw new IllegalStateException("the mutations of an applied log entry do not decode", e);
        }
    }

    private List<byte[]> listContents() {
        return Lists.transform(parts, part -> part.content().array());
    }

    /** Collects one shard's mutations. Not thread-safe. */
    static final class Builder {
        private final List<MutationRun> runs = new ArrayList<>();
        private final List<Mutation> unencodedMutations = new ArrayList<>();
        private int mutationCount;

        /** The index in {@link #unencodedMutations} at which those of the current log entry start. */
        private int entryStartIndex;

        void startEntry() {
            entryStartIndex = unencodedMutations.size();
        }

        void addMutation(Mutation mutation) {
            unencodedMutations.add(mutation);
            mutationCount++;
        }

        /** Supplies the encoding of exactly the mutations that were added since {@link #startEntry}. */
        void reuseRun(MutationRun run) {
            if (run.content().length() > 0) {
                unencodedMutations
                        .subList(entryStartIndex, unencodedMutations.size())
                        .clear();
                encodeMutations();
                runs.add(run);
            }
        }

        /** Returns the delta, and starts the next one. */
        EncodedDelta buildDelta() {
            encodeMutations();
            runs.addFirst(new MutationRun(Bytes.wrap(ShardDelta.encodeHeader(mutationCount)), null));
            EncodedDelta delta = new EncodedDelta(List.copyOf(runs));
            runs.clear();
            mutationCount = 0;
            return delta;
        }

        private void encodeMutations() {
            if (!unencodedMutations.isEmpty()) {
                runs.add(MutationRun.of(unencodedMutations));
                unencodedMutations.clear();
            }
        }
    }
}
