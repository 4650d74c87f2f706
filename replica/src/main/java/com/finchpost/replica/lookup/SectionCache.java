package com.finchpost.replica.lookup;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.Replica;
import com.finchpost.replica.cache.CacheEntry;
import com.finchpost.replica.cache.CacheKey;
import com.finchpost.replica.cache.EntryCache;
import com.finchpost.store.RebuiltPartition;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieProver;
import com.finchpost.store.trie.TrieSearch;
import com.finchpost.transport.MemoryAccount;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Caches sections, each a list of buffers. Thread-safe.
 *
 * <p>A stored section of one partition is cached as a {@link BucketOutline} and a {@link PartitionProof}. So an edit
 * invalidates the compressed values of its own company only, and one outline answers every absence in its bucket. A
 * bucket of too many partitions has one outline per slice instead, so its size affects neither a hit nor a rebuild. Other
 * sections, forwarded ones included, are cached whole. Every entry is validated by the hash of its subtree, which also
 * keeps the two trees apart.
 */
final class SectionCache {
    private static final List<byte[]> EMPTY_SECTION =
            List.of(CompressedBlock.encode(new ProofCodec(List.of()).encode(new ProofNode.EmptyBucket())));

    private static final int WHOLE_SECTION = 0;
    private static final int PARTITION_PROOF = 1;
    private static final int OUTLINE = 2;
    private static final int SLICE_OUTLINE = 3;

    /** The score, a page of reviews and their counts. A section of more ranges is not refreshed ahead. */
    private static final int MAX_LISTED_RANGE_COUNT = 3;

    /** The copies of a value that are reachable at once while its section is encoded and compressed. */
    private static final long VALUE_COPY_COUNT = 5;

    private final EntryCache entries;
    private final Replica replica;
    private final BooleanSupplier forwardsMostLookups;
    private final boolean isRefreshed;
    private final LongAdder repeatedReadCount = new LongAdder();

    /**
     * While {@code forwardsMostLookups} holds, partition proofs stay on the heap. One in the file would save a store read,
     * and displace a forwarded section that saves a round trip; see journal/mirror-at-peak.md.
     */
    SectionCache(EntryCache entries, Replica replica, BooleanSupplier forwardsMostLookups) {
        this(entries, replica, forwardsMostLookups, true);
    }

    private SectionCache(
            EntryCache entries, Replica replica, BooleanSupplier forwardsMostLookups, boolean isRefreshed) {
        this.isRefreshed = isRefreshed;
        this.forwardsMostLookups = forwardsMostLookups;
        this.entries = entries;
        this.replica = replica;
    }

    /**
     * Returns the view for private lookups. Its whole sections have no listed keys, so the {@link Refresher} cannot name
     * them to a holder, which may be the relay.
     */
    SectionCache createPrivateView() {
        return new SectionCache(entries, replica, forwardsMostLookups, false);
    }

    EntryCache getEntries() {
        return entries;
    }

    /** Counts a read, and returns the section if all of it is in memory. Does not block. */
    @Nullable
    List<byte[]> findSection(TreeId tree, BucketQuery bucket, Hash bucketHash) {
        if (bucketHash.equals(TreeHashes.EMPTY_BUCKET)) {
            return EMPTY_SECTION;
        }
        entries.recordRequest();
        BucketOutline outline = usesOutline(tree, bucket) ? findOutline(bucket, bucketHash) : BucketOutline.OVERSIZED;
        return outline.isOversized()
                ? findWholeSection(computeSectionKey(tree, bucket.query()), bucketHash)
                : assembleSection(outline, bucket.query());
    }

    /** Returns how often whole sections that have an entry, current or outdated, were read since the last call. */
    long takeRepeatedReadCount() {
        return repeatedReadCount.sumThenReset();
    }

    /** Returns false if {@code bucket} has no whole section, current or outdated. Does not block. */
    boolean mayContainSection(BucketQuery bucket) {
        return entries.mayContain(computeSectionKey(TreeId.DATA, bucket.query()));
    }

    /** Returns a whole section that {@link #findSection} cannot supply. Blocks. */
    @Nullable
    List<byte[]> loadSection(TreeId tree, BucketQuery bucket, Hash bucketHash) {
        CacheEntry entry = entries.loadEntry(
                computeSectionKey(tree, bucket.query()), bucketHash, createServedCheck(tree, bucket, bucketHash));
        return entry == null ? null : List.of(entry.body());
    }

    /** Returns the newest whole section of {@code bucket} whose hash {@code filter} accepts. Not for serving. Blocks. */
    byte @Nullable [] loadBaseSection(BucketQuery bucket, Predicate<Hash> filter) {
        CacheEntry entry = entries.loadBase(computeSectionKey(TreeId.DATA, bucket.query()), filter);
        return entry == null ? null : entry.body();
    }

