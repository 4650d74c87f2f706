package com.finchpost.consensus;

/** Identifies a log entry. The order is Raft's "more up to date": by term, then by index. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    /** The position of the initial state, before every entry. */
    public static final LogPosition INITIAL = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean isBefore(LogPosition other) {
        return compareTo(other) < 0;
    }

    @Override
    public String toString() {
        return "(term " + term + ", index " + index + ")";
    }
}
