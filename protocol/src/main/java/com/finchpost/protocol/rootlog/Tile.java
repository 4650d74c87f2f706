package com.finchpost.protocol.rootlog;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A tile of c2sp.org/tlog-tiles: up to 256 hashes of subtrees with 256^{@code level} entries, or up to 256 entries. */
public record Tile(int level, long index) {
    public static final int HEIGHT = 8;
    public static final int WIDTH = 1 << HEIGHT;

    /** The level of an entry bundle. */
    public static final int ENTRIES = -1;

    /** The highest level of a checkpoint of the largest size. */
    public static final int MAX_LEVEL = 6;

    private static final Pattern PATH =
            Pattern.compile("tile/(entries|[0-6])/((?:x[0-9]{3}/){0,3}[0-9]{3})(?:\\.p/([1-9][0-9]{0,2}))?");

    /** The first {@code width} hashes or entries of a tile, which one immutable resource holds. */
    public record Prefix(Tile tile, int width) {
        /** Returns empty unless {@code path} is the canonical path of a tile, relative to its log. */
        public static Optional<Prefix> parsePath(String path) {
            Matcher matcher = PATH.matcher(path);
            if (!matcher.matches()) {
                return Optional.empty();
            }
            var tile = new Tile(
                    matcher.group(1).equals("entries") ? ENTRIES : Integer.parseInt(matcher.group(1)),
                    Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(matcher.group(2))));
            return Optional.of(new Prefix(tile, matcher.group(3) == null ? WIDTH : Integer.parseInt(matcher.group(3))))
                    .filter(prefix -> prefix.formatPath().equals(path));
        }

        public String formatPath() {
            return tile.formatPath() + (width < WIDTH ? ".p/" + width : "");
        }
    }

    /** Returns the tile of {@code level} that covers the entry at {@code entryIndex}. */
    public static Tile ofEntry(int level, long entryIndex) {
        return new Tile(level, countItems(level, entryIndex) >> HEIGHT);
    }

    /** Returns how many hashes or entries this tile has in a log of {@code size} entries. */
    public int computeWidth(long size) {
        return Math.clamp(countItems(level, size) - index * WIDTH, 0, WIDTH);
    }

    public String formatPath() {
        StringBuilder groups = new StringBuilder(formatGroup(index));
        for (long rest = index / 1000; rest > 0; rest /= 1000) {
            groups.insert(0, "x" + formatGroup(rest) + "/");
        }
        return "tile/" + (level == ENTRIES ? "entries" : String.valueOf(level)) + "/" + groups;
    }

    private static String formatGroup(long number) {
        return Strings.padStart(Long.toString(number % 1000), 3, '0');
    }

    private static long countItems(int level, long size) {
        return size >> (HEIGHT * Math.max(0, level));
    }
}