    /** Makes a forwarded section that is verified against {@code bucketHash} readable at once. Does not block. */
    void bufferSection(BucketQuery bucket, Hash bucketHash, byte[] section) {
        entries.bufferEntry(computeSectionKey(TreeId.DATA, bucket.query()), new CacheEntry(bucketHash, section));
    }

    /** Returns whether the file took a forwarded section that is verified against {@code bucketHash}. Blocks. */
    boolean putSection(BucketQuery bucket, Hash bucketHash, byte[] section) {
        return entries.putBlock(
                computeSectionKey(TreeId.DATA, bucket.query()),
                new CacheEntry(bucketHash, section),
                createServedCheck(TreeId.DATA, bucket, bucketHash));
    }

    /** Returns the section of a non-empty bucket, and reads from {@code snapshot} what the cache lacks. Blocks. */
    List<byte[]> readSection(StoreSnapshot snapshot, TreeId tree, BucketQuery bucket, MemoryAccount memory) {
        Query query = bucket.query();
        Hash bucketHash = snapshot.getBucketHash(tree, bucket.bucketIndex());
        BooleanSupplier isServed = createServedCheck(tree, bucket, bucketHash);
        Supplier<TrieNode> trie = Suppliers.memoize(() -> requireNonNull(snapshot.getTrie(tree, bucket.bucketIndex())));
        BucketOutline outline =
                usesOutline(tree, bucket) ? readOutline(bucket, bucketHash, trie, isServed) : BucketOutline.OVERSIZED;
        if (outline.isOversized()) {
            List<byte[]> cached = loadSection(tree, bucket, bucketHash);
            if (cached != null) {
                return cached;
            }
            ProofNode proof = TrieProver.proveRanges(
                    trie.get(), query.ranges(), leaves -> readValues(snapshot, tree, leaves, memory));
            byte[] section = BucketSection.encode(proof, query);
            entries.putEntry(computeSectionKey(tree, query), new CacheEntry(bucketHash, section), isServed);
            return List.of(section);
        }
        List<byte[]> section = assembleSection(outline, query);
        if (section != null) {
            return section;
        }
        int index = outline.findPartition(getPartitionHash(query));
        CacheKey key = computeKey(PARTITION_PROOF, query.encode());
        CacheEntry entry = entries.loadEntry(key, outline.getSubtreeHash(index), isServed);
        if (entry == null) {
            entry = readPartitionProof(snapshot, trie, outline, query, entries.loadBase(key, _ -> true), memory)
                    .toEntry(outline.getSubtreeHash(index));
            if (forwardsMostLookups.getAsBoolean()) {
                entries.bufferEntry(key, entry);
            } else {
                entries.putEntry(key, entry, isServed);
            }
        }
        return outline.encodeSection(index, PartitionProof.fromEntry(entry));
    }

    private static PartitionProof readPartitionProof(
            StoreSnapshot snapshot,
            Supplier<TrieNode> trie,
            BucketOutline outline,
            Query query,
            @Nullable CacheEntry outdatedEntry,
            MemoryAccount memory) {
        PartitionProof outdated = outdatedEntry == null ? null : PartitionProof.fromEntry(outdatedEntry);
        if (outdated != null) {
            memory.charge(VALUE_COPY_COUNT * outdated.fragment().contentLength());
        }
        Hash partitionHash = getPartitionHash(query);
        RebuiltPartition rebuilt =
                outdated == null ? outline.rebuildPartition(outline.findPartition(partitionHash), snapshot) : null;
        return PartitionProver.provePartition(
                rebuilt != null ? rebuilt::getValues : leaves -> readValues(snapshot, TreeId.DATA, leaves, memory),
                rebuilt != null
                        ? rebuilt.subtree()
                        : requireNonNull(TrieSearch.findPartition(trie.get(), partitionHash)),
                query,
                outdated);
    }

    private static List<Bytes> readValues(
            StoreSnapshot snapshot, TreeId tree, List<TrieLeaf> leaves, MemoryAccount memory) {
        memory.charge(VALUE_COPY_COUNT
                * leaves.stream().mapToLong(TrieLeaf::valueLength).sum());
        return snapshot.readAdjacentValues(tree, leaves);
    }

    private @Nullable List<byte[]> assembleSection(BucketOutline outline, Query query) {
        int index = outline.findPartition(getPartitionHash(query));
        if (index < 0) {
            return outline.encodeAbsence(-index - 1);
        }
        List<byte[]> lastRecord = outline.encodeLastRecord(index, query);
        if (lastRecord != null) {
            return lastRecord;
        }
        CacheEntry entry =
                entries.findEntry(computeKey(PARTITION_PROOF, query.encode()), outline.getSubtreeHash(index));
        return entry == null ? null : outline.encodeSection(index, PartitionProof.fromEntry(entry));
    }

