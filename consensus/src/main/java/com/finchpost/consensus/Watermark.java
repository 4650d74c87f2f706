package com.finchpost.consensus;

/** Upper bounds on the terms in which a node has taken part and on the entries that it has acknowledged. */
record Watermark(long term, LogPosition position) {
    static final Watermark INITIAL = new Watermark(0, LogPosition.INITIAL);

    Watermark {
        // A checkpoint carries entries without the term file.
        term = Math.max(term, position.term());
    }

    Watermark merge(Watermark other) {
        return new Watermark(Math.max(term, other.term), position.isBefore(other.position) ? other.position : position);
    }
}
