package com.finchpost.mirror.time;

import org.jspecify.annotations.Nullable;

/**
 * Whether a shield signs time proofs.
 *
 * @param remainingSeconds for how long it continues without a renewal
 * @param delegationExpiryMillis the last cluster time that its delegation covers, while it signs
 */
public record ShieldStatus(
        boolean signing, long remainingSeconds, @Nullable Long delegationExpiryMillis) {}
