package com.finchpost.client.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryCacheTest {
    @Test
    void refreshDoesNotTurnAConfiguredOriginNodeIntoAMirror() {
        var entry = createEntry("origin");
        var cache = new DirectoryCache(
                new NodeDirectory(List.of(entry.toAddress()), List.of()), null, DeviceClock.SYSTEM, 0);
        DirectoryCache.Refresh refresh = cache.claimDueRefresh(null).orElseThrow();

        cache.applyRefresh(refresh, refresh.range().high(), List.of(), List.of(entry));

        assertThat(cache.getDirectory().getOrigins()).containsExactly(entry.toAddress());
        assertThat(cache.getDirectory().getMirrors()).isEmpty();
    }

    @Test
    void storedEntryDoesNotTurnAConfiguredOriginNodeIntoAMirror(@TempDir Path root) throws IOException {
        var entry = createEntry("origin");
        StateFile file = StateFile.open(root.resolve("state"));
        var earlier = new NodeDirectory(List.of(createEntry("other").toAddress()), List.of());
        var cache = new DirectoryCache(earlier, file, DeviceClock.SYSTEM, 0);
        DirectoryCache.Refresh refresh = cache.claimDueRefresh(null).orElseThrow();
        cache.applyRefresh(refresh, refresh.range().high(), List.of(), List.of(entry));
        assertThat(new DirectoryCache(earlier, file, DeviceClock.SYSTEM, 0)
                        .getDirectory()
                        .getMirrors())
                .containsExactly(entry.toAddress());

        var configured = new NodeDirectory(List.of(entry.toAddress()), List.of());

        assertThat(new DirectoryCache(configured, file, DeviceClock.SYSTEM, 0)
                        .getDirectory()
                        .getMirrors())
                .isEmpty();
    }

    @Test
    void recoveryDemotesTheEntriesOfEarlierKeysOnce(@TempDir Path root) throws IOException {
        NodeAddress origin = createEntry("origin").toAddress();
        var configured = new NodeDirectory(List.of(origin), List.of());
        StateFile file = StateFile.open(root.resolve("state"));
        var cache = new DirectoryCache(configured, file, DeviceClock.SYSTEM, 0);
        DirectoryCache.Refresh forged = cache.claimDueRefresh(null).orElseThrow();
        cache.applyRefresh(
                forged, forged.range().high(), List.of(createEntry("thief")), List.of(createEntry("forged")));

        var recovered = new DirectoryCache(configured, file, DeviceClock.SYSTEM, 2);
        recovered.applyRefresh(forged, forged.range().high(), List.of(createEntry("late")), List.of());

        assertThat(recovered.getDirectory().getOrigins()).containsExactly(origin);
        assertThat(recovered.getDirectory().getInactiveUrls())
                .containsExactlyInAnyOrder("https://thief.example", "https://forged.example");

        DirectoryCache.Refresh honest = recovered.claimDueRefresh("far").orElseThrow();
        recovered.applyRefresh(honest, honest.range().high(), List.of(), List.of(createEntry("honest")));

        NodeDirectory reloaded = new DirectoryCache(configured, file, DeviceClock.SYSTEM, 2).getDirectory();
        assertThat(reloaded.getMirrors()).containsExactly(createEntry("honest").toAddress());
        assertThat(reloaded.getInactiveUrls()).isEmpty();
    }

    private static DirectoryEntry createEntry(String id) {
        return new DirectoryEntry(
                id, "far", "https://" + id + ".example", 1, DirectoryEntry.Status.ONLINE, "", "", 1, List.of(0));
    }
}
