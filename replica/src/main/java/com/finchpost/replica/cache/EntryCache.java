package com.finchpost.replica.cache;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.replica.cache.PageFile.LocatedRecord;
import com.finchpost.replica.cache.WriteBudget.Priority;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries a {@link PageFile} holds, and in which form. An entry that an event loop cannot take from the
 * file, because it was not admitted or is stored as differences, goes to a small heap buffer. So a popular entry is built
 * once per change even on a full disk. While the write budget is low, updates wait in {@link DeferredUpdates}.
 *
 * <p>Thread-safe. The {@code load} and {@code put} methods block. Their {@code isServed} returns whether the entry is
 * still valid at a version that the node serves.
 */
public final class EntryCache implements Closeable {
    /** A full file admits a new key at this number of recent reads. */
    static final int MIN_ADMITTED_READ_COUNT = 3;

    /** A smaller block from another node needs only one read per this many bytes. */
    static final int ADMITTED_BYTES_PER_READ = 2048;

    /** The records of a key that are searched. The newest ones can belong to versions that are not active yet. */
    private static final int MAX_SEARCHED_RECORDS = 6;

    /** A shorter block is written whole, which an event loop can serve. */
    private static final int MIN_DIFFERENCE_BLOCK_BYTES = 1024;

    private static final int FILE_BYTES_PER_KEY = 2048;
    private static final int MIN_KEY_COUNT = 1 << 10;
    private static final int MAX_KEY_COUNT = 1 << 20;
    private static final int BUFFER_OVERHEAD_BYTES = 256;
    private static final int RESIDENCY_SECONDS = 30;

    // A listed key's id starts with the bits of its partition hash, and only such an id is odd.
    private static final int PARTITION_BITS = 24;
    private static final long LISTED_FLAG = 1;

    private final PageFile file;
    private final FrequencySketch sketch;
    private final WriteBudget writeBudget;
    private final Cache<Bytes, CacheEntry> buffer;
    private final ChainReader chainReader;
    private final DeferredUpdates deferredUpdates;
    private final long heapBytes;
    private int elapsedSeconds;

    /**
     * Opens the file, which has no capacity before the first {@link #endSecond}.
     *
     * @param maxFileBytes the highest capacity, for which the index is sized
     * @param oldestVersion returns the oldest version that the node serves, or -1
     */
    public EntryCache(
            Path directory, long maxFileBytes, long bufferBytes, InstantSource clock, LongSupplier oldestVersion) {
        int keyCount = Math.clamp(maxFileBytes / FILE_BYTES_PER_KEY, MIN_KEY_COUNT, MAX_KEY_COUNT);
        var index = new PageIndex(keyCount);
        file = new PageFile(directory, index, clock, oldestVersion);
        sketch = new FrequencySketch(keyCount);
        writeBudget = new WriteBudget(maxFileBytes);
        buffer = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(bufferBytes)
                .<Bytes, CacheEntry>weigher((name, entry) ->
                        BUFFER_OVERHEAD_BYTES + name.length() + entry.header().length + entry.body().length)
                .build();
        chainReader = new ChainReader(file, bufferBytes / 2);
        deferredUpdates = new DeferredUpdates(file, chainReader, bufferBytes);
        heapBytes = 2 * bufferBytes + bufferBytes / 2 + index.getHeapBytes() + sketch.getHeapBytes();
    }

    /** Makes the entries of earlier processes readable. Reads the whole file, while the other methods work. */
    public void loadIndex() {
        file.scanSegments();
        // Read counts are not stored, and a key without one is not refreshed.
        file.listIds(0, -1).forEach(id -> sketch.raiseReadCount(id, 1));
    }

    /** Applies the file's limits and a forced purge. One thread at a time calls it, once a second. Blocks. */
    public void endSecond(long capacityBytes, long requestedPurgeVersion) {
        writeBudget.endSecond();
        file.enforceLimits(capacityBytes, requestedPurgeVersion);
        if (++elapsedSeconds % RESIDENCY_SECONDS == 0) {
            file.resetResidency();
        }
    }

    public CacheKey createKey(Hash digest) {
        return new CacheKey((digest.word0() * file.getSalt()) & ~LISTED_FLAG, digest.toByteArray());
    }

