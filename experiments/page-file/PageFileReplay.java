import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.replica.cache.CacheEntry;
import com.finchpost.replica.cache.CacheKey;
import com.finchpost.replica.cache.EntryCache;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Replays the traffic of {@code RegionSimulation} on the product's {@link EntryCache}, with real files and differences. It
 * keeps one bucket in 16, with a sixteenth of the file, index and budgets. Sections are random bytes of the modelled sizes.
 *
 * <p>Usage: {@code java -cp 'tools/cli/target/finchpost.jar' experiments/page-file/PageFileReplay.java [FILE_MIB [HOURS [EDITS]]]}.
 * With EDITS, 30 minutes at that many edits per second follow. System properties change the first five constants.
 */
public final class PageFileReplay {
    private static final int SAMPLING = Integer.getInteger("sampling", 16);
    private static final int COMPANY_COUNT = Integer.getInteger("companies", 6_000_000);
    private static final int BUCKET_BITS = Integer.getInteger("bucket_bits", 20);
    private static final int REPORT_SECONDS = Integer.getInteger("report_seconds", 3600);
    private static final int REFRESHES_PER_READ = Integer.getInteger("refreshes_per_read", 4);
    private static final int SAMPLED_BITS = BUCKET_BITS - Integer.numberOfTrailingZeros(SAMPLING);
    private static final int REVIEW_BYTES = 700;

    /** The sample of these ranks is too small to represent their share of the reads, so they are weighted separately. */
    private static final int HEAD_RANKS = 2000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final double[] cumulativeRecords = new double[COMPANY_COUNT + 1];
    private final int[] bucketByKey = random.ints(2 * COMPANY_COUNT, 0, 1 << BUCKET_BITS).toArray();
    private final int[] bucketVersions = new int[1 << SAMPLED_BITS];
    private final int[] editCounts = new int[COMPANY_COUNT];
    private final int[] addedReviewCounts = new int[COMPANY_COUNT];
    private final Map<Long, Integer> keysById = new HashMap<>();
    private EntryCache cache;
    private long second;
    private double refreshBudget;
    private long refreshCount;
    private long buildCount;
    private static int burstEditCount;

    public static void main(String[] arguments) throws Exception {
        long fileBytes = (arguments.length > 0 ? Long.parseLong(arguments[0]) : 3072) << 20;
        burstEditCount = arguments.length > 2 ? Integer.parseInt(arguments[2]) : 0;
        Path directory = Files.createTempDirectory("page-file-replay");
        try {
            new PageFileReplay().run(directory, fileBytes, arguments.length > 1 ? Double.parseDouble(arguments[1]) : 48);
        } finally {
            DurableFiles.deleteRecursively(directory);
        }
    }

    private void run(Path directory, long fileBytes, double hours) throws Exception {
        Arrays.setAll(cumulativeRecords, rank -> rank
                + 9.0 * COMPANY_COUNT * (Math.pow(2.0 * rank + 1, 0.15) - 1) / (Math.pow(2.0 * COMPANY_COUNT + 1, 0.15) - 1));
        cache = new EntryCache(directory, Math.min(fileBytes, 2L << 30) / SAMPLING, (8 << 20) / SAMPLING,
                () -> Instant.ofEpochSecond(second), () -> second);
        long[] allReads = new long[2], reads = new long[2], localReads = new long[2];
        long reportSecond = 0, reportBytes = 0;
        for (; second <= hours * 3600L + (burstEditCount > 0 ? 1800 : 0); second++) {
            if (second % SAMPLING == 0) {
                cache.endSecond(fileBytes / SAMPLING, 0);
            }
            applyEdits(second > hours * 3600L ? burstEditCount : 300);
            for (int count = 0; count < 134; count++) {
                int key = 2 * drawRank() + (random.nextInt(4) == 0 ? 1 : 0);
                int stratum = key / 2 < HEAD_RANKS ? 0 : 1;
                // The head's reads count towards the budgets at their true share.
                if (++allReads[stratum] % SAMPLING == 0) {
                    cache.recordRequest();
                    refreshBudget += stratum == 0 && !isHeld(key) ? REFRESHES_PER_READ : 0;
                }
                if (bucketByKey[key] < bucketVersions.length) {
                    reads[stratum]++;
                    localReads[stratum] += isHeld(key) ? readHeld(key) : readForwarded(key);
                }
            }
            if (second > 0 && second % (second > hours * 3600L ? 600 : REPORT_SECONDS) == 0) {
                double local = (1.0 * allReads[0] * localReads[0] / reads[0] + 1.0 * allReads[1] * localReads[1] / reads[1])
                        / (allReads[0] + allReads[1]);
                double scale = (double) SAMPLING / (second - reportSecond);
                System.out.printf("until %.2f h: local %.1f%%, %.0f refreshes/s, %.0f pages built/s, writes %.1f GB/day%n", second / 3600.0,
                        100 * local, refreshCount * scale, buildCount * scale, (cache.getWrittenBytes() - reportBytes) * scale * 86400 / 1e9);
                reportSecond = second;
                reportBytes = cache.getWrittenBytes();
                refreshCount = buildCount = reads[0] = reads[1] = localReads[0] = localReads[1] = 0;
            }
        }
        cache.close();
    }

