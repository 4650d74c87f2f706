package com.finchpost.replica.lookup;

import static com.finchpost.transport.MemoryAccount.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.cache.EntryCache;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.transport.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SectionLoaderTest extends OriginTestBase {
    private static final Hash BUCKET_HASH = new Hash(1, 2, 3, 4);
    private static final BucketQuery BUCKET =
            SCORE_QUERY.splitByBucket(TestOrigin.BUCKET_BITS).getFirst();

    private final List<CompletableFuture<byte[]>> fetches = new ArrayList<>();
    private SectionLoader loader;

    @BeforeEach
    void createLoader() {
        SectionSource forwarder = (_, _, _, _, _) -> {
            fetches.add(new CompletableFuture<>());
            return fetches.getLast();
        };
        loader = new SectionLoader(
                origin.getReplica(),
                forwarder,
                () -> false,
                new EntryCache(directory.resolve("pages"), 0, 100_000, runtime.getClock(), () -> -1),
                Runnable::run,
                new Metrics());
    }

    @Test
    void privateLoadThatFindsNoHolderFailsNoOtherLoad() {
        var excluding = loader.loadSection(TreeId.DATA, BUCKET, BUCKET_HASH, "alice", () -> {}, UNLIMITED);
        var others = List.of(
                loadSection(), loader.loadSection(TreeId.DATA, BUCKET, BUCKET_HASH, "bob", () -> {}, UNLIMITED));
        fetches.getFirst().completeExceptionally(new IllegalStateException("only alice holds the bucket"));
        fetches.forEach(fetch -> fetch.complete(new byte[] {7}));

        assertThat(excluding).isCompletedExceptionally();
        assertThat(others).allMatch(load -> load.join().getFirst()[0] == 7);
    }

    @Test
    void concurrentMissesShareOneFetch() {
        List<CompletableFuture<List<byte[]>>> loads = List.of(loadSection(), loadSection());
        fetches.getFirst().complete(new byte[] {7});

        assertThat(loads).allMatch(load -> load.join().getFirst()[0] == 7);
        assertThat(loader.findCachedSection(TreeId.DATA, BUCKET, BUCKET_HASH, null, UNLIMITED))
                .containsExactly(new byte[] {7});
        assertThat(fetches).hasSize(1);
    }

    @Test
    void peerRequestDoesNotWaitForAForwardedLoad() {
        assertThat(loadSection()).isNotDone();

        assertThat(loader.loadSection(TreeId.DATA, BUCKET, BUCKET_HASH, null, null, UNLIMITED))
                .isCompletedExceptionally();
    }

    @Test
    void memoryRefusalOfOneClientDoesNotFailAnotherThatJoinedItsLoad() {
        List<CompletableFuture<List<byte[]>>> loads = List.of(loadSection(), loadSection());
        fetches.getFirst().completeExceptionally(new MemoryAccount.RefusedException(1));
        fetches.getLast().complete(new byte[] {7});

        assertThat(loads.getFirst()).isCompletedExceptionally();
        assertThat(loads.getLast().join()).containsExactly(new byte[] {7});
    }

    @Test
    void failureIsNotCached() {
        CompletableFuture<List<byte[]>> failed = loadSection();
        fetches.getFirst().completeExceptionally(new HttpException(503, "no source"));

        assertThat(failed).isCompletedExceptionally();
        assertThat(loadSection()).isNotDone();
    }

    @Test
    void sectionAboveTheByteLimitIsServedButNotRetained() {
        CompletableFuture<List<byte[]>> load = loadSection();
        fetches.getFirst().complete(new byte[100_001]);

        assertThat(load).isCompleted();
        assertThat(loader.findCachedSection(TreeId.DATA, BUCKET, BUCKET_HASH, null, UNLIMITED))
                .isNull();
    }

    private CompletableFuture<List<byte[]>> loadSection() {
        return loader.loadSection(TreeId.DATA, BUCKET, BUCKET_HASH, null, () -> {}, UNLIMITED);
    }
}
