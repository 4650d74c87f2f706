package com.finchpost.store.bulk;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;

/**
 * One record of the input. Ordered by key, and among duplicates with the last line first, because that line wins.
 *
 * @param name the normalised host name; empty if the line has only its hash
 * @param alias the line's spelling of the company, which may denote another one; empty if that is {@code name}
 */
public record ImportRecord(RecordKey key, long lineNumber, String name, String alias, Bytes value)
        implements Comparable<ImportRecord> {
    private static final int OBJECT_OVERHEAD_BYTES = 230;
    private static final int MAX_ALIAS_LENGTH = 1000;

    /** Throws {@link IllegalArgumentException} if {@code record} is invalid or breaks one of the {@code rules}. */
    public static ImportRecord of(CompanyRecord record, long lineNumber, InputRules rules) {
        CompanyId company = rules.parseCompany(record.company());
        Mutation.Put put = new Mutation.Put(
                CompanyKeys.parseKey(company, rules.convertKey(record.key())),
                CompanyKeys.encodeText("value", record.value()));
        rules.checkPut(company, record.key());
        rules.checkValue(record.key(), record.value());
        return new ImportRecord(
                put.key(),
                lineNumber,
                Strings.nullToEmpty(company.name()),
                deriveAlias(record.company(), company),
                put.value());
    }

    /** Returns the {@link #alias} of {@code company}, which was parsed from {@code input}. */
    public static String deriveAlias(String input, CompanyId company) {
        if (company.name() == null || input.equals(company.name())) {
            return "";
        }
        return Ascii.truncate(input, MAX_ALIAS_LENGTH, "...");
    }

    static ImportRecord read(ByteReader reader) throws VerificationException {
        return new ImportRecord(
                RecordKey.read(reader),
                reader.readLong(),
                reader.readU8Prefixed().toUtf8(),
                reader.readU16Prefixed().toUtf8(),
                reader.readVarintPrefixed(Limits.MAX_VALUE_BYTES));
    }

    void write(ByteWriter writer) {
        key.write(writer)
                .writeLong(lineNumber)
                .writeU8Prefixed(Bytes.ofUtf8(name))
                .writeU16Prefixed(Bytes.ofUtf8(alias))
                .writeVarintPrefixed(value);
    }

    int estimateHeapBytes() {
        return OBJECT_OVERHEAD_BYTES + key.sortKey().length() + name.length() + alias.length() + value.length();
    }

    @Override
    public int compareTo(ImportRecord other) {
        int order = key.compareTo(other.key);
        return order != 0 ? order : Long.compare(other.lineNumber, lineNumber);
    }
}
