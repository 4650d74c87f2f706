package com.finchpost.protocol.tree;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;

/** A record's position in a tree: ordered by partition hash, then by sort key. */
public record RecordKey(Hash partitionHash, Bytes sortKey) implements Comparable<RecordKey> {
    public RecordKey {
        checkArgument(
                sortKey.length() <= Limits.MAX_KEY_BYTES,
                "key has %s bytes; the limit is %s",
                sortKey.length(),
                Limits.MAX_KEY_BYTES);
    }

    public static RecordKey of(String partitionKey, String sortKey) {
        return new RecordKey(hashPartition(partitionKey), Bytes.ofUtf8(sortKey));
    }

    public static Hash hashPartition(String partitionKey) {
        return Hash.digest(partitionKey.getBytes(UTF_8));
    }

    public static RecordKey read(ByteReader reader) throws VerificationException {
        return new RecordKey(reader.readHash(), reader.readU8Prefixed());
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeHash(partitionHash).writeU8Prefixed(sortKey);
    }

    @Override
    public int compareTo(RecordKey other) {
        int order = partitionHash.compareTo(other.partitionHash);
        return order != 0 ? order : sortKey.compareTo(other.sortKey);
    }
}
