package com.finchpost.origin;

import static org.awaitility.Awaitility.await;

import com.finchpost.origin.config.OriginSettings;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class IdleLogTest {
    @Test
    void logGrowsBetweenTheSealsOfALongVersionInterval(@TempDir Path directory) throws Exception {
        var spec = OriginCluster.createSpec(1, new OriginSettings(2_000, 0, 0, null), true);
        try (OriginCluster cluster = OriginCluster.start(directory, spec)) {
            OriginNode node = cluster.nodes.get("origin-0");
            LongSupplier otherEntryCount = () ->
                    node.getStatus().log().appliedIndex() - node.getStatus().signedVersion();
            long initialCount = otherEntryCount.getAsLong();

            await().atMost(OriginCluster.TIMEOUT).until(otherEntryCount::getAsLong, count -> count >= initialCount + 4);
        }
    }
}