    private @Nullable List<byte[]> findWholeSection(CacheKey key, Hash bucketHash) {
        entries.recordRead(key);
        CacheEntry entry = entries.findEntry(key, bucketHash);
        if (entry != null || entries.mayContain(key)) {
            repeatedReadCount.increment();
        }
        return entry == null ? null : List.of(entry.body());
    }

    private BucketOutline findOutline(BucketQuery bucket, Hash bucketHash) {
        CacheKey key = computeOutlineKey(bucket);
        BucketOutline outline = toOutline(entries.findEntry(key, bucketHash));
        return outline.isOversized() && entries.mayContain(key)
                ? toOutline(entries.findEntry(computeSliceKey(bucket), bucketHash))
                : outline;
    }

    private BucketOutline readOutline(
            BucketQuery bucket, Hash bucketHash, Supplier<TrieNode> trie, BooleanSupplier isServed) {
        BucketOutline outline = loadOrBuildOutline(
                computeOutlineKey(bucket),
                bucketHash,
                isServed,
                // A bucket counts as oversized until its entry expires, because finding that out reads most of its
                // pages.
                outdated -> outdated != null && toOutline(outdated).isOversized()
                        ? null
                        : OutlineBuilder.buildOutline(trie.get(), toOutline(outdated)));
        return outline.isOversized()
                ? loadOrBuildOutline(
                        computeSliceKey(bucket),
                        bucketHash,
                        isServed,
                        outdated -> OutlineBuilder.buildSliceOutline(
                                trie.get(), getPartitionHash(bucket.query()), toOutline(outdated)))
                : outline;
    }

    /** {@code builder} maps the key's outdated entry to the new outline, or to null to keep that entry. */
    private BucketOutline loadOrBuildOutline(
            CacheKey key,
            Hash bucketHash,
            BooleanSupplier isServed,
            Function<@Nullable CacheEntry, @Nullable BucketOutline> builder) {
        CacheEntry entry = entries.loadEntry(key, bucketHash, isServed);
        if (entry != null) {
            return toOutline(entry);
        }
        BucketOutline outline = builder.apply(entries.loadBase(key, _ -> true));
        if (outline == null) {
            return BucketOutline.OVERSIZED;
        }
        entries.putEntry(key, new CacheEntry(bucketHash, outline.encoded()), isServed);
        return outline;
    }

    private static BucketOutline toOutline(@Nullable CacheEntry entry) {
        return entry == null ? BucketOutline.OVERSIZED : new BucketOutline(entry.body());
    }

    private BooleanSupplier createServedCheck(TreeId tree, BucketQuery bucket, Hash bucketHash) {
        return () -> replica.findBucketHash(tree, bucket.bucketIndex(), bucketHash::equals) != null;
    }

    private static boolean usesOutline(TreeId tree, BucketQuery bucket) {
        for (KeyRange range : bucket.query().ranges()) {
            if (!range.partitionHash().equals(getPartitionHash(bucket.query()))) {
                return false;
            }
        }
        // No known name has the hash of a pruned subtree, but a query can.
        return tree == TreeId.DATA && !BucketOutline.isPrunedHash(getPartitionHash(bucket.query()));
    }

    private static Hash getPartitionHash(Query query) {
        return query.ranges().getFirst().partitionHash();
    }

    private CacheKey computeOutlineKey(BucketQuery bucket) {
        return computeKey(OUTLINE, Ints.toByteArray(bucket.bucketIndex()));
    }

    private CacheKey computeSliceKey(BucketQuery bucket) {
        return computeKey(
                SLICE_OUTLINE,
                Ints.toByteArray(getPartitionHash(bucket.query()).getBucketIndex(OutlineBuilder.SLICE_BITS)));
    }

    /** The key of a section that the {@link Refresher} may revalidate is listed, and its name is the sub-query. */
    private CacheKey computeSectionKey(TreeId tree, Query query) {
        byte[] encoded = query.encode();
        return isRefreshed
                        && tree == TreeId.DATA
                        && query.ranges().size() <= MAX_LISTED_RANGE_COUNT
                        && encoded.length <= SectionBatch.MAX_QUERY_BYTES
                ? entries.createListedKey(getPartitionHash(query), encoded)
                : computeKey(WHOLE_SECTION, encoded);
    }

    private CacheKey computeKey(int entryType, byte[] subject) {
        return entries.createKey(new ByteWriter(1 + subject.length)
                .writeU8(entryType)
                .writeBytes(subject)
                .digestBytes());
    }
}
