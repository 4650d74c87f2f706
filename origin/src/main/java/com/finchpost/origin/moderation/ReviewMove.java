package com.finchpost.origin.moderation;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.WriteTransaction;
import java.util.List;
import java.util.Map;

/**
 * A review's move to another company, as the removal journal stores it.
 *
 * @param sourceDigest the digest of the review's former key, with its id in canonical form
 * @param destination the partition hash of its new company
 */
public record ReviewMove(Bytes sourceDigest, Hash destination) {
    public static final int BYTES = RemovedKeys.DIGEST_BYTES + Hash.BYTES;

    /** Omits the conversions of an id, which stay within their company. */
    static List<ReviewMove> listMoves(Map<RecordKey, RecordKey> destinationsBySource) {
        return destinationsBySource.entrySet().stream()
                .filter(move ->
                        !move.getKey().partitionHash().equals(move.getValue().partitionHash()))
                .map(move -> new ReviewMove(
                        RemovedKeys.digestCanonicalKey(move.getKey()),
                        move.getValue().partitionHash()))
                .toList();
    }

    public static ReviewMove read(ByteReader reader) throws VerificationException {
        return new ReviewMove(Bytes.wrap(reader.readBytes(RemovedKeys.DIGEST_BYTES)), reader.readHash());
    }

    public void write(ByteWriter writer) {
        writer.writeBytes(sourceDigest.array()).writeHash(destination);
    }

    /** Records this move of {@code version} in a restored {@code store}, unless that has a later one of the review. */
    public void restoreDestination(WriteTransaction store, long version) {
        Withdrawals.restoreDestination(store, sourceDigest, destination, version);
    }
}
