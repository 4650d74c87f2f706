package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.store.HashBlockStore;
import com.finchpost.store.TopTree;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("integration")
class VersionFileTest extends OriginTestBase {
    private Path path;
    private VersionFile file;

    @BeforeEach
    void writeThreeVersions() throws Exception {
        path = directory.resolve("top-tree");
        file = new VersionFile(path, HashBlockStore.HEAP);
        for (String score : List.of("1", "2", "3")) {
            file.writeVersion(
                    origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, score))),
                    origin.getReplica().getLatest().topTree());
        }
    }

    @Test
    void completeFileYieldsTheLastVersion() {
        assertThat(file.readVersion().root().getVersion()).isEqualTo(3);
        assertThat(file.readVersion().topTree().getRootHash())
                .isEqualTo(origin.getReplica().getLatest().header().dataRoot());
    }

    @Test
    void truncatedRecordYieldsThePreviousVersion() throws Exception {
        byte[] content = Files.readAllBytes(path);
        Files.write(path, Arrays.copyOf(content, content.length - 1));

        assertThat(file.readVersion().root().getVersion()).isEqualTo(2);
    }

    /** On a full disk, another writer would take the released blocks. */
    @Test
    void rewriteNeverReleasesTheSpaceOfTheBucketHashes() throws Exception {
        VersionFile.SavedVersion saved = file.readVersion();
        var rewrites = new FutureTask<>(() -> {
            for (int index = 0; index < 500; index++) {
                new VersionFile(path, HashBlockStore.HEAP).writeVersion(saved.root(), saved.topTree());
            }
            return Files.size(path);
        });
        long minFileBytes = Files.size(path);
        Thread.ofPlatform().start(rewrites);
        while (!rewrites.isDone()) {
            minFileBytes = Math.min(minFileBytes, Files.size(path));
        }

        assertThat(minFileBytes).isGreaterThanOrEqualTo(rewrites.get());
        assertThat(file.readVersion().root().getVersion()).isEqualTo(3);
    }

    @Test
    void crashDuringTheFirstSaveKeepsTheSavedVersion() throws Exception {
        List<Long> versions = new ArrayList<>();

        writeNextVersion(createObservedFile(versions));

        assertThat(versions).containsOnly(3L);
        assertThat(file.readVersion().root().getVersion()).isEqualTo(4);
    }

    @Test
    void crashDuringCompactionKeepsTheSavedVersion() throws Exception {
        List<Long> versions = new ArrayList<>();
        VersionFile observed = createObservedFile(versions);
        writeNextVersion(observed);
        writeNextVersion(observed);
        VersionFile.SavedVersion saved = file.readVersion();
        versions.clear();

        while (versions.isEmpty() && Files.size(path) < 16 << 20) {
            observed.writeVersion(saved);
        }

        assertThat(versions).containsOnly(5L);
    }

    @Test
    void firstSaveRepairsATruncatedOrCorruptFile() throws Exception {
        byte[] content = Files.readAllBytes(path);
        content[10] ^= 1;
        long expectedVersion = 3;
        for (int length : List.of(0, 1, 2, 40, content.length - 1, content.length)) {
            Files.write(path, Arrays.copyOf(content, length));

            writeNextVersion(new VersionFile(path, HashBlockStore.HEAP));

            expectedVersion++;
            assertThat(file.readVersion().root().getVersion()).isEqualTo(expectedVersion);
        }
    }

    @Test
    void treeOfSeveralRangesIsReadWithTheRecordsOfEach() throws Exception {
        VersionHeader header = origin.getReplica().getLatest().header();
        file = new VersionFile(directory.resolve("large-tree"), HashBlockStore.HEAP);
        TopTree tree = TopTree.createEmpty(21);
        for (int bucketIndex : List.of(7, (1 << 21) - 1, 1 << 20, (1 << 20) - 1)) {
            tree = tree.withBucketHashes(Map.of(bucketIndex, new Hash(bucketIndex, 0, 0, 0)));
            var next = new VersionHeader(
                    header.networkId(), 1, bucketIndex, 0, 21, tree.getRootHash(), header.directoryRoot());
            file.writeVersion(SignedRoot.sign(next, TestNetwork.deriveKey("online")), tree);
        }

        assertThat(file.readVersion().topTree().getRootHash()).isEqualTo(tree.getRootHash());
    }

    private void writeNextVersion(VersionFile target) throws Exception {
        String score = Long.toString(origin.getReplica().getLatest().getVersion() + 1);
        SignedRoot root = origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, score)));
        target.writeVersion(root, origin.getReplica().getLatest().topTree());
    }

    /** After each overwrite or truncation, adds the version that a restart would read to {@code versions}; 0 for none. */
    private VersionFile createObservedFile(List<Long> versions) {
        return new VersionFile(path, HashBlockStore.HEAP, () -> new RandomAccessFile(path.toFile(), "rw") {
            @Override
            public void write(byte[] bytes) throws IOException {
                super.write(bytes);
                recordVersion();
            }

            @Override
            public void setLength(long length) throws IOException {
                super.setLength(length);
                recordVersion();
            }

            private void recordVersion() {
                VersionFile.SavedVersion saved = file.readVersion();
                versions.add(saved == null ? 0 : saved.getHeader().version());
            }
        });
    }

    @Test
    void flippedBitInABucketHashYieldsNoVersion() throws Exception {
        byte[] content = Files.readAllBytes(path);
        content[10] ^= 1;
        Files.write(path, content);

        assertThat(file.readVersion()).isNull();
    }
}
