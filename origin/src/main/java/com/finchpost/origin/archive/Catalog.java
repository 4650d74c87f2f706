package com.finchpost.origin.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What an archive holds. A file's number is reserved here before the file exists, so an unlisted file with a lower number
 * than {@code nextFileNumber} is garbage, and any other shows that the catalog is outdated.
 *
 * @param timelines oldest first
 * @param trustRoots the origin's latest chain. It is apart from the log, so that no gap hides a key epoch that clients have
 */
record Catalog(UUID archiveId, long nextFileNumber, List<Timeline> timelines, List<String> trustRoots) {
    Catalog withTrustRoots(List<String> newTrustRoots) {
        return new Catalog(archiveId, nextFileNumber, timelines, List.copyOf(newTrustRoots));
    }

    Catalog withTimelines(List<Timeline> newTimelines) {
        return new Catalog(archiveId, nextFileNumber, List.copyOf(newTimelines), trustRoots);
    }

    Catalog withLastTimeline(Timeline timeline) {
        List<Timeline> updated = new ArrayList<>(timelines);
        updated.set(updated.size() - 1, timeline);
        return withTimelines(updated);
    }

    /** Reserves {@code nextFileNumber}. */
    Catalog withReservedFile() {
        return new Catalog(archiveId, nextFileNumber + 1, timelines, trustRoots);
    }

    Set<String> listFileNames() {
        return timelines.stream()
                .flatMap(timeline -> Stream.concat(
                        timeline.bases().stream().map(Base::getFileName),
                        timeline.segments().stream().map(Segment::getFileName)))
                .collect(Collectors.toSet());
    }
}
