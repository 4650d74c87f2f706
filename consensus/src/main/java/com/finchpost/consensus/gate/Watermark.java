package com.finchpost.consensus.gate;

import com.finchpost.consensus.LogPosition;

/** Upper bounds on the terms in which a node has taken part and on the entries that it has acknowledged. */
public record Watermark(long term, LogPosition position) {
    public static final Watermark INITIAL = new Watermark(0, LogPosition.INITIAL);

    public Watermark {
        // A checkpoint carries entries without the term file.
        term = Math.max(term, position.term());
    }

    Watermark merge(Watermark other) {
        return new Watermark(Math.max(term, other.term), position.isBefore(other.position) ? other.position : position);
    }
}
