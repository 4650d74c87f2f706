/**
 * The wire formats and the serving side of the version feed. See docs/design/sync.md.
 *
 * <p>Each version has one {@code Payload} per topic: the global one, and one for each shard. A subscriber long-polls
 * for an {@code Announcement}, and downloads what it lacks from the node's {@code FeedLog}. Payloads are verified
 * against the signed manifest and relayed unchanged, so a false announcement costs only a failed download.
 *
 * <p>A {@code FeedPolicy} bounds a node's egress. A mirror limits its subscribers with a {@code SubscriberTable}, and
 * the origin feeds the mirrors that the {@code SlotSchedule} names.
 */
package com.finchpost.replica.feed;
