package com.finchpost.mirror;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.sync.SyncConfig;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.replica.NodeCache;
import com.finchpost.server.ServerConfig;
import com.finchpost.store.DiskQuota;
import com.finchpost.transport.AddressPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code mirror.json}; see docs/guides/volunteer.md.
 *
 * @param url the advertised base URL. If it is set, the mirror keeps its directory entry equal to this configuration
 * @param contact how the network's operator reaches the volunteer. Only the origin receives it
 * @param dataDirectory holds the key, the store and all other state. In a file, it is relative to that file
 * @param trustRoot the network's first trust root, so that the mirror can relay the whole chain
 * @param laterTrustRoots its successors when the mirror joined, so that it never follows a key that was replaced by then
 * @param mirrors the peers to contact before the mirror has a directory
 * @param diskQuotaBytes limit of everything under {@code dataDirectory}; null for none
 * @param cacheBytes heap for cached answers that the page file lacks or holds as differences
 * @param diskCacheBytes limit of the page file, which also stays within the quota; null for 3 GiB
 */
public record MirrorConfig(
        int format,
        String id,
        String region,
        @Nullable String url,
        @Nullable String contact,
        String dataDirectory,
        String trustRoot,
        @Nullable List<String> laterTrustRoots,
        List<NodeAddress> origins,
        List<NodeAddress> mirrors,
        ServerConfig server,
        @Nullable Long diskQuotaBytes,
        Long cacheBytes,
        @Nullable Long diskCacheBytes,
        @Nullable String caCertificate,
        Boolean allowPrivateAddresses,
        SyncConfig sync) {
    public static final int FORMAT = 1;

    /** The file in the data directory that holds {@code SigningKey.encodePrivate()}. */
    public static final String KEY_FILE_NAME = "mirror.key";

    private static final double DEFAULT_UPLINK_MBPS = 40;

    public MirrorConfig(
            int format,
            String id,
            String region,
            @Nullable String url,
            @Nullable String contact,
            String dataDirectory,
            String trustRoot,
            @Nullable List<String> laterTrustRoots,
            List<NodeAddress> origins,
            @Nullable List<NodeAddress> mirrors,
            ServerConfig server,
            @Nullable Long diskQuotaBytes,
            @Nullable Long cacheBytes,
            @Nullable Long diskCacheBytes,
            @Nullable String caCertificate,
            @Nullable Boolean allowPrivateAddresses,
            @Nullable SyncConfig sync) {
        ConfigFormat.checkFormat(format, FORMAT);
        NodeAddress.checkLabel("id", id);
        NodeAddress.checkLabel("region", region);
        this.format = format;
        this.id = id;
        this.region = region;
        this.url = url;
        this.contact = contact;
        this.dataDirectory = dataDirectory;
        this.trustRoot = trustRoot;
        this.laterTrustRoots =
                laterTrustRoots == null || laterTrustRoots.isEmpty() ? null : List.copyOf(laterTrustRoots);
        this.origins = List.copyOf(origins);
        this.mirrors = mirrors == null ? List.of() : List.copyOf(mirrors);
        this.server = server;
        this.diskQuotaBytes = diskQuotaBytes;
        this.cacheBytes = requireNonNullElse(cacheBytes, NodeCache.DEFAULT_BUFFER_BYTES);
        this.diskCacheBytes = diskCacheBytes;
        this.caCertificate = caCertificate;
        this.allowPrivateAddresses = requireNonNullElse(allowPrivateAddresses, false);
        this.sync = requireNonNullElse(sync, SyncConfig.DEFAULT);
        checkArgument(!this.origins.isEmpty() || !this.mirrors.isEmpty(), "origins and mirrors are both empty");
        checkArgument(
                diskQuotaBytes == null || diskQuotaBytes > 0,
                "disk_quota_bytes is %s; expected at least 1",
                diskQuotaBytes);
        checkArgument(this.cacheBytes >= 0, "cache_bytes is %s; expected at least 0", cacheBytes);
        checkArgument(
                diskCacheBytes == null || diskCacheBytes >= 0,
                "disk_cache_bytes is %s; expected at least 0",
                diskCacheBytes);
    }

    /** Reads a configuration file and makes its data directory absolute. */
    public static MirrorConfig readFile(Path file) throws IOException {
        MirrorConfig config = JsonFiles.readFile(file, MirrorConfig.class);
        return config.toBuilder()
                .dataDirectory(file.toAbsolutePath()
                        .resolveSibling(config.dataDirectory)
                        .normalize())
                .build();
    }

    /** Starts a configuration that listens on a free loopback port. */
    public static Builder builder(String id, String region, Path dataDirectory, TrustRoot trustRoot) {
        return new Builder(
                id, region, dataDirectory.toString(), trustRoot.getEncoded().toUtf8());
    }

    public Builder toBuilder() {
        return new Builder(id, region, dataDirectory, trustRoot)
                .laterTrustRoots(laterTrustRoots)
                .url(url)
                .contact(contact)
                .origins(origins)
                .mirrors(mirrors)
                .server(server)
                .diskQuotaBytes(diskQuotaBytes)
                .cacheBytes(cacheBytes)
                .diskCacheBytes(diskCacheBytes)
                .caCertificate(caCertificate)
                .allowPrivateAddresses(allowPrivateAddresses)
                .sync(sync);
    }

    /** Throws {@link IllegalArgumentException} if the trust root is invalid. */
    public TrustRoot decodeTrustRoot() {
        try {
            return TrustRoot.decode(trustRoot.getBytes(UTF_8));
        } catch (VerificationException e) {
            throw new IllegalArgumentException("trust_root: " + e.getMessage(), e);
        }
    }

    /** Returns the trust root and its successors. Throws {@link IllegalArgumentException} if they form no chain. */
    public List<TrustRoot> decodeTrustRoots() {
        List<TrustRoot> roots = new ArrayList<>(List.of(decodeTrustRoot()));
        try {
            for (String text : requireNonNullElse(laterTrustRoots, List.<String>of())) {
                TrustRoot next = TrustRoot.decode(text.getBytes(UTF_8));
                roots.getLast().verifySuccessor(next);
                roots.add(next);
            }
        } catch (VerificationException e) {
            throw new IllegalArgumentException("later_trust_roots: " + e.getMessage(), e);
        }
        return roots;
    }

    public SigningKey readKey() throws IOException {
        return SigningKey.parsePrivate(Files.readString(resolvePath(KEY_FILE_NAME)));
    }

    /** Exempts the configured origin nodes from the ban on private addresses, but no mirror: volunteers chose those URLs. */
    public AddressPolicy createAddressPolicy() {
        return AddressPolicy.of(
                allowPrivateAddresses, origins.stream().map(NodeAddress::url).toList());
    }

    public @Nullable DiskQuota createDiskQuota() {
        return diskQuotaBytes == null ? null : new DiskQuota(Path.of(dataDirectory), diskQuotaBytes);
    }

    public Path resolvePath(String fileName) {
        return Path.of(dataDirectory, fileName);
    }

    /** Returns the uplink in Mbit/s that the mirror offers: its cap, or a small mirror's uplink if it has none. */
    public int computeUplinkMbps() {
        return (int) Math.ceil(requireNonNullElse(server.uplinkMbps(), DEFAULT_UPLINK_MBPS));
    }

    /** Sets the optional members of a configuration. */
    public static final class Builder {
        private final String id;
        private final String region;
        private final String trustRoot;
        private String dataDirectory;
        private @Nullable List<String> laterTrustRoots;
        private @Nullable String url;
        private @Nullable String contact;
        private List<NodeAddress> origins = List.of();
        private List<NodeAddress> mirrors = List.of();
        private ServerConfig server = ServerConfig.ofLoopback(0);
        private @Nullable Long diskQuotaBytes;
        private @Nullable Long cacheBytes;
        private @Nullable Long diskCacheBytes;
        private @Nullable String caCertificate;
        private boolean allowPrivateAddresses;
        private SyncConfig sync = SyncConfig.DEFAULT;

        private Builder(String id, String region, String dataDirectory, String trustRoot) {
            this.id = id;
            this.region = region;
            this.dataDirectory = dataDirectory;
            this.trustRoot = trustRoot;
        }

        public Builder dataDirectory(Path dataDirectory) {
            this.dataDirectory = dataDirectory.toString();
            return this;
        }

        public Builder laterTrustRoots(@Nullable List<String> laterTrustRoots) {
            this.laterTrustRoots = laterTrustRoots;
            return this;
        }

        public Builder url(@Nullable String url) {
            this.url = url;
            return this;
        }

        public Builder contact(@Nullable String contact) {
            this.contact = contact;
            return this;
        }

        public Builder origins(List<NodeAddress> origins) {
            this.origins = origins;
            return this;
        }

        public Builder mirrors(List<NodeAddress> mirrors) {
            this.mirrors = mirrors;
            return this;
        }

        public Builder server(ServerConfig server) {
            this.server = server;
            return this;
        }

        public Builder diskQuotaBytes(@Nullable Long diskQuotaBytes) {
            this.diskQuotaBytes = diskQuotaBytes;
            return this;
        }

        public Builder diskCacheBytes(@Nullable Long diskCacheBytes) {
            this.diskCacheBytes = diskCacheBytes;
            return this;
        }

        public Builder cacheBytes(long cacheBytes) {
            this.cacheBytes = cacheBytes;
            return this;
        }

        public Builder caCertificate(@Nullable String caCertificate) {
            this.caCertificate = caCertificate;
            return this;
        }

        public Builder allowPrivateAddresses(boolean allowPrivateAddresses) {
            this.allowPrivateAddresses = allowPrivateAddresses;
            return this;
        }

        public Builder sync(SyncConfig sync) {
            this.sync = sync;
            return this;
        }

        public MirrorConfig build() {
            return new MirrorConfig(
                    FORMAT,
                    id,
                    region,
                    url,
                    contact,
                    dataDirectory,
                    trustRoot,
                    laterTrustRoots,
                    origins,
                    mirrors,
                    server,
                    diskQuotaBytes,
                    cacheBytes,
                    diskCacheBytes,
                    caCertificate,
                    allowPrivateAddresses,
                    sync);
        }
    }
}
