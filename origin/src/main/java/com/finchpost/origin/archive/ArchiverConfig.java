package com.finchpost.origin.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.control.Credential;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.config.ConfigFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code archiver.json}. The file is owner-only, and a relative {@code archiveDirectory} starts beside it.
 *
 * @param origin the origin nodes, and the archiver's token
 * @param archiveId the archive that the directory must have; null until the first start, which may create one
 * @param baseIntervalSeconds the time between base backups; one day if null
 */
public record ArchiverConfig(
        int format,
        AdminConfig origin,
        String archiveDirectory,
        String archiveKey,
        @Nullable UUID archiveId,
        @Nullable Long baseIntervalSeconds) {
    public static final int FORMAT = 1;

    private static final Duration DEFAULT_BASE_INTERVAL = Duration.ofDays(1);

    /** Leaves a day for the download within {@link BaseRetention#MAX_AGE}. */
    private static final Duration MAX_BASE_INTERVAL = Duration.ofDays(3);

    /** The start of a URL, of an SSH destination, or of a home directory that no shell has expanded. */
    private static final Pattern NON_LOCAL_PREFIX = Pattern.compile("~|[^/]*:");

    public ArchiverConfig {
        ConfigFormat.checkFormat(format, FORMAT);
        ArchiveKey.parseHex(archiveKey);
        checkArgument(
                baseIntervalSeconds == null
                        || (baseIntervalSeconds >= 1 && baseIntervalSeconds <= MAX_BASE_INTERVAL.toSeconds()),
                "base_interval_seconds is %s; expected 1 to %s",
                baseIntervalSeconds,
                MAX_BASE_INTERVAL.toSeconds());
    }

    /**
     * Adds an archiver's credential to a running network, and writes the archiver's {@code configFile}.
     *
     * @param keyFile is created unless it exists
     */
    public static void createFile(
            Path configFile, AdminConfig operator, String credentialName, Path archiveDirectory, Path keyFile)
            throws IOException, InterruptedException {
        checkArgument(!Files.exists(configFile), "%s already exists", configFile);
        checkLocalPath(archiveDirectory.toString());
        checkOutside(archiveDirectory, configFile);
        checkOutside(archiveDirectory, keyFile);
        // The directory can be on another host, so only the archiver can create the archive.
        UUID archiveId = null;
        if (Files.exists(archiveDirectory.resolve(ArchiveDirectory.CATALOG_NAME))) {
            archiveId = new ArchiveDirectory(archiveDirectory, ArchiveKey.readFile(keyFile))
                    .readCatalog()
                    .archiveId();
        } else if (!Files.exists(keyFile)) {
            ArchiveKey.generate().writeFile(keyFile);
        }
        String hexKey = ArchiveKey.readFile(keyFile).formatHex();
        DurableFiles.createDirectories(
                configFile.toAbsolutePath().resolveSibling(".").normalize());
        try (AdminClient client = new AdminClient(operator)) {
            AdminConfig origin = client.createCredential(credentialName, Credential.Role.ARCHIVER);
            JsonFiles.writePrivateFile(
                    configFile,
                    new ArchiverConfig(
                            FORMAT,
                            origin,
                            archiveDirectory.toAbsolutePath().normalize().toString(),
                            hexKey,
                            archiveId,
                            null));
        }
    }

    /** Replaces the origin nodes' URLs in {@code configFile}, and keeps any edit since the archiver's start. */
    static void saveOriginUrls(Path configFile, List<String> urls) throws IOException {
        ArchiverConfig config = JsonFiles.readFile(configFile, ArchiverConfig.class);
        AdminConfig origin = new AdminConfig(
                AdminConfig.FORMAT,
                urls,
                config.origin().token(),
                config.origin().caCertificate());
        JsonFiles.writePrivateFile(
                configFile,
                new ArchiverConfig(
                        FORMAT,
                        origin,
                        config.archiveDirectory(),
                        config.archiveKey(),
                        config.archiveId(),
                        config.baseIntervalSeconds()));
    }

    /** Binds {@code configFile}, whose contents this is, to the archive {@code id}. */
    void saveArchiveId(Path configFile, UUID id) throws IOException {
        JsonFiles.writePrivateFile(
                configFile, new ArchiverConfig(FORMAT, origin, archiveDirectory, archiveKey, id, baseIntervalSeconds));
    }

    public ArchiveKey getKey() {
        return ArchiveKey.parseHex(archiveKey);
    }

    /** Returns the archive's directory, after checking that it has the archive {@code archiveId}, if that is set. */
    public Path requireArchiveDirectory(Path configFile) throws IOException {
        checkLocalPath(archiveDirectory);
        Path directory = configFile.toAbsolutePath().resolveSibling(archiveDirectory);
        checkOutside(directory, configFile);
        if (archiveId != null) {
            new ArchiveDirectory(directory, getKey()).checkIdentity(archiveId);
        }
        return directory;
    }

    Duration getBaseInterval() {
        return baseIntervalSeconds == null ? DEFAULT_BASE_INTERVAL : Duration.ofSeconds(baseIntervalSeconds);
    }

    @Override
    public String toString() {
        return "ArchiverConfig[" + archiveDirectory + "]";
    }

    private static void checkLocalPath(String directory) {
        checkArgument(
                !NON_LOCAL_PREFIX.matcher(directory).lookingAt(),
                "the archive must be a local or mounted directory, but '%s' starts like a URL, a remote path or an unexpanded '~'; use an absolute path",
                directory);
    }

    private static void checkOutside(Path archiveDirectory, Path file) {
        checkArgument(
                !file.toAbsolutePath()
                        .normalize()
                        .startsWith(archiveDirectory.toAbsolutePath().normalize()),
                "%s holds the archive's key, so it must be outside %s",
                file,
                archiveDirectory);
    }
}
