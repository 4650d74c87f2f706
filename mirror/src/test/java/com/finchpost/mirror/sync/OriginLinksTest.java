package com.finchpost.mirror.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.peer.SimulatedFleet;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.Topics;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginLinksTest {
    private static final Duration TICK = Duration.ofMillis(200);

    @TempDir
    Path directory;

    private final SimulatedFleet fleet = new SimulatedFleet(_ -> null);
    private final List<String> subscribedIds = new ArrayList<>();

    @Test
    void overdueTopicIsRequestedFromAShieldAndThenFromTheOrigin() throws IOException {
        fleet.addShield(_ -> null);

        runOverdueTicks(/* followsShield= */ false);

        assertThat(subscribedIds).containsExactly("shield", "origin");
    }

    @Test
    void shieldThatIsAlreadyAnUpstreamDoesNotDelayTheOrigin() throws IOException {
        fleet.addShield(_ -> null);

        runOverdueTicks(/* followsShield= */ true);

        assertThat(subscribedIds).containsExactly("origin");
    }

    private void runOverdueTicks(boolean followsShield) throws IOException {
        var trustStore = new TrustChainStore(
                directory.resolve("trust.json"), TestNetwork.create().trustRoot(), _ -> {});
        var chain = new VersionChain(new FeedLog(120, Long.MAX_VALUE), trustStore, (_, _) -> {});
        var executor = new SyncExecutor(fleet.scheduler);
        var links = new OriginLinks(
                fleet.peers,
                chain,
                new OverdueDetector(chain, Clock.systemUTC()),
                entry -> {
                    subscribedIds.add(entry.id());
                    return new Upstream(
                            entry,
                            fleet.peers.getPeer(entry),
                            new FeedCredential("own", ""),
                            fleet,
                            trustStore,
                            executor);
                },
                _ -> followsShield);
        for (int tick = 0; tick < 20; tick++) {
            fleet.scheduler.advanceTime(TICK);
            links.updateLinks(Set.of(Topics.GLOBAL), executor.getNowMillis());
        }
    }
}
