package com.finchpost.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.admin.AdminApi;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownDirectoryTest {
    @Test
    void regionWithoutMirrorsStaysOnlyIfTheOperatorHasNamedIt() {
        KnownDirectory before = KnownDirectory.of(createOverview("located", "with-origin", "mistyped", "other"), null);

        assertThat(before.regions()).hasSize(4);
        assertThat(KnownDirectory.of(createOverview("other"), before).regions())
                .containsExactly("located", "other", "with-origin");
    }

    private static AdminApi.Overview createOverview(String... mirrorRegions) {
        List<MirrorRecord> mirrors = Stream.of(mirrorRegions)
                .map(region -> new DirectoryEntry(
                        region,
                        region,
                        "https://mirror.example",
                        40,
                        DirectoryEntry.Status.ONLINE,
                        "",
                        "",
                        1,
                        List.of()))
                .map(entry -> MirrorRecord.ofListed(entry, 0))
                .toList();
        return new AdminApi.Overview(
                List.of(),
                null,
                false,
                List.of(),
                List.of(new NodeAddress("origin", "https://origin.example", "with-origin", 1)),
                mirrors,
                List.of(),
                List.of(),
                Map.of("located", new Coordinates(0, 0)),
                null);
    }
}
