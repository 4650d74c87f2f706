package com.finchpost.client.rootlog;

import com.finchpost.protocol.rootlog.ForkProof;
import org.jspecify.annotations.Nullable;

/**
 * The result of a client's checks against the public log.
 *
 * @param pendingRootCount accepted roots for which it has no cosigned proof yet
 * @param fork evidence that an accepted root conflicts with the log. It stays until a key recovery
 */
public record RootLogStatus(int pendingRootCount, @Nullable ForkProof fork) {}
