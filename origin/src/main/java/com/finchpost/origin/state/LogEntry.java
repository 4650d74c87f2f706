package com.finchpost.origin.state;

import com.finchpost.origin.control.ControlCommand;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import java.util.ArrayList;
import java.util.List;

/** The entries of the replicated log. A change to how one applies needs a new format or tag. */
public sealed interface LogEntry {
    int FORMAT = 1;

    byte[] encode();

    /** Transactions that apply in order. The reply is an {@link Outcome} for each. */
    record Transactions(List<EncodedTransaction> transactions) implements LogEntry {
        private static final int TAG = 0;

        @Override
        public byte[] encode() {
            int capacity = transactions.stream()
                            .mapToInt(EncodedTransaction::getEncodedBytes)
                            .sum()
                    + Long.BYTES;
            ByteWriter writer =
                    new ByteWriter(capacity).writeU8(FORMAT).writeU8(TAG).writeVarint(transactions.size());
            transactions.forEach(transaction -> transaction.write(writer));
            return writer.toByteArray();
        }
    }

    /**
     * Makes a version of everything applied since the previous one.
     *
     * @param proposerVersion the proposer's latest version; a node whose manifest for it differs stops
     */
    record Seal(long timestampMillis, long proposerVersion, Hash proposerManifestHash) implements LogEntry {
        private static final int TAG = 1;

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

    /** The reply is empty, or the UTF-8 reason for refusing the command. */
    record Control(ControlCommand command) implements LogEntry {
        private static final int TAG = 2;

        @Override
        public byte[] encode() {
            return new ByteWriter()
                    .writeU8(FORMAT)
                    .writeU8(TAG)
                    .writeBytes(Json.encode(command))
                    .toByteArray();
        }
    }

    static LogEntry decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("log entry", FORMAT);
        int tag = reader.readU8();
        LogEntry entry = switch (tag) {
            case Transactions.TAG -> {
                List<EncodedTransaction> transactions = new ArrayList<>();
                for (int remaining = reader.readVarint(reader.getRemaining()); remaining > 0; remaining--) {
                    transactions.add(EncodedTransaction.read(reader));
                }
                yield new Transactions(transactions);
            }
            case Seal.TAG -> new Seal(reader.readLong(), reader.readLong(), reader.readHash());
            case Control.TAG -> new Control(Json.decode(reader.readBytes(reader.getRemaining()), ControlCommand.class));
            default -> throw VerificationException.malformed("log entry has the unknown tag " + tag);
        };
        reader.expectEnd();
        return entry;
    }
}
