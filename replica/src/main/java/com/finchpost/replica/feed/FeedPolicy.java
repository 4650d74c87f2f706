package com.finchpost.replica.feed;

import com.finchpost.server.HttpException;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Decides whom a feed serves, and when. Methods must not block, and refuse with an {@link HttpException}. */
public interface FeedPolicy {
    /** Called first for every request. Returns the subscriber's key, which all valid signatures of one mirror share. */
    @CanIgnoreReturnValue
    String admitSubscriber(FeedCredential credential);

    /** Completes when the subscriber may receive an announcement of {@code byteCount} bytes. */
    default CompletableFuture<?> admitAnnouncement(FeedCredential credential, int byteCount) {
        return CompletableFuture.completedFuture(true);
    }

    CompletableFuture<List<Payload>> readBatch(FeedCredential credential, Map<Integer, Long> firstVersions);
}
