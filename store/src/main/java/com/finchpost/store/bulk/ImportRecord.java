package com.finchpost.store.bulk;

import com.finchpost.files.JsonLines;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;

/** One parsed line. Ordered by key, and among duplicates with the last line first, because that line wins. */
record ImportRecord(RecordKey key, long lineNumber, Bytes value) implements Comparable<ImportRecord> {
    private static final int OBJECT_OVERHEAD_BYTES = 180;

    static ImportRecord parseLine(JsonLines.Line line) {
        Mutation.Put put = line.parse(CompanyRecord.class, CompanyRecord::toMutation);
        return new ImportRecord(put.key(), line.number(), put.value());
    }

    static ImportRecord read(ByteReader reader) throws VerificationException {
        return new ImportRecord(
                RecordKey.read(reader), reader.readLong(), reader.readVarintPrefixed(Limits.MAX_VALUE_BYTES));
    }

    void write(ByteWriter writer) {
        key.write(writer).writeLong(lineNumber).writeVarintPrefixed(value);
    }

    int estimateHeapBytes() {
        return OBJECT_OVERHEAD_BYTES + key.sortKey().length() + value.length();
    }

    @Override
    public int compareTo(ImportRecord other) {
        int order = key.compareTo(other.key);
        return order != 0 ? order : Long.compare(other.lineNumber, lineNumber);
    }
}
