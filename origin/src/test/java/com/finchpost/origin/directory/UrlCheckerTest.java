package com.finchpost.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class UrlCheckerTest {
    @Test
    void silentNamesOfOneOperatorHoldABoundedNumberOfPlatformThreads() {
        CompletableFuture<Void> outageEnd = new CompletableFuture<>();
        List<Thread> blockedThreads = new CopyOnWriteArrayList<>();
        UrlChecker checker = new UrlChecker(url -> {
            if (url.contains("silent")) {
                blockedThreads.add(Thread.currentThread());
                outageEnd.join();
            }
        });
        try {
            for (int index = 0; index < UrlChecker.MAX_PENDING_PER_OPERATOR; index++) {
                Thread.startVirtualThread(() -> checker.checkUrl("first", "https://silent.example"));
            }
            await().until(() -> blockedThreads.size() == UrlChecker.MAX_PENDING_PER_OPERATOR);

            assertThat(blockedThreads).noneMatch(Thread::isVirtual);
            assertThatThrownBy(() -> checker.checkUrl("first", "https://healthy.example"))
                    .hasMessageContaining("still being resolved");
            checker.checkUrl("second", "https://healthy.example");
        } finally {
            outageEnd.complete(null);
        }
        await().ignoreExceptions().untilAsserted(() -> checker.checkUrl("first", "https://healthy.example"));
    }
}
