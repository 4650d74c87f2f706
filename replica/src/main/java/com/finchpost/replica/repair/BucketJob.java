package com.finchpost.replica.repair;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.trie.TrieNode;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a set of buckets: many adjacent small ones in one step, and a large one in parallel key intervals. Steps
 * start at random buckets, so that mirrors that fill at the same time have different buckets to offer each other.
 */
public final class BucketJob implements RepairJob {
    /** Bounds the fingerprints that are sent in vain, when a response fills up early, to about 5% of its size. */
    private static final int TARGET_LOCAL_RECORDS = 3072;

    /** The subtree sizes that are compared before single records are. See journal/repair.md. */
    private static final List<Integer> MATCH_LEAF_COUNTS = List.of(128, 8);

    /** A comparison of fewer subtrees costs more bytes than it saves. */
    private static final int MIN_COMPARED_SUBTREES = 3;

    /** A source that lacks some buckets still counts as useful if it supplies this much of the others. */
    private static final int MIN_PARTIAL_RESPONSE_BYTES = RangeProof.TARGET_RESPONSE_BYTES / 4;

    /** A partly copied bucket with this many records has steps of its own, which leave the next buckets to others. */
    private static final int LARGE_BUCKET_RECORDS = 512;

    /** Few remaining buckets are divided among the parallel steps, down to about one full response of them. */
    private static final int MIN_RANGES_PER_STEP = 16;

    /** A decoded response takes about 3 MiB. The other steps wait for the network, or hold only the compressed bytes. */
    private static final int MAX_DECODED_RESPONSES = 4;

    private final Semaphore decodePermits;
    private final TreeId tree;
    private final int fromBucket;
    private final int toBucket;
    private final Supplier<@Nullable RepairTarget> targets;
    private final Map<Integer, List<KeyInterval>> remainingIntervals;

    /** The buckets with an unrepaired interval that no step has claimed. */
    @GuardedBy("this")
    private final BitSet pending = new BitSet();

    @GuardedBy("this")
    private final SetMultimap<Integer, KeyInterval> claimedIntervals = HashMultimap.create();

    /** The buckets for which this job has asked for split keys. */
    @GuardedBy("this")
    private final Set<Integer> splitBuckets = new HashSet<>();

    @GuardedBy("this")
    private int remainingCount;

    /**
     * Creates a job.
     *
     * @param targets pins a version for one step, or returns null if there is none at the moment
     * @param remainingIntervals a thread-safe map with the unrepaired intervals of each partly repaired bucket; a
     *     later job that receives the same map resumes there
     */
    public BucketJob(
            TreeId tree,
            int[] bucketIndexes,
            Supplier<@Nullable RepairTarget> targets,
            Map<Integer, List<KeyInterval>> remainingIntervals) {
        this(tree, bucketIndexes, targets, remainingIntervals, createDecodePermits());
    }

    /** Creates a job that runs beside others, with which it shares the {@link #createDecodePermits permits}. */
    public BucketJob(
            TreeId tree,
            int[] bucketIndexes,
            Supplier<@Nullable RepairTarget> targets,
            Map<Integer, List<KeyInterval>> remainingIntervals,
            Semaphore decodePermits) {
        this.decodePermits = decodePermits;
        this.tree = tree;
        this.targets = targets;
        this.remainingIntervals = remainingIntervals;
        for (int bucketIndex : bucketIndexes) {
            pending.set(bucketIndex);
        }
        remainingCount = bucketIndexes.length;
        fromBucket = Math.max(0, pending.nextSetBit(0));
        toBucket = pending.length();
    }

    public static Semaphore createDecodePermits() {
        return new Semaphore(MAX_DECODED_RESPONSES, true);
    }

    public synchronized int getRemainingCount() {
        return remainingCount;
    }

    @Override
    public synchronized boolean isComplete() {
        return remainingCount == 0;
    }

    @Override
    public synchronized boolean hasPendingStep() {
        return !pending.isEmpty();
    }

    @Override
    public Step takeStep(RepairSource source) {
        if (!source.partial()) {
            return claimBuckets(new BitSet());
        }
        return client -> claimBuckets(MissingBuckets.fetchIndexes(client, fromBucket, toBucket))
                .run(client);
    }

