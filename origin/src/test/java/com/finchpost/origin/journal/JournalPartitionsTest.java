package com.finchpost.origin.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.WriteTransaction;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalPartitionsTest {
    /** Release 0.5.0 accepted a write to the hash of a journal partition. */
    @Test
    void foreignRecordsAreSkipped(@TempDir Path directory) throws VerificationException {
        Hash partition = JournalPartitions.REMOVALS.selectPartition(0);
        List<Long> versions = new ArrayList<>();
        try (MerkleStore store = MerkleStore.open(directory.resolve("store"), StoreOptions.forMirror(4));
                WriteTransaction transaction = store.beginTransaction()) {
            transaction.applyAll(TreeId.DATA, JournalPartitions.REMOVALS.createPuts(7, 0, List.of(Bytes.EMPTY)));
            for (String key : List.of("score", "review/123")) {
                transaction.apply(
                        TreeId.DATA, new Mutation.Put(new RecordKey(partition, Bytes.ofUtf8(key)), Bytes.EMPTY));
            }
            JournalPartitions.readRecords(transaction, partition, 0, (version, _) -> versions.add(version));
        }

        assertThat(versions).containsExactly(7L);
    }
}
