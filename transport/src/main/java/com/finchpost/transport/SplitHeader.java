package com.finchpost.transport;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A byte range of a split response, written as {@code ID OFFSET LENGTH}. See "Bulk transfers" in docs/formats/nodes.md.
 *
 * <p>In the response to a bulk request, it is the range that the server has kept. In a request, it selects a part of that
 * range, and the response repeats it. A request for length 0 releases the kept range.
 */
public record SplitHeader(String id, int offset, int length) {
    public static final String NAME = "finchpost-split";

    /** The request header that allows a split. Its value is the length of the first part. */
    public static final String PART_BYTES_NAME = "finchpost-part-bytes";

    /** About one congestion window at a loss of 1%. */
    public static final int MIN_PART_BYTES = 16 * 1024;

    /** A smaller body is never split, because the parts' round trip would cost more than it saves. */
    public static final int MIN_SPLIT_BYTES = 64 * 1024;

    private static final Pattern SYNTAX = Pattern.compile("([0-9a-f-]{1,64}) ([0-9]{1,9}) ([0-9]{1,9})");

    /** Returns null if {@code value} is malformed. */
    public static @Nullable SplitHeader parseValue(String value) {
        Matcher matcher = SYNTAX.matcher(value);
        return matcher.matches()
                ? new SplitHeader(
                        matcher.group(1), Integer.parseInt(matcher.group(2)), Integer.parseInt(matcher.group(3)))
                : null;
    }

    public String formatValue() {
        return id + " " + offset + " " + length;
    }

    public int getEndOffset() {
        return offset + length;
    }
}