    /** Returns a key that {@link #listIds} finds. {@code name} is longer than a hash, and shorter than 64 KiB. */
    public CacheKey createListedKey(Hash partitionHash, byte[] name) {
        long nameBits = (Hash.digest(name).word0() * file.getSalt()) >>> PARTITION_BITS;
        return new CacheKey((partitionHash.word0() & ~(-1L >>> PARTITION_BITS)) | nameBits | LISTED_FLAG, name);
    }

    /** Returns the ids of a bucket's listed keys in the file. */
    public LongStream listIds(int bucketIndex, int bucketBits) {
        long lowBits = -1L >>> Math.min(bucketBits, PARTITION_BITS);
        long prefix = (long) bucketIndex << (Long.SIZE - bucketBits);
        return file.listIds(prefix & ~lowBits, prefix | lowBits).filter(id -> (id & LISTED_FLAG) != 0);
    }

    /** Counts a request towards the bytes that may be written. */
    public void recordRequest() {
        writeBudget.recordRequest();
    }

    /** Counts a read towards the admission of {@code key} by {@link #putBlock}. */
    public void recordRead(CacheKey key) {
        sketch.recordRead(key.id());
    }

    public int getReadCount(long id) {
        return sketch.getReadCount(id);
    }

    /** Returns false if {@code key} has no entry, current or outdated. */
    public boolean mayContain(CacheKey key) {
        return file.findLocation(key.id()) != 0 || buffer.asMap().containsKey(Bytes.wrap(key.name()));
    }

    /** Returns an entry if that takes no disk access, rebuild or write. Otherwise {@link #loadEntry} may have it. */
    public @Nullable CacheEntry findEntry(CacheKey key, Hash sourceHash) {
        LocatedRecord found =
                file.findRecord(file.findLocation(key.id()), MAX_SEARCHED_RECORDS, sourceHash::equals, false);
        return found != null && Arrays.equals(found.record().key().name(), key.name()) && isRetained(found.location())
                ? found.record().entry()
                : findBufferedEntry(key, sourceHash::equals);
    }

    /** Returns an entry, and appends it again if its segment is among the next to be deleted. */
    public @Nullable CacheEntry loadEntry(CacheKey key, Hash sourceHash, BooleanSupplier isServed) {
        RecordChain chain = loadChain(key, sourceHash::equals);
        if (chain == null) {
            return findBufferedEntry(key, sourceHash::equals);
        }
        boolean whole = chain.differenceCount() == 0;
        CacheEntry entry = whole ? chain.entry() : compressBlock(chain.entry());
        Priority priority = (key.id() & LISTED_FLAG) != 0 ? Priority.REMOTE : Priority.LOCAL;
        if (!(isRetained(chain.baseLocation()) ? whole : appendEntry(key, entry, priority, isServed))) {
            bufferEntry(key, entry);
        }
        return entry;
    }

    /** Returns the newest entry that {@code filter} accepts, to build another from. A block may be uncompressed. */
    public @Nullable CacheEntry loadBase(CacheKey key, Predicate<Hash> filter) {
        RecordChain chain = loadChain(key, filter);
        return chain == null ? findBufferedEntry(key, filter) : chain.entry();
    }

    /** Returns the newest state of a key from {@link #listIds}. */
    public @Nullable RecordChain loadChain(long id) {
        return loadChain(id, _ -> true);
    }

    /** Caches an entry that was built from the store, and counts that as a read. */
    public void putEntry(CacheKey key, CacheEntry entry, BooleanSupplier isServed) {
        recordRead(key);
        if (!isAdmitted(key) || !appendEntry(key, entry, Priority.LOCAL, isServed)) {
            bufferEntry(key, entry);
        }
    }

    /**
     * Offers the file an entry from another node, and returns whether it was taken. Its body is a
     * {@link CompressedBlock}, which may be uncompressed. The key's previous entries stay readable.
     */
    public boolean putBlock(CacheKey key, CacheEntry entry, BooleanSupplier isServed) {
        boolean defers = deferredUpdates.containsKey(key.id())
                || (entry.body().length >= MIN_DIFFERENCE_BLOCK_BYTES && !writeBudget.hasBalance(Priority.DEFERRABLE));
        if (!defers || !deferredUpdates.addState(key, entry, isServed)) {
            return writeBlock(key, entry, isServed);
        }
        for (var evicted = deferredUpdates.pollEviction(); evicted != null; evicted = deferredUpdates.pollEviction()) {
            var _ = writeBlock(evicted.key(), evicted.entry(), evicted.isServed());
        }
        return true;
    }

