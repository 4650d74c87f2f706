package com.finchpost.replica.lookup;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.server.HttpException;
import com.finchpost.transport.MemoryAccount;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Supplies sections of data buckets that the local store lacks. */
@FunctionalInterface
public interface SectionSource {
    SectionSource NONE = (_, _, _, _, _) ->
            CompletableFuture.failedFuture(new HttpException(503, "node has no source for the bucket"));

    /**
     * Returns a section that has been verified against {@code bucketHash}, within a bounded time. Charges forks of
     * {@code memory} for what it holds meanwhile. Must not block.
     *
     * @param outdatedSection answers the same sub-query for another bucket hash; its items need not be transferred
     * @param relayOperator of a private lookup, whose nodes must not see the sub-query; null for a direct lookup
     */
    CompletableFuture<byte[]> fetchSection(
            BucketQuery bucket,
            Hash bucketHash,
            byte @Nullable [] outdatedSection,
            @Nullable String relayOperator,
            MemoryAccount memory);
}
