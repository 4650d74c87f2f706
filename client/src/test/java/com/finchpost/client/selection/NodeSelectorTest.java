package com.finchpost.client.selection;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.directory.NodeAddress;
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

    private static NodeSelector restartSelector(NodeSelector selector) {
        NodeSelector restarted = createSelector();
        restarted.importState(selector.exportState());
        return restarted;
    }

    private static NodeSelector createSelector() {
        return new NodeSelector(DIRECTORY, null, RacePolicy.DEFAULT, DeviceClock.SYSTEM);
    }
}
