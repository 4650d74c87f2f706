package com.finchpost.client.selection;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.NodeAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
    private static final NodeDirectory DIRECTORY = new NodeDirectory(
            List.of(),
            List.of(
                    new NodeAddress("near", "https://near.example", "near", 1),
                    new NodeAddress("far", "https://far.example", "far", 1)),
            Set.of());

    @Test
    void distantRegionIsAdoptedAfterFourRacesInSeparateProcesses() {
        NodeSelector selector = restartSelector(createSelector());
        for (int raceCount = 0; raceCount < 4; raceCount++) {
            assertThat(selector.getRegion()).isNull();
            selector.learnRegion("far", 150);
            selector = restartSelector(selector);
        }

        assertThat(selector.getRegion()).isEqualTo("far");
    }

    @Test
    void provisionalRegionOfAnEarlierReleaseIsRacedAgain() {
        String json = """
                {"region": "far", "region_expires_at": -2, "preferred_urls": ["https://far.example"],
                 "latency_millis": 150, "penalties": []}""";
        NodeSelector selector = createSelector();
        selector.importState(Json.decode(json.getBytes(StandardCharsets.UTF_8), SelectionState.class));

        assertThat(selector.getRegion()).isNull();
        assertThat(selector.listPreferred()).extracting(NodeAddress::id).containsExactly("far");
    }

    private static NodeSelector restartSelector(NodeSelector selector) {
        NodeSelector restarted = createSelector();
        restarted.importState(selector.exportState());
        return restarted;
    }

    private static NodeSelector createSelector() {
        return new NodeSelector(DIRECTORY, null, RacePolicy.DEFAULT, DeviceClock.SYSTEM);
    }
}
