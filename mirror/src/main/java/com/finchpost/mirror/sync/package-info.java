/**
 * Follows the version feed through the meshes, and relays it. See docs/design/sync.md.
 *
 * <p>{@code Mesh} and {@code OriginLinks} choose the upstreams, and {@code PayloadDownloader} fetches what they
 * announce. {@code VersionChain} verifies each payload before it enters the feed log, from which it is relayed at once
 * and applied by {@code VersionApplier}. {@code LagDetector}, {@code OverdueDetector} and {@code GapResolver} recover
 * when upstreams do not deliver.
 *
 * <p>Unsynchronised state is confined to the sync thread ({@code SyncExecutor}). The applier has its own thread, so a
 * slow disk never delays relaying.
 */
package com.finchpost.mirror.sync;
