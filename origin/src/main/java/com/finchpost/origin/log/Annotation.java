package com.finchpost.origin.log;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction's hashed keys do not tell: why it was made, the names of its companies, and its guards.
 *
 * <pre>
 * annotation = varint length || reason || varint name_count || (u8 length || name)... || [u8 guard_bits || [u64 if_unchanged_since]]
 * </pre>
 */
public record Annotation(
        Bytes reason,
        List<Bytes> companyNames,
        Set<Guard> guards,
        @Nullable Long ifUnchangedSince,
        boolean hasRestorableDeletes) {
    private static final List<Guard> GUARDS_BY_BIT = List.of(Guard.TAKEDOWNS, Guard.EMPTY_COMPANIES);

    /** The guard bit that announces {@link #ifUnchangedSince}. Needs {@link LogFormat#EDIT_VERSIONS}. */
    private static final int VERSION_BIT = 1 << GUARDS_BY_BIT.size();

    /** Needs {@link LogFormat#TAKEDOWN_RECORDS}. */
    private static final int RESTORABLE_BIT = 2 * VERSION_BIT;

    /** For a valid {@code transaction}. */
    public static Annotation of(Transaction transaction) {
        return new Annotation(
                Bytes.ofUtf8(Strings.nullToEmpty(transaction.reason())),
                transaction.operations().stream()
                        .map(Operation::company)
                        .distinct()
                        .map(company -> CompanyId.parse(company).name())
                        .filter(Objects::nonNull)
                        .map(Bytes::ofUtf8)
                        .toList(),
                Set.of(),
                transaction.ifUnchangedSince(),
                transaction.hasRestorableDeletes());
    }

    /** Any guard needs {@link LogFormat#GUARDS}. */
    public Annotation withGuards(Set<Guard> newGuards) {
        return new Annotation(reason, companyNames, newGuards, ifUnchangedSince, hasRestorableDeletes);
    }

    public boolean isGuarded() {
        return !guards.isEmpty() || ifUnchangedSince != null || hasRestorableDeletes;
    }

    Annotation readGuards(ByteReader reader) throws VerificationException {
        int bits = reader.readVarint(2 * RESTORABLE_BIT - 1);
        return new Annotation(
                reason,
                companyNames,
                GUARDS_BY_BIT.stream()
                        .filter(guard -> (bits & getBit(guard)) != 0)
                        .collect(Sets.toImmutableEnumSet()),
                (bits & VERSION_BIT) == 0 ? null : reader.readLong(),
                (bits & RESTORABLE_BIT) != 0);
    }

    void writeGuards(ByteWriter writer) {
        int bits = guards.stream().mapToInt(Annotation::getBit).sum() | (hasRestorableDeletes ? RESTORABLE_BIT : 0);
        if (ifUnchangedSince == null) {
            writer.writeU8(bits);
        } else {
            writer.writeU8(bits | VERSION_BIT).writeLong(ifUnchangedSince);
        }
    }

    private static int getBit(Guard guard) {
        return 1 << GUARDS_BY_BIT.indexOf(guard);
    }

    static Annotation read(ByteReader reader) throws VerificationException {
        return new Annotation(
                reader.readVarintPrefixed(reader.getRemaining()), readNames(reader), Set.of(), null, false);
    }

    static List<Bytes> readNames(ByteReader reader) throws VerificationException {
        List<Bytes> names = new ArrayList<>();
        for (int remaining = reader.readVarint(reader.getRemaining()); remaining > 0; remaining--) {
            names.add(reader.readU8Prefixed());
        }
        return names;
    }

    static ByteWriter writeNames(ByteWriter writer, List<Bytes> names) {
        writer.writeVarint(names.size());
        names.forEach(writer::writeU8Prefixed);
        return writer;
    }

    void write(ByteWriter writer) {
        writeNames(writer.writeVarintPrefixed(reason), companyNames);
    }

    /** Approximates the encoded size. It counts towards a full version, so it is part of the log format. */
    int countBytes() {
        int byteCount = reason.length() + companyNames.size();
        for (Bytes name : companyNames) {
            byteCount += name.length();
        }
        return byteCount;
    }
}
