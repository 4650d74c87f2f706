package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One pass over the mirrors in the candidate order, drawn lazily: most searches need only one. Not thread-safe. */
final class CandidateSequence {
    /** The candidates drawn from the own region before others are. */
    private static final int OWN_REGION_COUNT = 6;

    /** The period of own-region draws afterwards. */
    private static final int OWN_REGION_PERIOD = 8;

    private final NodeSelector selector;
    private final int maxMirrorCount;
    private final Set<String> takenUrls = new HashSet<>();
    private final Set<String> takenRegions = new HashSet<>();
    private int lastNearbyNumber = OWN_REGION_COUNT;
    private int nextRegionIndex;

    CandidateSequence(NodeSelector selector, int maxMirrorCount) {
        this.selector = selector;
        this.maxMirrorCount = maxMirrorCount;
    }

    /** Returns the next {@code count} mirrors, or fewer at the end of the pass. */
    List<NodeAddress> takeMirrors(int count) {
        List<NodeAddress> mirrors = new ArrayList<>();
        while (mirrors.size() < count && takenUrls.size() < maxMirrorCount) {
            NodeAddress mirror = selectMirror();
            if (mirror == null) {
                break;
            }
            markTaken(mirror);
            mirrors.add(mirror);
        }
        return mirrors;
    }

    /** Returns at most one mirror to try instead of {@code failed}. An early failure suggests that its region is near. */
    List<NodeAddress> takeReplacement(NodeAddress failed) {
        if (selector.getRegion() == null && takenUrls.size() < maxMirrorCount) {
            NodeAddress mirror = drawHealthy(failed.region());
            if (mirror != null) {
                markTaken(mirror);
                return List.of(mirror);
            }
        }
        return takeMirrors(1);
    }

    void markTaken(NodeAddress mirror) {
        takenUrls.add(mirror.url());
        takenRegions.add(mirror.region());
    }

    /** Makes {@code mirror} a candidate again, because its attempt was cancelled without an outcome. */
    void releaseMirror(NodeAddress mirror) {
        takenUrls.remove(mirror.url());
    }

    /** Leaves the own region after one more candidate. */
    void includeOtherRegions() {
        lastNearbyNumber = Math.min(lastNearbyNumber, takenUrls.size() + 1);
    }

    boolean hasRemainingPreferred() {
        return selector.listPreferred().stream().anyMatch(this::isRemaining);
    }

    boolean isExhausted() {
        return takenUrls.size() >= maxMirrorCount
                || selector.getDirectory().getMirrors().stream().noneMatch(this::isRemaining);
    }

    void restartPass() {
        takenUrls.clear();
    }

    private @Nullable NodeAddress selectMirror() {
        for (NodeAddress mirror : selector.listPreferred()) {
            if (isRemaining(mirror)) {
                return mirror;
            }
        }
        if (selector.getDirectory().getMirrors().isEmpty()) {
            return null;
        }
        NodeAddress mirror = drawByRegion();
        if (mirror == null) {
            mirror = drawHealthy(null);
        }
        return mirror != null ? mirror : selector.drawCandidate(null, this::isRemaining);
    }

    private @Nullable NodeAddress drawByRegion() {
        NodeDirectory directory = selector.getDirectory();
        String region = selector.getRegion();
        if (region == null) {
            List<String> regions = directory.getRegions();
            return drawHealthy(regions.get(nextRegionIndex++ % regions.size()));
        }
        int candidateNumber = takenUrls.size() + 1;
        boolean hasFailedOver = selector.listPreferred().stream()
                .limit(1)
                .anyMatch(first -> !first.region().equals(region));
        if (candidateNumber <= lastNearbyNumber
                ? !hasFailedOver
                : (candidateNumber - lastNearbyNumber) % OWN_REGION_PERIOD == 0) {
            return drawHealthy(region);
        }
        // Each region is asked once before any is asked again, because several may be lost.
        takenRegions.add(region);
        Set<String> excludedRegions = takenRegions.containsAll(directory.getRegions()) ? Set.of(region) : takenRegions;
        return selector.drawCandidate(
                null, mirror -> !excludedRegions.contains(mirror.region()) && isHealthyAndRemaining(mirror));
    }

    private @Nullable NodeAddress drawHealthy(@Nullable String region) {
        return selector.drawCandidate(region, this::isHealthyAndRemaining);
    }

    private boolean isHealthyAndRemaining(NodeAddress mirror) {
        return isRemaining(mirror) && selector.isHealthy(mirror);
    }

    private boolean isRemaining(NodeAddress mirror) {
        return !takenUrls.contains(mirror.url());
    }
}