    private void applyEdits(int editCount) {
        Set<Integer> changedBuckets = new HashSet<>();
        for (int count = 0; count < editCount; count++) {
            int rank = -Arrays.binarySearch(cumulativeRecords, random.nextDouble(cumulativeRecords[COMPANY_COUNT])) - 2;
            int bucket = bucketByKey[2 * rank];
            if (bucket < bucketVersions.length) {
                editCounts[rank]++;
                addedReviewCounts[rank] += random.nextDouble() < 0.45 + 0.2 * Math.min(1, 20 / countReviews(rank)) ? 1 : 0;
                bucketVersions[bucket]++;
                changedBuckets.add(bucket);
                // About the companies that other mirrors refresh.
                if (isHeld(2 * rank) && rank < COMPANY_COUNT / 12) {
                    readHeld(2 * rank);
                }
            }
        }
        List<Long> ids = new ArrayList<>();
        changedBuckets.forEach(bucket -> cache.listIds(bucket, SAMPLED_BITS).filter(id -> cache.getReadCount(id) > 0).forEach(ids::add));
        ids.sort(Comparator.comparingInt(id -> -cache.getReadCount(id)));
        refreshBudget = Math.min(refreshBudget, Math.max(128, 512 / SAMPLING));
        for (long id : ids) {
            if (refreshBudget > 0 && cache.loadChain(id) != null) {
                refreshBudget--;
                refreshCount++;
                // The mirror serves as many refreshes as it requests.
                cache.recordRequest();
                cache.putBlock(createKey(keysById.get(id)), createSection(keysById.get(id)), () -> true);
            }
        }
    }

    private int readForwarded(int key) {
        CacheKey cacheKey = createKey(key);
        CacheEntry expected = createSection(key);
        cache.recordRead(cacheKey);
        refreshBudget += key / 2 >= HEAD_RANKS && cache.mayContain(cacheKey) ? REFRESHES_PER_READ : 0;
        CacheEntry entry = cache.findEntry(cacheKey, expected.sourceHash());
        entry = entry != null ? entry : cache.loadEntry(cacheKey, expected.sourceHash(), () -> true);
        if (entry == null) {
            keysById.put(cacheKey.id(), key);
            cache.bufferEntry(cacheKey, expected);
            cache.putBlock(cacheKey, expected, () -> true);
            serveForward(key);
            return 0;
        }
        if (!Arrays.equals(entry.body(), expected.body())) {
            throw new AssertionError("key " + key + " has a wrong section");
        }
        return 1;
    }

    /** Other mirrors miss as often as this one, so it serves the held key of the next rank. */
    private void serveForward(int missedKey) {
        int key = missedKey;
        while (!isHeld(key) || bucketByKey[key] >= bucketVersions.length) {
            key = (key + 2) % bucketByKey.length;
        }
        cache.recordRequest();
        readHeld(key);
    }

    private int readHeld(int key) {
        readStored(-1 - bucketByKey[key], bucketVersions[bucketByKey[key]], 2500);
        if (key % 2 == 0) {
            readStored(key, editCounts[key / 2], getSectionBytes(key));
        }
        return 1;
    }

    private void readStored(int subject, int version, int byteCount) {
        CacheKey key = cache.createKey(Hash.digest(ByteBuffer.allocate(4).putInt(subject).array()));
        Hash hash = new Hash(version, 0, 0, 0);
        if (cache.findEntry(key, hash) == null && cache.loadEntry(key, hash, () -> true) == null) {
            buildCount += subject >= 0 ? 1 : 0;
            var entry = new CacheEntry(hash, new byte[byteCount]);
            if (subject >= 0) {
                cache.bufferEntry(key, entry);
            } else {
                cache.putEntry(key, entry, () -> true);
            }
        }
    }

    private boolean isHeld(int key) {
        return bucketByKey[key] % 16 == 0;
    }

    private CacheKey createKey(int key) {
        long prefix = ((long) bucketByKey[key] << (Long.SIZE - SAMPLED_BITS)) | ((key * 0x9E3779B97F4A7C15L) >>> SAMPLED_BITS);
        return cache.createListedKey(new Hash(prefix, 0, 0, 0), ByteBuffer.allocate(96).putInt(key).array());
    }

    /** An edit in the bucket changes 70 bytes, and a new review displaces the oldest. */
    private CacheEntry createSection(int key) {
        int version = bucketVersions[bucketByKey[key]];
        ByteBuffer content = ByteBuffer.allocate(getSectionBytes(key)).put(createBytes(key, -1, 250)).put(createBytes(key, -2 - version, 70));
        for (int index = 20 + addedReviewCounts[key / 2]; content.hasRemaining(); index--) {
            content.put(createBytes(key, index, REVIEW_BYTES));
        }
        return new CacheEntry(new Hash(version, 0, 0, 0), CompressedBlock.encodeUncompressed(content.array()));
    }

    private static byte[] createBytes(int key, int index, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(((long) key << 32) + index).nextBytes(bytes);
        return bytes;
    }

    private int getSectionBytes(int key) {
        return 320 + (key % 2 == 1 ? 0 : REVIEW_BYTES * (int) Math.min(20, Math.round(countReviews(key / 2))));
    }

    private double countReviews(int rank) {
        return cumulativeRecords[rank + 1] - cumulativeRecords[rank] - 1;
    }

    private int drawRank() {
        while (true) {
            int position = (int) Math.min(COMPANY_COUNT, 0.5 + 0.5 * Math.pow(2.0 * COMPANY_COUNT + 1, random.nextDouble()));
            if (random.nextDouble() * Math.log1p(1 / (position - 0.5)) <= 1.0 / position) {
                return position - 1;
            }
        }
    }
}
