package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.store.HashBlockStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss keeps any subset of the sectors that were written since the last fsync, and either file length. */
@Tag("integration")
class VersionFilePowerLossTest extends OriginTestBase {
    private static final int SECTOR_BYTES = 512;
    private static final int IMAGES_PER_STEP = 40;

    /** The versions in the simulated disk images; 0 for none. */
    private final Set<Long> recoveredVersions = new HashSet<>();

    private Path path;
    private byte[] syncedContent;

    @BeforeEach
    void resolvePath() {
        path = directory.resolve(VersionFile.FILE_NAME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tornRecordYieldsThePreviousVersion(boolean hasRoot) throws Exception {
        var file = new VersionFile(path, HashBlockStore.HEAP);
        writeVersions(file, 3, hasRoot);
        int intactBytes = (int) Files.size(path);
        writeVersions(file, 1, hasRoot);
        byte[] content = Files.readAllBytes(path);

        for (int offset = intactBytes; offset < content.length; offset += 7) {
            byte[] image = content.clone();
            Arrays.fill(image, offset, Math.min(offset + SECTOR_BYTES, image.length), (byte) 0);
            recoverImage(image);
        }

        assertThat(recoveredVersions).containsOnly(3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void firstSaveKeepsAVersion(boolean hasRoot) throws Exception {
        writeVersions(new VersionFile(path, HashBlockStore.HEAP), 3, hasRoot);
        syncedContent = Files.readAllBytes(path);

        writeVersions(createObservedFile(), 1, hasRoot);
        simulatePowerLosses();

        assertThat(recoveredVersions).isNotEmpty().isSubsetOf(3L, 4L);
    }

    @Test
    void compactionKeepsAVersion() throws Exception {
        writeVersions(new VersionFile(path, HashBlockStore.HEAP), 1, true);
        syncedContent = Files.readAllBytes(path);
        VersionFile file = createObservedFile();
        writeVersions(file, 2, true);
        VersionFile.SavedVersion saved = file.readVersion();
        recoveredVersions.clear();

        while (recoveredVersions.isEmpty() && Files.size(path) < 16 << 20) {
            file.writeVersion(saved);
        }

        assertThat(recoveredVersions).contains(3L).doesNotContain(0L);
    }

    private void writeVersions(VersionFile file, int versionCount, boolean hasRoot) throws Exception {
        for (int index = 0; index < versionCount; index++) {
            SignedRoot root = origin.sealVersion(TestOrigin.createRecords(200, 1, 8, random));
            VersionManifest manifest = VersionManifest.sign(
                    root.header(),
                    VersionManifest.NO_PREVIOUS,
                    VersionSummary.EMPTY_DIGEST,
                    Collections.nCopies(16, ShardDelta.EMPTY_DIGEST),
                    TestOrigin.NETWORK.onlineKey());
            file.writeVersion(new VersionFile.SavedVersion(
                    hasRoot ? root : null,
                    hasRoot ? null : manifest,
                    origin.getReplica().getLatest().topTree()));
        }
    }

    /** Simulates power losses before each fsync and after each truncation. */
    private VersionFile createObservedFile() {
        return new VersionFile(path, HashBlockStore.HEAP, new VersionFile.FileOpener() {
            @Override
            public RandomAccessFile openFile() throws IOException {
                return new RandomAccessFile(path.toFile(), "rw") {
                    @Override
                    public void setLength(long length) throws IOException {
                        super.setLength(length);
                        simulatePowerLosses();
                    }
                };
            }

            @Override
            public void syncFile(RandomAccessFile target) throws IOException {
                simulatePowerLosses();
                syncedContent = Files.readAllBytes(path);
            }
        });
    }

    private void simulatePowerLosses() throws IOException {
        byte[] content = Files.readAllBytes(path);
        for (int index = 0; index < IMAGES_PER_STEP; index++) {
            byte[] image = Arrays.copyOf(syncedContent, index % 2 == 0 ? content.length : syncedContent.length);
            int commonBytes = Math.min(image.length, content.length);
            for (int offset = 0; offset < commonBytes; offset += SECTOR_BYTES) {
                if (random.nextInt(4) > 0) {
                    System.arraycopy(content, offset, image, offset, Math.min(SECTOR_BYTES, commonBytes - offset));
                }
            }
            recoverImage(image);
        }
    }

    private void recoverImage(byte[] image) throws IOException {
        VersionFile.SavedVersion saved =
                new VersionFile(Files.write(directory.resolve("image"), image), HashBlockStore.HEAP).readVersion();
        recoveredVersions.add(saved == null ? 0 : saved.getHeader().version());
    }
}
