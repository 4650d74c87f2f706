package com.finchpost.client.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.directory.DirectoryEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectoryCacheTest {
    @Test
    void refreshDoesNotTurnAConfiguredOriginNodeIntoAMirror() {
        var entry = new DirectoryEntry(
                "origin", "far", "https://origin.example", 1, DirectoryEntry.Status.ONLINE, "", "", 1, List.of(0));
        var cache =
                new DirectoryCache(new NodeDirectory(List.of(entry.toAddress()), List.of()), null, DeviceClock.SYSTEM);
        DirectoryCache.Refresh refresh = cache.claimDueRefresh(null).orElseThrow();

        cache.applyRefresh(refresh, refresh.range().high(), List.of(), List.of(entry));

        assertThat(cache.getDirectory().getOrigins()).containsExactly(entry.toAddress());
        assertThat(cache.getDirectory().getMirrors()).isEmpty();
    }
}
