package com.finchpost.mirror.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.PeerOutcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerTest {
    private final SimulatedFleet fleet = new SimulatedFleet(_ -> null);
    private final DirectoryEntry entry = fleet.addMirror(0, SimulatedFleet.withProbes(true, _ -> null));
    private final Peer peer = fleet.peers.getPeer(entry);
    private final Peer origin = fleet.holders.listOrigins().getFirst();

    @ParameterizedTest
    @EnumSource
    void forgeryInOneServiceExcludesFromAllForMinutes(Service service) {
        peer.recordOutcome(service, PeerOutcome.INVALID, "bad proof");
        fleet.scheduler.advanceTime(Duration.ofMinutes(7));
        assertThat(Service.values()).noneMatch(peer::acceptsRequests);

        fleet.scheduler.advanceTime(Duration.ofMinutes(3));
        assertThat(Service.values()).allMatch(peer::acceptsRequests);
    }

    @ParameterizedTest
    @EnumSource
    void refusalExcludesFromItsServiceOnly(Service service) {
        peer.recordOutcome(service, PeerOutcome.BUSY, "");

        assertThat(Service.values()).allMatch(other -> peer.acceptsRequests(other) == (other != service));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failureDelayGrowsOnlyWhileOtherNodesAnswer(boolean othersAnswer) {
        for (int count = 0; count < 5; count++) {
            fleet.scheduler.advanceTime(Duration.ofSeconds(40));
            if (othersAnswer) {
                origin.recordOutcome(Service.LOOKUP, PeerOutcome.VERIFIED, "");
            }
            peer.recordOutcome(Service.LOOKUP, PeerOutcome.FAILED, "timeout");
        }
        fleet.scheduler.advanceTime(Duration.ofSeconds(5));

        assertThat(peer.isHealthy()).isEqualTo(!othersAnswer);
    }

    @Test
    void originNodeIsNeverBanned() {
        origin.recordOutcome(Service.FEED, PeerOutcome.INVALID, "a proxy's page");

        assertThat(origin.acceptsRequests(Service.REPAIR)).isTrue();
    }

    @Test
    void banOutlastsTheDirectoryEntry() {
        peer.recordOutcome(Service.LOOKUP, PeerOutcome.INVALID, "bad proof");

        fleet.peers.setDirectory(List.of(), List.of());
        fleet.peers.setDirectory(List.of(entry), List.of());

        assertThat(fleet.peers.getPeer(entry).isBanned()).isTrue();
    }
}
