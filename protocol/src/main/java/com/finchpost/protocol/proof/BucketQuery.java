package com.finchpost.protocol.proof;

/** The ranges of a query that fall in one bucket, in query order. */
public record BucketQuery(int bucketIndex, Query query) {}