    /** Returns a step for pending buckets that are not {@code missingAtSource}. */
    private synchronized Step claimBuckets(BitSet missingAtSource) {
        BitSet candidates = (BitSet) pending.clone();
        candidates.andNot(missingAtSource);
        if (candidates.isEmpty()) {
            // If the source lacks nothing, another step has claimed the last buckets, and BUSY carries no penalty.
            PeerOutcome outcome = missingAtSource.isEmpty() ? PeerOutcome.BUSY : PeerOutcome.UNAVAILABLE;
            return createFailingStep(outcome, "source has no pending bucket");
        }
        // In this order, the snapshot contains every delta up to the pinned version.
        RepairTarget target = targets.get();
        if (target == null) {
            return createFailingStep(PeerOutcome.BUSY, "no version can be pinned");
        }
        try (StoreSnapshot snapshot = target.openSnapshot()) {
            List<LocalRange> ranges = new ArrayList<>();
            int maxRangeCount = Math.clamp(
                    remainingCount / RepairRunner.MAX_PARALLEL_STEPS, MIN_RANGES_PER_STEP, RangeRequest.MAX_RANGES);
            int recordCount = 0;
            int bucketIndex = selectFirstBucket(candidates, maxRangeCount);
            while (bucketIndex >= 0 && ranges.size() < maxRangeCount && recordCount < TARGET_LOCAL_RECORDS) {
                TrieNode root = snapshot == null ? null : snapshot.getTrie(tree, bucketIndex);
                Hash targetHash = target.getBucketHash(tree, bucketIndex);
                boolean large = remainingIntervals.containsKey(bucketIndex)
                        && root != null
                        && root.leafCount() >= LARGE_BUCKET_RECORDS;
                if (large && !ranges.isEmpty()) {
                    break;
                }
                if (large
                        && tree == TreeId.DATA
                        && getIntervals(bucketIndex).size() == 1
                        && splitBuckets.add(bucketIndex)) {
                    return createSplitStep(new LocalRange(bucketIndex, targetHash, null, claimInterval(bucketIndex)));
                }
                ranges.add(new LocalRange(bucketIndex, targetHash, root, claimInterval(bucketIndex)));
                recordCount += ranges.getLast().countUnmatchedRecords();
                bucketIndex = large ? -1 : candidates.nextSetBit(bucketIndex + 1);
            }
            StoreSnapshot retained = snapshot == null ? null : snapshot.retain();
            return client -> {
                Map<Integer, RangeProofReader.Patch> patches = new HashMap<>();
                try (retained) {
                    repairRanges(client, target, ranges, patches);
                } finally {
                    ranges.forEach(
                            range -> returnInterval(range, findRemainder(range, patches.get(range.getBucketIndex()))));
                }
            };
        }
    }

    private Step createSplitStep(LocalRange range) {
        return client -> {
            List<KeyInterval> parts = List.of(range.getRemainder());
            try {
                parts = SplitKeys.fetchParts(client, range);
            } finally {
                returnInterval(range, parts);
            }
        };
    }

    private static Step createFailingStep(PeerOutcome outcome, String message) {
        return _ -> {
            throw new RepairException(outcome, message);
        };
    }

    /** Prefers a partly copied bucket, which peers get only when it is complete. */
    private int selectFirstBucket(BitSet candidates, int maxRangeCount) {
        for (int bucketIndex : remainingIntervals.keySet()) {
            if (candidates.get(bucketIndex)) {
                return bucketIndex;
            }
        }
        int skippedStepCount =
                ThreadLocalRandom.current().nextInt(Math.ceilDiv(candidates.cardinality(), maxRangeCount));
        return candidates.stream()
                .skip((long) skippedStepCount * maxRangeCount)
                .findFirst()
                .orElseThrow();
    }

    private List<KeyInterval> getIntervals(int bucketIndex) {
        return remainingIntervals.getOrDefault(bucketIndex, List.of(KeyInterval.WHOLE_BUCKET));
    }

    private synchronized KeyInterval claimInterval(int bucketIndex) {
        List<KeyInterval> unclaimed = new ArrayList<>(getIntervals(bucketIndex));
        unclaimed.removeAll(claimedIntervals.get(bucketIndex));
        claimedIntervals.put(bucketIndex, unclaimed.getFirst());
        pending.set(bucketIndex, unclaimed.size() > 1);
        return unclaimed.getFirst();
    }

