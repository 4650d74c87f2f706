package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.repair.FleetTestBase;
import com.finchpost.mirror.repair.TestMirror;
import com.finchpost.replica.testing.TestOrigin;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardOwnershipTest extends FleetTestBase {
    private TestMirror mirror;

    @BeforeEach
    void storeOneMegabyte() throws Exception {
        origin.sealVersion(TestOrigin.createRecords(100, 1, 10_000, random));
        mirror = startHolder("mirror", "europe");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void loweredQuotaKeepsTheShardThatTheOriginSelects(int assignedShard) {
        var ownership = new ShardOwnership(directory.resolve("empty"), 900_000L, mirror.store());
        ownership.updateShards(2, mirror.entry());
        // The second call checks the quota.
        ownership.updateShards(2, mirror.entry());

        ownership.updateShards(2, mirror.entry().withShards(List.of(assignedShard)));

        assertThat(ownership.getOwnedShards()).containsOnly(assignedShard);
    }

    @Test
    void overwritesRequestAPurgeButADownloadDoesNot() throws Exception {
        assertThat(mirror.store().tryReclaimSpace()).isFalse();

        sealVersion(TestOrigin.createRecords(100, 1, 10_000, random), true);

        assertThat(mirror.store().tryReclaimSpace()).isTrue();
    }
}
