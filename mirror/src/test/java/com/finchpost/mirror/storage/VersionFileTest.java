package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VersionFileTest extends OriginTestBase {
    private Path path;
    private VersionFile file;

    @BeforeEach
    void writeThreeVersions() throws Exception {
        path = directory.resolve("top-tree");
        file = new VersionFile(path);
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
                new VersionFile(path).writeVersion(saved.root(), saved.topTree());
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
    void flippedBitInABucketHashYieldsNoVersion() throws Exception {
        byte[] content = Files.readAllBytes(path);
        content[10] ^= 1;
        Files.write(path, content);

        assertThat(file.readVersion()).isNull();
    }
}