    /** Replaces the interval that {@code range} has claimed by the {@code unrepaired} parts of it. */
    private synchronized void returnInterval(LocalRange range, List<KeyInterval> unrepaired) {
        int bucketIndex = range.getBucketIndex();
        claimedIntervals.remove(bucketIndex, range.getRemainder());
        List<KeyInterval> intervals = new ArrayList<>(getIntervals(bucketIndex));
        intervals.remove(range.getRemainder());
        intervals.addAll(unrepaired);
        if (intervals.isEmpty() || intervals.contains(KeyInterval.WHOLE_BUCKET)) {
            remainingIntervals.remove(bucketIndex);
        } else {
            remainingIntervals.put(bucketIndex, intervals);
        }
        remainingCount -= intervals.isEmpty() ? 1 : 0;
        pending.set(
                bucketIndex,
                intervals.size() > claimedIntervals.get(bucketIndex).size());
    }

    private static List<KeyInterval> findRemainder(LocalRange range, RangeProofReader.@Nullable Patch storedPatch) {
        KeyInterval claimed = range.getRemainder();
        if (storedPatch == null) {
            return List.of(claimed);
        }
        return Objects.equals(storedPatch.cursor(), claimed.through())
                ? List.of()
                : List.of(new KeyInterval(storedPatch.cursor(), claimed.through()));
    }

    /** Adds the patches that it has stored to {@code storedPatches}, by bucket. */
    private void repairRanges(
            RepairClient client,
            RepairTarget target,
            List<LocalRange> ranges,
            Map<Integer, RangeProofReader.Patch> storedPatches)
            throws RepairException, VerificationException, InterruptedException {
        if (tree == TreeId.DATA) {
            for (int leafCount : MATCH_LEAF_COUNTS) {
                compareSubtrees(client, ranges, leafCount);
            }
        }
        ranges.forEach(range -> range.splitUnmatched(1));
        byte[] block = client.sendRequest(
                tree == TreeId.DATA ? RepairMethod.RECORDS : RepairMethod.DIRECTORY,
                RangeRequest.writeAll(client, ranges),
                RangeProof.MAX_RESPONSE_BYTES);
        decodePermits.acquire();
        try {
            storeResponse(block, target, ranges, storedPatches);
        } finally {
            decodePermits.release();
        }
    }

    private void storeResponse(
            byte[] block,
            RepairTarget target,
            List<LocalRange> ranges,
            Map<Integer, RangeProofReader.Patch> storedPatches)
            throws RepairException, VerificationException {
        ByteReader response = new ByteReader(CompressedBlock.decode(block, RangeProof.MAX_RESPONSE_BYTES));

        Map<Integer, RangeProofReader.Patch> patches = new LinkedHashMap<>();
        int answeredCount = 0;
        do {
            LocalRange range = ranges.get(answeredCount++);
            RangeProofReader.Patch patch = RangeProofReader.readPatch(response, range);
            if (patch != null) {
                patches.put(range.getBucketIndex(), patch);
            }
            boolean truncated = patch != null
                    && !Objects.equals(patch.cursor(), range.getInterval().through());
            if (truncated && response.getPosition() < RangeProof.TARGET_RESPONSE_BYTES) {
                // Otherwise a source could slow repair down to one valid record per round trip.
                throw VerificationException.badProof("range proof is truncated although the response is not full");
            }
        } while (answeredCount < ranges.size() && response.getPosition() < RangeProof.TARGET_RESPONSE_BYTES);
        response.expectEnd();

        if (target.applyPatch(
                tree,
                patches.values().stream()
                        .flatMap(patch -> patch.mutations().stream())
                        .toList())) {
            storedPatches.putAll(patches);
        }
        if (patches.size() < answeredCount && response.getPosition() < MIN_PARTIAL_RESPONSE_BYTES) {
            throw new RepairException(
                    PeerOutcome.UNAVAILABLE, "source has " + patches.size() + " of " + answeredCount + " buckets");
        }
    }

    private void compareSubtrees(RepairClient client, List<LocalRange> ranges, int leafCount)
            throws RepairException, InterruptedException {
        List<LocalRange> compared = ranges.stream()
                .filter(range -> range.countUnmatchedRecords() > MIN_COMPARED_SUBTREES * leafCount)
                .toList();
        if (compared.isEmpty()) {
            return;
        }
        compared.forEach(range -> range.splitUnmatched(leafCount));
        ByteWriter request = RangeRequest.writeAll(client, compared);
        BitSet matches =
                BitSet.valueOf(client.sendRequest(RepairMethod.MATCHES, request, request.size() / Fingerprinter.BYTES));
        int firstBit = 0;
        for (LocalRange range : compared) {
            int endBit = firstBit + range.getSubtrees().size();
            range.setMatched(matches.get(firstBit, endBit));
            firstBit = endBit;
        }
    }
}
