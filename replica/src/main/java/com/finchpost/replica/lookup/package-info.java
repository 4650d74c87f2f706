/**
 * Answers lookups from cached, stored and forwarded sections. See docs/design/mirror.md.
 *
 * <p>{@code LookupHandler} pins one version and splits the query by bucket. {@code SectionLoader} supplies each
 * bucket's section from the cache, else from the store, else from a {@code SectionSource}; {@code SectionHandler} is
 * the other end of that request. Handlers run on an event loop and never block, so store reads go to the disk threads,
 * within a {@code LoadQuota}.
 *
 * <p>A stored section is cached as a {@code BucketOutline} and a {@code PartitionProof}, so that an edit invalidates
 * the compressed values of only its own company.
 *
 * <p>An outdated forwarded section is the {@code SectionBase} of a {@code SectionDifference}. The {@code Refresher}
 * requests such differences, one {@code SectionBatch} per shard, before their version is active.
 */
package com.finchpost.replica.lookup;
