package com.finchpost.protocol.trust;

import com.finchpost.protocol.version.SignedRoot;
import org.jspecify.annotations.Nullable;

/** What a client must persist. {@code floor} is the highest root that it has accepted, or null before the first. */
public record TrustState(TrustRoot trustRoot, @Nullable SignedRoot floor) {
    public long getFloorVersion() {
        return floor == null ? 0 : floor.getVersion();
    }
}
