package com.finchpost.protocol.oblivious;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import java.util.Base64;
import java.util.Map;

/**
 * Everything that a client tells a gateway. It has no floor, root or nonce, by which lookups could be linked.
 *
 * @param relayOperator whose nodes the gateway must not ask for a section, because that would show them the query
 */
public record PrivateLookup(Query query, String relayOperator) {
    /** Followed by the gateway's id. */
    public static final String RELAY_PATH = "/v1/relay/";

    public static final String GATEWAY_PATH = "/v1/gateway";

    /** The largest query in base64url, padded. */
    public static final int MAX_REQUEST_BYTES = 128 * 1024 + ObliviousExchange.REQUEST_OVERHEAD_BYTES;

    public static final int MAX_RESPONSE_BYTES = 4 * 1024 * 1024 + ObliviousExchange.RESPONSE_OVERHEAD_BYTES;

    /** Leaves room for the framing. A page of one company is always smaller. */
    public static final int MAX_ANSWER_BYTES = MAX_RESPONSE_BYTES - 1024;

    public static final String OPERATOR_HEADER = "finchpost-relay-operator";

    private static final int MIN_REQUEST_BYTES = 256;

    /** The signed root and the framing. */
    private static final int FIXED_RESPONSE_BYTES = 400;

    /** A level of a bucket's trie: two tags and the sibling's hash. */
    private static final int LEVEL_BYTES = 2 + Hash.BYTES;

    /** The levels above a partition, in a bucket of up to about a thousand. */
    private static final int BUCKET_DEPTH = 12;

    /** The levels above a review, in a company of 2 million with decimal or random ids. */
    private static final int PARTITION_DEPTH = 32;

    /** A neighbour's key and the hash of its value. */
    private static final int LEAF_BYTES = 112;

    private static final int MAX_COUNTED_PARTITIONS = 7;
    private static final String AUTHORITY = "gateway.invalid";
    private static final String TARGET_PREFIX = ReadPaths.LOOKUP + "?q=";

    /** Accepts no other method, path or parameter, so a gateway is no proxy. */
    public static PrivateLookup decode(byte[] plaintext) throws VerificationException {
        BinaryHttp.Request request = BinaryHttp.Request.decode(plaintext);
        String relayOperator = request.headers().get(OPERATOR_HEADER);
        if (!request.method().equals("GET") || !request.target().startsWith(TARGET_PREFIX) || relayOperator == null) {
            throw VerificationException.malformed(
                    "expected GET " + TARGET_PREFIX + "QUERY with the header " + OPERATOR_HEADER);
        }
        try {
            return new PrivateLookup(
                    Query.decode(Base64.getUrlDecoder().decode(request.target().substring(TARGET_PREFIX.length()))),
                    relayOperator);
        } catch (IllegalArgumentException _) {
            throw VerificationException.malformed("parameter q is not base64url, or not the only one");
        }
    }

    /** Returns the padded plaintext. */
    public byte[] encode() {
        return new BinaryHttp.Request("GET", "https", AUTHORITY, formatTarget(), Map.of(OPERATOR_HEADER, relayOperator))
                .encode(MIN_REQUEST_BYTES);
    }

    public String formatTarget() {
        return TARGET_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(query.encode());
    }

    /**
     * Covers the largest proof of a score for each partition, so that the size shows neither which of them exist nor how
     * many reviews they have. That proof has two paths to neighbours of an absent key, or one and the score's value.
     */
    public int computeMinResponseBytes(int bucketBits) {
        int partitionCount = (int) query.ranges().stream()
                .map(KeyRange::partitionHash)
                .distinct()
                .limit(MAX_COUNTED_PARTITIONS)
                .count();
        int partitionBytes =
                bucketBits * Hash.BYTES + BUCKET_DEPTH * LEVEL_BYTES + 2 * (PARTITION_DEPTH * LEVEL_BYTES + LEAF_BYTES);
        return FIXED_RESPONSE_BYTES + partitionCount * partitionBytes;
    }
}
