package com.finchpost.replica.lookup;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.MemoryAccount;
import com.google.common.primitives.Bytes;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves one section, by bucket hash, to a mirror that forwards a lookup. Never forwards the request again. */
public final class SectionHandler implements Handler {
    public static final String PATH = "/v1/section";

    /** Optional. A node that ignores it, as release 0.4.0 does, sends the whole section. */
    public static final String BASE_PARAMETER = "base";

    private final Replica replica;
    private final SectionLoader sections;

    public SectionHandler(Replica replica, SectionLoader sections) {
        this.replica = replica;
        this.sections = sections;
    }

    /** Returns the request that this handler answers on the node at {@code baseUrl}. */
    public static HttpRequest createRequest(
            String baseUrl, Query subQuery, Hash bucketHash, @Nullable SectionBase base) {
        String parameters = "q=" + BinaryParameters.encode(subQuery.encode()) + "&bucket_hash="
                + BinaryParameters.encode(bucketHash.toByteArray())
                + (base == null ? "" : "&" + BASE_PARAMETER + "=" + BinaryParameters.encode(base.getFingerprints()));
        return HttpRequest.ofParameters(baseUrl + PATH, parameters).withMaxResponseBytes(subQuery.getMaxAnswerBytes());
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        Query query = LookupHandler.decodeQuery(request.requireParameter("q"));
        Hash bucketHash = BinaryParameters.requireHash(request, "bucket_hash");
        String base = request.getParameter(BASE_PARAMETER);
        SectionDifference difference =
                base == null ? null : decodeFingerprints(BinaryParameters.decode(BASE_PARAMETER, base));
        return serveSection(query, bucketHash, difference, request.clientAddress(), request.memory());
    }

    /** Throws an {@link HttpException} or fails with one if the node lacks the section. */
    CompletableFuture<Response> serveSection(
            Query query,
            Hash bucketHash,
            @Nullable SectionDifference difference,
            InetAddress client,
            MemoryAccount memory) {
        PublishedVersion latest = replica.getLatest();
        if (latest == null) {
            throw new HttpException(404, "node has no version yet");
        }
        List<BucketQuery> buckets = query.splitByBucket(latest.header().bucketBits());
        if (buckets.size() != 1) {
            throw new HttpException(400, "parameter q spans " + buckets.size() + " buckets; expected 1");
        }
        BucketQuery bucket = buckets.getFirst();
        // An unrepaired bucket may hold removed records, so its hash alone must not make it readable.
        if (replica.findBucketHash(TreeId.DATA, bucket.bucketIndex(), bucketHash::equals) == null) {
            throw new HttpException(404, "bucket_hash is in no recent version");
        }
        List<byte[]> cached = sections.findCachedSection(TreeId.DATA, bucket, bucketHash, null, memory);
        if (cached != null) {
            return encodeResponse(cached, query, difference, memory).toFuture();
        }
        return sections.getLoadQuota()
                .admitRequest(
                        client,
                        1,
                        () -> sections.loadSection(TreeId.DATA, bucket, bucketHash, null, null, memory)
                                .thenApply(section -> encodeResponse(section, query, difference, memory)));
    }

    static SectionDifference decodeFingerprints(byte[] fingerprints) {
        try {
            return SectionDifference.fromFingerprints(fingerprints);
        } catch (VerificationException e) {
            throw new HttpException(400, "parameter " + BASE_PARAMETER + ": " + e.getMessage());
        }
    }

    private static Response encodeResponse(
            List<byte[]> section, Query subQuery, @Nullable SectionDifference difference, MemoryAccount memory) {
        if (difference == null
                || !memory.tryCharge(
                        section.stream().mapToLong(buffer -> buffer.length).sum())) {
            return Response.ofBinary(section);
        }
        try {
            return Response.ofBinary(
                    difference.encodeResponse(Bytes.concat(section.toArray(byte[][]::new)), subQuery, memory));
        } catch (VerificationException e) {
            throw new IllegalStateException("the node's own section does not decode", e);
        }
    }
}
