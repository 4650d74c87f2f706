package com.finchpost.origin.log;

import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.version.VersionManifest;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of the replicated log. A change to how one applies needs a new format or tag.
 *
 * <p>An entry names the credential that requested it by {@code tokenHash}, because the proposing node may not have
 * applied that credential's revocation yet.
 */
public sealed interface LogEntry {
    int FORMAT = 1;

    byte[] encode();

    /** Transactions that apply in order. The reply is an {@code Outcome} for each. */
    sealed interface Batch extends LogEntry permits Transactions, AnnotatedBatch {
        String tokenHash();

        List<EncodedTransaction> transactions();
    }

    record Transactions(String tokenHash, List<EncodedTransaction> transactions) implements Batch {
        private static final int TAG = 0;

        /** A list of compressed lists. */
        private static final int COMPRESSED_TAG = 3;

        /** A smaller entry costs little more than its fsync. */
        private static final int MIN_COMPRESSED_ENTRY_BYTES = 64 << 10;

        @Override
        public byte[] encode() {
            ByteWriter list = new ByteWriter(Integer.BYTES + EncodedTransaction.sumEncodedBytes(transactions))
                    .writeVarint(transactions.size());
            transactions.forEach(transaction -> transaction.write(list));
            // Compression must not get a list past the entry limit, because no node could decompress it.
            if (list.size() < MIN_COMPRESSED_ENTRY_BYTES || list.size() > ReplicatedLog.MAX_ENTRY_BYTES) {
                return writeHeader(TAG).writeBytes(list.toByteArray()).toByteArray();
            }
            return writeHeader(COMPRESSED_TAG)
                    .writeVarint(1)
                    .writeVarintPrefixed(Bytes.wrap(CompressedBlock.encode(list.toByteArray())))
                    .toByteArray();
        }

        private ByteWriter writeHeader(int tag) {
            return new ByteWriter().writeU8(FORMAT).writeU8(tag).writeU8Prefixed(Bytes.ofUtf8(tokenHash));
        }

        private static List<EncodedTransaction> readList(ByteReader reader) throws VerificationException {
            List<EncodedTransaction> transactions = new ArrayList<>();
            for (int remaining = reader.readVarint(reader.getRemaining()); remaining > 0; remaining--) {
                transactions.add(EncodedTransaction.read(reader));
            }
            reader.expectEnd();
            return transactions;
        }

        private static List<EncodedTransaction> readBlocks(ByteReader reader) throws VerificationException {
            List<EncodedTransaction> transactions = new ArrayList<>();
            for (int remaining = reader.readVarint(reader.getRemaining()); remaining > 0; remaining--) {
                byte[] block = reader.readVarintPrefixed(reader.getRemaining()).array();
                transactions.addAll(
                        readList(new ByteReader(CompressedBlock.decode(block, ReplicatedLog.MAX_ENTRY_BYTES))));
            }
            return transactions;
        }
    }

    /**
     * Makes a version of everything applied since the previous one.
     *
     * @param proposerVersion the proposer's latest version; a node without that manifest asks the others which is right
     */
    record Seal(long timestampMillis, long proposerVersion, Hash proposerManifestHash) implements LogEntry {
        private static final int TAG = 1;

        /** Returns a seal that a follower may propose. With its manifest, a diverged follower would delay all others. */
        public static Seal withoutManifest(long timestampMillis) {
            return new Seal(timestampMillis, -1, VersionManifest.NO_PREVIOUS);
        }

        @Override
        public byte[] encode() {
            return new ByteWriter()
                    .writeU8(FORMAT)
                    .writeU8(TAG)
                    .writeLong(timestampMillis)
                    .writeLong(proposerVersion)
                    .writeHash(proposerManifestHash)
                    .toByteArray();
        }
    }

    /** Raises the {@link LogFormat} for the entries that follow. */
    record FormatUpgrade(int logFormat) implements LogEntry {
        private static final int TAG = 5;

        @Override
        public byte[] encode() {
            return new ByteWriter()
                    .writeU8(FORMAT)
                    .writeU8(TAG)
                    .writeVarint(logFormat)
                    .toByteArray();
        }
    }

    /** Names companies that are stored only by hash. The reply is the version that has them. Needs {@link LogFormat} 2. */
    record Names(List<Bytes> companyNames) implements LogEntry {
        private static final int TAG = 7;

