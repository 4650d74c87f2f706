package com.finchpost.replica.lookup;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.Query;
import java.util.ArrayList;
import java.util.List;

/**
 * A request for the differences of several sections; docs/formats/nodes.md has the formats.
 *
 * @param version the version for which the holder may wait briefly
 */
public record SectionBatch(long version, List<Entry> entries) {
    public static final String PATH = "/v1/sections";
    public static final int MAX_ENTRY_COUNT = 32;
    public static final int MAX_REQUEST_BYTES = 64 * 1024;
    public static final int MAX_RESPONSE_BYTES = 128 * 1024;

    /** Fits the query of a company's page. With it, a full batch stays below {@link #MAX_REQUEST_BYTES}. */
    static final int MAX_QUERY_BYTES = 160;

    private static final int FORMAT = 1;
    private static final int MAX_LENGTH_PREFIX_BYTES = 3;

    public record Entry(Query subQuery, Hash bucketHash, Bytes fingerprints) {}

    public static SectionBatch decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("section batch", FORMAT);
        long version = reader.readLong();
        List<Entry> entries = new ArrayList<>();
        for (int count = reader.readVarint(MAX_ENTRY_COUNT); count > 0; count--) {
            entries.add(new Entry(
                    Query.decode(reader.readVarintPrefixed(MAX_QUERY_BYTES).array()),
                    reader.readHash(),
                    reader.readVarintPrefixed(MAX_REQUEST_BYTES)));
        }
        reader.expectEnd();
        return new SectionBatch(version, entries);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeU8(FORMAT).writeLong(version).writeVarint(entries.size());
        for (Entry entry : entries) {
            writer.writeVarintPrefixed(Bytes.wrap(entry.subQuery().encode()))
                    .writeHash(entry.bucketHash())
                    .writeVarintPrefixed(entry.fingerprints());
        }
        return writer.toByteArray();
    }

    /** Encodes one result per entry. A result that would exceed {@link #MAX_RESPONSE_BYTES} is sent as empty. */
    public static byte[] encodeResponse(List<Bytes> results) {
        int maxBytes = MAX_RESPONSE_BYTES - MAX_ENTRY_COUNT * MAX_LENGTH_PREFIX_BYTES;
        ByteWriter writer = new ByteWriter().writeU8(FORMAT);
        for (Bytes result : results) {
            writer.writeVarintPrefixed(writer.size() + result.length() <= maxBytes ? result : Bytes.EMPTY);
        }
        return writer.toByteArray();
    }

    /** Returns for each entry its section or difference, unverified, or no bytes if the holder did not supply it. */
    public List<Bytes> decodeResponse(byte[] response) throws VerificationException {
        ByteReader reader = new ByteReader(response);
        reader.expectFormat("section batch response", FORMAT);
        List<Bytes> results = new ArrayList<>();
        while (results.size() < entries.size()) {
            results.add(reader.readVarintPrefixed(MAX_RESPONSE_BYTES));
        }
        reader.expectEnd();
        return results;
    }
}
