package com.finchpost.consensus.storage;

import com.finchpost.consensus.ReplicatedLog;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;

/**
 * A Ratis log segment, as its file name describes it.
 *
 * @param lastIndex null for the open segment
 */
public record SegmentFile(
        Path path, long firstIndex, @Nullable Long lastIndex) {
    /** An entry with its framing. */
    public static final SizeInBytes MAX_RECORD_SIZE = SizeInBytes.valueOf(ReplicatedLog.MAX_ENTRY_BYTES + 1024L);

    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

    /** Returns the segments in index order. */
    static List<SegmentFile> listSegments(Path directory) throws IOException {
        List<SegmentFile> segments = new ArrayList<>();
        for (Path path : MoreFiles.listFiles(directory)) {
            Matcher name = NAME.matcher(path.getFileName().toString());
            if (name.matches()) {
                segments.add(new SegmentFile(
                        path,
                        Long.parseLong(name.group(1)),
                        name.group(2) == null ? null : Long.valueOf(name.group(2))));
            }
        }
        segments.sort(Comparator.comparingLong(SegmentFile::firstIndex));
        return segments;
    }
}
