package com.finchpost.mirror.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.fuzz.Seeds;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.store.HashBlockStore;
import com.finchpost.store.TopTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

class VersionFileFuzzTest {
    @TempDir
    private static Path directory;

    static Stream<byte[]> listFiles() throws IOException {
        Path path = directory.resolve("seed");
        var file = new VersionFile(path, HashBlockStore.HEAP);
        Stream.Builder<byte[]> seeds = Stream.builder();
        TopTree tree = TopTree.createEmpty(2);
        for (int bucketIndex = 0; bucketIndex < 3; bucketIndex++) {
            tree = tree.withBucketHashes(Map.of(bucketIndex, Seeds.HASH));
            file.writeVersion(SignedRoot.sign(Seeds.createHeader(tree, Seeds.HASH), Seeds.NETWORK.onlineKey()), tree);
            assertEquals(tree.getRootHash(), file.readVersion().topTree().getRootHash());
            seeds.add(Files.readAllBytes(path));
        }
        return seeds.build();
    }

    /** A file yields no version, or a top tree that its root commits to. */
    @MethodSource("listFiles")
    @FuzzTest
    void fuzzVersionFile(byte[] input) throws IOException {
        var saved = new VersionFile(Files.write(directory.resolve(VersionFile.FILE_NAME), input), HashBlockStore.HEAP)
                .readVersion();
        if (saved != null) {
            assertEquals(saved.getHeader().dataRoot(), saved.topTree().getRootHash());
        }
    }
}
