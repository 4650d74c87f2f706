package com.finchpost.replica.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An {@link EntryCache} whose clock, versions and maintenance the test controls. */
abstract class CacheTestBase {
    static final int FILE_BYTES = 2 << 20;
    static final int CONTENT_BYTES = 10_000;
    static final BooleanSupplier SERVED = () -> true;

    Path directory;
    EntryCache cache;
    long nowMillis = 1_800_000_000_000L;
    long oldestVersion = 10;

    @BeforeEach
    void openFirstCache(@TempDir Path parent) throws IOException {
        directory = parent.resolve("pages");
        reopenCache(0);
    }

    @AfterEach
    void closeCache() throws IOException {
        if (cache != null) {
            cache.close();
        }
    }

    void reopenCache(long bufferBytes) throws IOException {
        closeCache();
        cache = new EntryCache(
                directory, FILE_BYTES, bufferBytes, () -> Instant.ofEpochMilli(nowMillis), () -> oldestVersion);
        cache.endSecond(FILE_BYTES, 0);
        cache.loadIndex();
    }

    static Hash createHash(int seed) {
        return Hash.digest(Ints.toByteArray(seed));
    }

    CacheKey createKey(int index) {
        return cache.createListedKey(createHash(index), "%040d".formatted(index).getBytes(UTF_8));
    }

    static byte[] createContent(int seed) {
        byte[] content = new byte[CONTENT_BYTES];
        new Random(seed).nextBytes(content);
        return content;
    }

    static CacheEntry createEntry(int seed) {
        return new CacheEntry(createHash(seed), CompressedBlock.encode(createContent(seed)));
    }

    void putEntries(int fromIndex, int toIndex) {
        for (int index = fromIndex; index < toIndex; index++) {
            cache.putEntry(createKey(index), createEntry(index), SERVED);
        }
    }

    /** Returns how many of these entries a blocking read finds. Fails if either kind of read returns other bytes. */
    int countEntries(int fromIndex, int toIndex) {
        int count = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            CacheEntry found = cache.findEntry(createKey(index), createHash(index));
            CacheEntry loaded = cache.loadBase(createKey(index), createHash(index)::equals);
            byte[] expected = createEntry(index).body();
            assertThat(new CacheEntry[] {found, loaded})
                    .allMatch(entry -> entry == null || Arrays.equals(entry.body(), expected));
            count += loaded == null ? 0 : 1;
        }
        return count;
    }

    List<Path> listFiles() throws IOException {
        return MoreFiles.listFiles(directory).stream().sorted().toList();
    }

    boolean isOnDisk(int seed) throws IOException {
        for (Path file : listFiles()) {
            if (Bytes.indexOf(Files.readAllBytes(file), createContent(seed)) >= 0) {
                return true;
            }
        }
        return false;
    }
}
