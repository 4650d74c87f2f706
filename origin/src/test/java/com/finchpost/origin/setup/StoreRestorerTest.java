package com.finchpost.origin.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class StoreRestorerTest extends OriginTestBase {
    private static final int VALUE_BYTES = 1300;

    private MerkleStore copy;

    @BeforeEach
    void openCopy() {
        copy = closeAfterTest(
                MerkleStore.open(directory.resolve("copy"), StoreOptions.forMirror(TestOrigin.BUCKET_BITS)));
    }

    @Test
    void randomEditsAreReproducedExactly() throws Exception {
        for (int round = 0; round < 30; round++) {
            List<Mutation> mutations = new ArrayList<>();
            for (int index = random.nextInt(1 << random.nextInt(14)); index >= 0; index--) {
                // Company 0 grows beyond one interval.
                RecordKey key = random.nextBoolean()
                        ? TestOrigin.createKey(0, random.nextInt(20_000))
                        : TestOrigin.createKey(1 + random.nextInt(200), random.nextInt(30));
                mutations.add(
                        random.nextInt(4) == 0
                                ? new Mutation.Delete(key)
                                : TestOrigin.createRandomPut(key, random.nextInt(1000), random));
            }
            mutations.add(new Mutation.DeletePartition(
                    TestOrigin.createKey(round == 27 ? 0 : round + 1, 0).partitionHash()));
            origin.publishVersion(TreeId.DIRECTORY, mutations.subList(0, 2));
            restoreVersion(origin.sealVersion(mutations), origin);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void transferIsCloseToTheChangedBytes(int companyCount) throws Exception {
        List<Mutation> records =
                new ArrayList<>(TestOrigin.createRecords(companyCount, 12_000 / companyCount, VALUE_BYTES, random));
        restoreVersion(origin.sealVersion(records), origin);
        Collections.shuffle(records, random);
        List<Mutation.Put> changes = records.stream()
                .limit(240)
                .map(record -> TestOrigin.createRandomPut(((Mutation.Put) record).key(), VALUE_BYTES, random))
                .toList();

        long transferredBytes = restoreVersion(origin.sealVersion(changes), origin);

        assertThat(transferredBytes / (double) (changes.size() * VALUE_BYTES)).isBetween(1.0, 1.2);
    }

    @Test
    void largestValuesAreTransferred() throws Exception {
        restoreVersion(origin.sealVersion(TestOrigin.createRecords(3, 20, Limits.MAX_VALUE_BYTES, random)), origin);
    }

    @Test
    void deepestTrieIsTransferred() throws Exception {
        List<Mutation> records = new ArrayList<>();
        for (int bit = 0; bit < Limits.MAX_KEY_BYTES * Byte.SIZE; bit++) {
            byte[] sortKey = new byte[Limits.MAX_KEY_BYTES];
            sortKey[bit / Byte.SIZE] = (byte) (0x80 >>> (bit % Byte.SIZE));
            records.add(TestOrigin.createPut(new RecordKey(SCORE_KEY.partitionHash(), Bytes.wrap(sortKey)), "value"));
            records.add(TestOrigin.createPut(
                    new RecordKey(SCORE_KEY.partitionHash(), Bytes.wrap(new byte[bit / Byte.SIZE])), "prefix"));
        }
        restoreVersion(origin.sealVersion(records), origin);
        RecordKey deepest = new RecordKey(SCORE_KEY.partitionHash(), Bytes.wrap(new byte[Limits.MAX_KEY_BYTES]));
        restoreVersion(origin.sealVersion(List.of(TestOrigin.createPut(deepest, "new"))), origin);

        assertThat(origin.getServer().lookUpValue(deepest)).isEqualTo("new@2");
    }

    @ParameterizedTest
    @EnumSource(names = {"TAMPER", "ENDLESS_BODY", "WITHHOLD"})
    void faultySourceAloneFailsAndAnHonestSourceCompletes(TestServer.Fault fault) throws Exception {
        List<Mutation> records = TestOrigin.createRecords(100, 5, 200, random);
        SignedRoot root = origin.sealVersion(records);
        TestOrigin faulty = closeAfterTest(new TestOrigin(directory.resolve("faulty"), runtime));
        faulty.sealVersion(records);
        faulty.getServer().setFault(fault);

        assertThatThrownBy(() -> restoreVersion(root, faulty))
                .hasMessageContaining("none of 1 sources supplied the top tree");
        restoreVersion(root, faulty, origin);
    }

    @Test
    void olderVersionUsesTheBucketsOfTheBaseAndTheDirectoryOfALaterVersion() throws Exception {
        restoreVersion(origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4"))), origin);
        VersionHeader older = origin.publishVersion(TreeId.DIRECTORY, List.of(TestOrigin.createPut(SCORE_KEY, "a")))
                .header();
        TopTree olderTree = origin.getReplica().getLatest().topTree();
        origin.publishVersion(TreeId.DIRECTORY, List.of(TestOrigin.createPut(SCORE_KEY, "b")));
        SignedRoot newest = origin.sealVersion(List.of(
                TestOrigin.createPut(SCORE_KEY, "5"),
                TestOrigin.createPut(RecordKey.of("shop.example", "review/1"), "new")));
        // A restarted mirror has both top trees, but only the newest records.
        TestOrigin restarted = closeAfterTest(new TestOrigin(directory.resolve("restarted"), runtime));
        restarted.getReplica().publish(older, olderTree, origin.getStore().openSnapshot());
        restarted
                .getReplica()
                .publish(
                        newest.header(),
                        origin.getReplica().getLatest().topTree(),
                        origin.getStore().openSnapshot());
        StoreSnapshot base = closeAfterTest(copy.openSnapshot());
        restoreVersion(newest, restarted);

        new StoreRestorer(
                        origin.getServer().getTransport(),
                        List.of(restarted.getServer().getUrl()))
                .restoreVersion(copy, older, base, List.of(newest.header()));

        StoreSnapshot restored = closeAfterTest(copy.openSnapshot());
        assertThat(restored.getTopTree(TreeId.DATA).getRootHash()).isEqualTo(older.dataRoot());
        assertThat(restored.getTopTree(TreeId.DIRECTORY).getRootHash())
                .isEqualTo(newest.header().directoryRoot());
    }

    /** Restores {@code root}, checks the result and returns the transferred bytes. */
    private long restoreVersion(SignedRoot root, TestOrigin... sources) throws Exception {
        StoreRestorer restorer = new StoreRestorer(
                origin.getServer().getTransport(),
                Arrays.stream(sources)
                        .map(source -> source.getServer().getUrl())
                        .toList());
        restorer.restoreVersion(copy, root.header());
        try (StoreSnapshot snapshot = copy.openSnapshot()) {
            for (TreeId tree : TreeId.values()) {
                assertThat(snapshot.getTopTree(tree).getRootHash())
                        .isEqualTo(root.header().getRoot(tree));
            }
        }
        return restorer.getTransferredBytes();
    }
}
