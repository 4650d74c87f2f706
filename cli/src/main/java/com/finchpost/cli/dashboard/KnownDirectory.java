package com.finchpost.cli.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.AdminApi;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.config.Coordinates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The last overview that the origin sent. It is cached in a file, for a dashboard that starts during an outage.
 *
 * @param regions the regions that have a mirror. One that loses its last stays if the operator has named it, by locating
 *     it or running an origin node there. Any other is a volunteer's choice, and may have been mistyped
 */
record KnownDirectory(int format, AdminApi.Overview overview, SortedSet<String> regions) {
    private static final int FORMAT = 1;

    KnownDirectory {
        ConfigFormat.checkFormat(format, FORMAT);
    }

    static KnownDirectory of(AdminApi.Overview overview, @Nullable KnownDirectory previous) {
        SortedSet<String> regions = new TreeSet<>(previous == null ? Set.of() : previous.regions);
        Set<String> locatedRegions = requireNonNullElse(overview.regions(), Map.<String, Coordinates>of())
                .keySet();
        regions.removeIf(region -> !locatedRegions.contains(region)
                && overview.origins().stream()
                        .noneMatch(origin -> origin.region().equals(region)));
        overview.mirrors().forEach(mirror -> regions.add(mirror.entry().region()));
        return new KnownDirectory(FORMAT, overview, regions);
    }

    /** Returns the cache file for a credential. Its name does not reveal the token. */
    static Path resolveFile(AdminConfig config) {
        String cacheHome = System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache");
        Hash name = Hash.digest(("dashboard " + config.token()).getBytes(UTF_8));
        return Path.of(cacheHome, "finchpost", "dashboard-" + name + ".json");
    }

    /** Returns null for a missing or unreadable file. */
    static @Nullable KnownDirectory readFile(Path file) {
        try {
            return JsonFiles.readFile(file, KnownDirectory.class);
        } catch (IOException | IllegalArgumentException _) {
            return null;
        }
    }

    void writeFile(Path file) {
        try {
            Files.createDirectories(file.getParent());
            JsonFiles.writePrivateFile(file, this);
        } catch (IOException e) {
            LoggerFactory.getLogger(KnownDirectory.class).warn("Cannot cache the directory: {}", e.toString());
        }
    }
}
