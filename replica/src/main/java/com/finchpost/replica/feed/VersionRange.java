package com.finchpost.replica.feed;

/** Consecutive versions, both bounds included. A topic that has no payload yet has {@code first = last + 1}. */
public record VersionRange(long first, long last) {
    public boolean contains(long version) {
        return first <= version && version <= last;
    }
}