    private boolean writeBlock(CacheKey key, CacheEntry entry, BooleanSupplier isServed) {
        RecordChain chain = loadWrittenChain(key.id(), _ -> true);
        if (chain == null || !Arrays.equals(chain.key().name(), key.name())) {
            boolean isSmall = entry.body().length <= ADMITTED_BYTES_PER_READ * sketch.getReadCount(key.id());
            return (isSmall || isAdmitted(key)) && appendEntry(key, compressBlock(entry), Priority.REMOTE, isServed);
        }
        byte[] difference = entry.body().length >= MIN_DIFFERENCE_BLOCK_BYTES
                        && chain.differenceCount() < RecordChain.MAX_DIFFERENCE_COUNT
                ? BlockDifference.computeDifference(chain.entry().body(), entry.body())
                : null;
        if (difference == null || difference.length > chain.baseBytes() / 2) {
            return appendEntry(key, compressBlock(entry), Priority.UPDATE, isServed);
        }
        var record = new PageRecord(
                new CacheKey(key.id(), new byte[0]), chain.location(), new CacheEntry(entry.sourceHash(), difference));
        return appendRecord(record, Priority.UPDATE, isServed);
    }

    /** Keeps {@code entry} on the heap until it is written whole or displaced. Does not block. */
    public void bufferEntry(CacheKey key, CacheEntry entry) {
        buffer.put(Bytes.wrap(key.name()), entry);
    }

    /** Returns the version through which no removed value is in the file; {@link Long#MAX_VALUE} if it is empty. */
    public long getPurgedVersion() {
        return file.getSummary().purgedVersion();
    }

    public long getFileBytes() {
        return file.getSummary().byteCount();
    }

    public long getWrittenBytes() {
        return file.getWrittenBytes();
    }

    public long getBufferBytes() {
        return buffer.policy().eviction().orElseThrow().weightedSize().orElseThrow() + deferredUpdates.getHeapBytes();
    }

    /** Returns the most heap that the index, the read counts and the buffers use. */
    public long getMaxHeapBytes() {
        return heapBytes;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private boolean isAdmitted(CacheKey key) {
        return !file.getSummary().full() || sketch.getReadCount(key.id()) >= MIN_ADMITTED_READ_COUNT;
    }

    private boolean isRetained(long location) {
        return location >= file.getSummary().retainedLocation();
    }

    private @Nullable CacheEntry findBufferedEntry(CacheKey key, Predicate<Hash> filter) {
        CacheEntry entry = buffer.getIfPresent(Bytes.wrap(key.name()));
        return entry != null && filter.test(entry.sourceHash()) ? entry : null;
    }

    private @Nullable RecordChain loadChain(CacheKey key, Predicate<Hash> filter) {
        RecordChain chain = loadChain(key.id(), filter);
        return chain != null && Arrays.equals(chain.key().name(), key.name()) ? chain : null;
    }

    private @Nullable RecordChain loadChain(long id, Predicate<Hash> filter) {
        RecordChain deferred = deferredUpdates.loadState(id, filter);
        return deferred != null ? deferred : loadWrittenChain(id, filter);
    }

    private @Nullable RecordChain loadWrittenChain(long id, Predicate<Hash> filter) {
        return chainReader.readChain(file.findRecord(file.findLocation(id), MAX_SEARCHED_RECORDS, filter, true));
    }

    private boolean appendEntry(CacheKey key, CacheEntry entry, Priority priority, BooleanSupplier isServed) {
        if (!appendRecord(new PageRecord(key, file.findLocation(key.id()), entry), priority, isServed)) {
            return false;
        }
        buffer.asMap()
                .computeIfPresent(
                        Bytes.wrap(key.name()),
                        (_, buffered) -> buffered.sourceHash().equals(entry.sourceHash()) ? null : buffered);
        return true;
    }

    private boolean appendRecord(PageRecord record, Priority priority, BooleanSupplier isServed) {
        return file.appendRecord(
                record, () -> isServed.getAsBoolean() && writeBudget.tryAcquire(record.getLength(), priority));
    }

    private static CacheEntry compressBlock(CacheEntry entry) {
        return new CacheEntry(entry.sourceHash(), CompressedBlock.compressIfUncompressed(entry.body()));
    }
}
