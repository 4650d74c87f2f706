package com.finchpost.mirror.storage;

import static com.finchpost.mirror.storage.InitialFill.MIN_PATCH_BYTES;
import static com.finchpost.mirror.storage.InitialFill.PATCH_TIMEOUT_NANOS;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.Durability;
import java.util.List;
import org.junit.jupiter.api.Test;

class InitialFillTest {
    private static final List<Mutation> LARGE_PATCH = nCopies(
            MIN_PATCH_BYTES / 1024,
            new Mutation.Put(
                    new RecordKey(new Hash(1, 2, 3, 4), Bytes.wrap(new byte[] {1})), Bytes.wrap(new byte[1024])));

    @Test
    void commitsAreUnloggedOnlyWhileLargePatchesArrive() {
        var fill = new InitialFill(/* isStoreEmpty= */ true, 0);

        fill.recordPatch(LARGE_PATCH.subList(1, LARGE_PATCH.size()), 0);
        assertThat(fill.selectDurability(0)).isEqualTo(Durability.BUFFERED);
        fill.recordPatch(LARGE_PATCH, 0);
        assertThat(fill.selectDurability(PATCH_TIMEOUT_NANOS - 1)).isEqualTo(Durability.UNLOGGED);
        assertThat(fill.selectDurability(PATCH_TIMEOUT_NANOS)).isEqualTo(Durability.BUFFERED);
    }

    @Test
    void storeThatHadRecordsOrWasCompleteLogsEveryCommit() {
        var restarted = new InitialFill(/* isStoreEmpty= */ false, 0);
        var finished = new InitialFill(/* isStoreEmpty= */ true, 0);
        finished.finishFill();

        for (InitialFill fill : List.of(restarted, finished)) {
            fill.recordPatch(LARGE_PATCH, 0);
            assertThat(fill.selectDurability(0)).isEqualTo(Durability.BUFFERED);
        }
    }
}
