package com.finchpost.mirror.forward;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.protocol.directory.DirectoryEntry;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The nodes that must not see the query of a private lookup, because their operator has the client's address. Thread-safe. */
public final class HolderExclusions {
    private final PeerTable peers;

    public HolderExclusions(PeerTable peers) {
        this.peers = peers;
    }

    /** Returns the URLs of the nodes of {@code relayOperator}, or none if it is null. A shield's operator also runs the origin. */
    Set<String> findExcludedUrls(@Nullable String relayOperator) {
        if (relayOperator == null) {
            return Set.of();
        }
        Set<String> urls = new HashSet<>();
        for (DirectoryEntry mirror : peers.getMirrors()) {
            if (relayOperator.equals(mirror.operator())) {
                urls.add(mirror.url());
                if (mirror.isShield()) {
                    peers.getShields().forEach(shield -> urls.add(shield.url()));
                    peers.getOrigins().forEach(origin -> urls.add(origin.url()));
                }
            }
        }
        return urls;
    }
}
