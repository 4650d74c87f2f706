package com.finchpost.origin.log;

import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import java.util.ArrayList;
import java.util.List;

/**
 * A batch whose transactions have {@link Annotation}s, and so enter the {@code AuditTrail}. Needs {@link LogFormat} 2.
 *
 * <pre>
 * entry = format || tag || varint length || the entry of the plain batch || the CompressedBlock of annotation...
 * </pre>
 */
public record AnnotatedBatch(LogEntry.Batch plain, List<EncodedTransaction> transactions) implements LogEntry.Batch {
    static final int TAG = 6;

    /** The form whose annotations have guard bits. Needs {@link LogFormat} 4. */
    static final int GUARDED_TAG = 11;

    @Override
    public byte[] encode() {
        byte[] plainEntry = plain.encode();
        ByteWriter annotations = new ByteWriter();
        boolean isGuarded = transactions.stream()
                .anyMatch(
                        transaction -> requireNonNull(transaction.annotation()).isGuarded());
        for (EncodedTransaction transaction : transactions) {
            Annotation annotation = requireNonNull(transaction.annotation());
            annotation.write(annotations);
            if (isGuarded) {
                annotation.writeGuards(annotations);
            }
        }
        return new ByteWriter(Long.BYTES + plainEntry.length + annotations.size())
                .writeU8(FORMAT)
                .writeU8(isGuarded ? GUARDED_TAG : TAG)
                .writeVarintPrefixed(Bytes.wrap(plainEntry))
                .writeBytes(CompressedBlock.encode(annotations.toByteArray()))
                .toByteArray();
    }

    @Override
    public String tokenHash() {
        return plain.tokenHash();
    }

    /** Reads what follows the tag. */
    static AnnotatedBatch read(ByteReader reader, boolean isGuarded) throws VerificationException {
        byte[] plainEntry = reader.readVarintPrefixed(reader.getRemaining()).array();
        if (!(LogEntry.decode(plainEntry) instanceof LogEntry.Batch plain)) {
            throw VerificationException.malformed("annotated log entry holds no batch");
        }
        ByteReader annotations = new ByteReader(CompressedBlock.read(reader, ReplicatedLog.MAX_ENTRY_BYTES));
        List<EncodedTransaction> transactions = new ArrayList<>();
        for (EncodedTransaction transaction : plain.transactions()) {
            Annotation annotation = Annotation.read(annotations);
            transactions.add(transaction.withAnnotation(isGuarded ? annotation.readGuards(annotations) : annotation));
        }
        annotations.expectEnd();
        return new AnnotatedBatch(plain, transactions);
    }
}
