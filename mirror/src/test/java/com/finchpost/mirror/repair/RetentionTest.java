package com.finchpost.mirror.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.replica.Replica;
import com.finchpost.replica.testing.TestOrigin;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("integration")
class RetentionTest extends FleetTestBase {
    @Test
    void treeIsUnreachableOnceItsVersionLeavesTheWindow() throws Exception {
        origin.sealVersion(List.of());
        TestMirror mirror = startHolder("holder", "europe");
        sealVersion(TestOrigin.createRecords(10, 1, 8, random), true);
        var tree = new WeakReference<>(mirror.replica().getLatest().topTree());

        for (int index = 0; index < Replica.WINDOW_SIZE; index++) {
            sealVersion(TestOrigin.createRecords(10, 1, 8, random), true);
        }

        await().atMost(Duration.ofSeconds(30))
                .pollInterval(Duration.ofMillis(500))
                .until(() -> {
                    System.gc();
                    return tree.refersTo(null);
                });
    }

    @Test
    void deltaOfSeveralCommitsIsStoredWhole() throws Exception {
        origin.sealVersion(List.of());
        TestMirror mirror = startHolder("holder", "europe");
        origin.getServer().close();

        sealVersion(TestOrigin.createRecords(2_000, 10, 8, random), true);

        assertThat(mirror.store()
                        .holdsCompleteTree(
                                origin.getReplica().getLatest().header().dataRoot()))
                .isTrue();
    }
}