        @Override
        public byte[] encode() {
            return Annotation.writeNames(new ByteWriter().writeU8(FORMAT).writeU8(TAG), companyNames)
                    .toByteArray();
        }
    }

    /**
     * Asks every node to erase what the versions so far have removed. The reply is the last of those versions. Padding
     * makes the entry end its log segment, which could otherwise stay open for days. Needs {@link LogFormat} 2.
     */
    record Purge() implements LogEntry {
        private static final int TAG = 8;

        @Override
        public byte[] encode() {
            return new ByteWriter()
                    .writeU8(FORMAT)
                    .writeU8(TAG)
                    .writeBytes(new byte[ReplicatedLog.MAX_SEGMENT_BYTES])
                    .toByteArray();
        }

        private static Purge read(ByteReader reader) throws VerificationException {
            reader.skipBytes(reader.getRemaining());
            return new Purge();
        }
    }

    /** The reply is empty, or the UTF-8 reason for a refusal. A node's own commands have no {@code tokenHash}. */
    record Control(@Nullable String tokenHash, ControlCommand command) implements LogEntry {
        private static final int TAG = 2;

        @Override
        public byte[] encode() {
            return writeFields(new ByteWriter().writeU8(FORMAT).writeU8(TAG));
        }

        private byte[] writeFields(ByteWriter writer) {
            return writer.writeU8Prefixed(Bytes.ofUtf8(Strings.nullToEmpty(tokenHash)))
                    .writeBytes(Json.encode(command))
                    .toByteArray();
        }

        private static Control read(ByteReader reader) throws VerificationException {
            return new Control(Strings.emptyToNull(reader.readU8Prefixed().toUtf8()), readCommand(reader));
        }
    }

    /** A command that applies at most once: a repeated {@code id} gets the first reply. Needs {@link LogFormat} 4. */
    record IdentifiedControl(Hash id, Control control) implements LogEntry {
        private static final int TAG = 9;

        @Override
        public byte[] encode() {
            return control.writeFields(
                    new ByteWriter().writeU8(FORMAT).writeU8(TAG).writeHash(id));
        }
    }

    /** Publishes a checkpoint of the log of roots, from the next version on. Needs {@link LogFormat#ROOT_LOG}. */
    record RootCheckpoint(PublishedCheckpoint published) implements LogEntry {
        private static final int TAG = 16;

        @Override
        public byte[] encode() {
            return published
                    .write(new ByteWriter().writeU8(FORMAT).writeU8(TAG))
                    .toByteArray();
        }
    }

    static LogEntry decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("log entry", FORMAT);
        int tag = reader.readU8();
        LogEntry entry = switch (tag) {
            case Transactions.TAG -> new Transactions(reader.readU8Prefixed().toUtf8(), Transactions.readList(reader));
            case Transactions.COMPRESSED_TAG ->
                new Transactions(reader.readU8Prefixed().toUtf8(), Transactions.readBlocks(reader));
            case ShardedTransactions.TAG -> ShardedTransactions.read(reader);
            case Seal.TAG -> new Seal(reader.readLong(), reader.readLong(), reader.readHash());
            case FormatUpgrade.TAG -> new FormatUpgrade(reader.readVarint(LogFormat.LATEST));
            case AnnotatedBatch.TAG -> AnnotatedBatch.read(reader, /* isGuarded= */ false);
            case AnnotatedBatch.GUARDED_TAG -> AnnotatedBatch.read(reader, /* isGuarded= */ true);
            case Names.TAG -> new Names(Annotation.readNames(reader));
            case RootCheckpoint.TAG -> new RootCheckpoint(PublishedCheckpoint.read(reader));
            case Purge.TAG -> Purge.read(reader);
            case Control.TAG -> Control.read(reader);
            case IdentifiedControl.TAG -> new IdentifiedControl(reader.readHash(), Control.read(reader));
            default -> throw VerificationException.malformed("log entry has the unknown tag " + tag);
        };
        reader.expectEnd();
        return entry;
    }

    private static ControlCommand readCommand(ByteReader reader) throws VerificationException {
        try {
            return Json.decode(reader.readBytes(reader.getRemaining()), ControlCommand.class);
        } catch (IllegalArgumentException e) {
            throw VerificationException.malformed("control command: " + e.getMessage());
        }
    }
}
