package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.testing.TestOrigin;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteHistoryTest {
    private static final List<Mutation> PATCH = TestOrigin.createRecords(2, 2, 8, new Random(1));

    private final WriteHistory history = new WriteHistory();

    @Test
    void patchSkipsTheKeysAndPartitionsOfLaterVersionsOnly() {
        VersionHeader first = addVersion(1, List.of());
        VersionHeader second = addVersion(2, List.of(PATCH.getFirst()));
        addVersion(3, List.of(new Mutation.DeletePartition(PATCH.getLast().partitionHash())));

        assertThat(history.filterPatch(first, PATCH)).containsExactly(PATCH.get(1));
        assertThat(history.filterPatch(second, PATCH)).isEqualTo(PATCH.subList(0, 2));
    }

    @Test
    void droppingKeysInvalidatesEarlierPins() {
        VersionHeader first = addVersion(1, List.of());
        VersionHeader second = addVersion(2, Collections.nCopies(WriteHistory.MAX_KEY_COUNT + 1, PATCH.getFirst()));

        assertThat(history.filterPatch(first, PATCH)).isNull();
        assertThat(history.filterPatch(second, PATCH)).isEqualTo(PATCH);
    }

    @CanIgnoreReturnValue
    private VersionHeader addVersion(long version, List<Mutation> mutations) {
        var header = new VersionHeader(
                TestNetwork.NETWORK_ID, 1, version, version, 4, TreeHashes.EMPTY_BUCKET, TreeHashes.EMPTY_BUCKET);
        history.addVersion(header);
        history.recordMutations(mutations);
        return header;
    }
}
