package com.finchpost.cli.mirror;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.enrolment.Enroller;
import com.finchpost.origin.admin.FanOutClient;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.replica.enrolment.Invitation;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.HttpTransport;
import com.google.common.base.Ascii;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code finchpost mirror join}. */
@Command(
        name = "join",
        sortOptions = false,
        description =
                "Create a key, enrol with an invitation, synchronise and serve. Repeat it to change the settings.")
public final class MirrorJoinCommand extends PrintingCommand implements Callable<Integer> {
    /** Below this, the space that the store reserves for one large version is too great a part of the quota. */
    private static final long MIN_DISK_QUOTA_BYTES = 500_000_000;

    /** Twice the 62,500 active browsers of half a region. The memory budget and the descriptor limit still apply. */
    private static final ServerConfig.Limits SHIELD_LIMITS = new ServerConfig.Limits(131_072, null, null);

    private static final int MAX_TOKEN_BYTES = 1024 * 1024;
    private static final Path DATA_DIRECTORY = Path.of("data");

    @Parameters(paramLabel = "TOKEN", description = "The invitation token, or - to read it from standard input.")
    private String token;

    @Option(
            names = "--url",
            required = true,
            converter = BaseUrlConverter.class,
            paramLabel = "URL",
            description = "Base URL at which clients reach the mirror.")
    private URI url;

    @Option(
            names = "--region",
            required = true,
            paramLabel = "NAME",
            description = "The network's name for the mirror's region.")
    private String region;

    @Option(names = "--id", paramLabel = "NAME", description = "Name in the directory. Default: derived from the URL.")
    private @Nullable String id;

    @Option(
            names = "--contact",
            paramLabel = "TEXT",
            description = "How the network's operator reaches you, such as an email address. It is not published.")
    private @Nullable String contact;

    @Option(
            names = "--directory",
            defaultValue = MirrorCommand.DEFAULT_DIRECTORY,
            paramLabel = "DIR",
            description = "Where to keep mirror.json and the data.")
    private Path directory;

    @Option(
            names = "--disk-quota",
            defaultValue = "8GiB",
            converter = ByteCountConverter.class,
            paramLabel = "SIZE",
            description = "Cap on all of the mirror's files.")
    private long diskQuotaBytes;

    @Mixin
    private MirrorServerOptions serverOptions;

    @Option(names = "--enrol-only", description = "Exit after enrolment, for a service manager to run the mirror.")
    private boolean enrolOnly;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(!new File(token).isFile(), "TOKEN is a file name; use: finchpost mirror join - < %s", token);
        region = region.strip().toLowerCase(Locale.ROOT);
        Invitation invitation =
                Invitation.parse(token.equals("-") ? new String(System.in.readNBytes(MAX_TOKEN_BYTES), UTF_8) : token);
        Path configFile = directory.resolve(MirrorCommand.CONFIG_FILE_NAME);
        MirrorConfig config = addCurrentTrustRoots(buildConfig(invitation, configFile));
        DirectoryEntry entry = enrolMirror(config, invitation.secret());
        if (entry.isShield()) {
            config = config.toBuilder()
                    .server(config.server().withLimits(SHIELD_LIMITS))
                    .build();
        }
        JsonFiles.writeFile(
                configFile, config.toBuilder().dataDirectory(DATA_DIRECTORY).build());
        PrintWriter output = getOutput();
        output.printf(
                "Enrolled %s%s in region %s with %d of %d shards%n",
                entry.isShield() ? "shield " : "",
                entry.id(),
                entry.region(),
                entry.shards().size(),
                entry.shardCount());
        warnOfNewRegion(invitation.network(), output);
        warnIfIpv6Only(url.getHost(), output);
        output.println("To start it later: finchpost " + (entry.isShield() ? "shield" : "mirror") + " run --config "
                + configFile);
        if (!enrolOnly) {
            MirrorRunner.runUntilTerminated(config);
        }
        return 0;
    }

    private void warnOfNewRegion(ClientConfig network, PrintWriter output) {
        List<String> regions = Stream.concat(network.origins().stream(), network.mirrors().stream())
                .map(NodeAddress::region)
                .distinct()
                .sorted()
                .toList();
        if (!regions.contains(region)) {
            output.printf(
                    "Warning: the invitation lists the regions %s. If --region %s is mistyped, repeat the command.%n",
                    regions, region);
        }
    }

    private static void warnIfIpv6Only(String host, PrintWriter output) {
        try {
            if (Stream.of(InetAddress.getAllByName(host)).allMatch(Inet6Address.class::isInstance)) {
                output.println(
                        "Warning: " + host + " has no IPv4 address. Clients without IPv6 cannot reach the mirror,"
                                + " so its share of the traffic stays small.");
            }
        } catch (UnknownHostException _) {
            // The origin has resolved the host, so only this machine's resolver lacks it.
        }
    }

    private MirrorConfig buildConfig(Invitation invitation, Path configFile) throws IOException {
        ClientConfig network = invitation.network();
        checkArgument(
                diskQuotaBytes >= MIN_DISK_QUOTA_BYTES,
                "--disk-quota is %s bytes; expected at least 500MB",
                diskQuotaBytes);
        return MirrorConfig.builder(
                        selectId(configFile),
                        region,
                        directory.resolve(DATA_DIRECTORY).toAbsolutePath(),
                        network.decodeTrustRoot())
                .laterTrustRoots(invitation.laterTrustRoots())
                .url(url.toString())
                .contact(contact)
                .origins(network.origins())
                .mirrors(network.mirrors())
                .server(serverOptions.buildServerConfig(url))
                .diskQuotaBytes(diskQuotaBytes)
                .caCertificate(network.caCertificate())
                .allowPrivateAddresses(network.permitsPrivateAddresses())
                .build();
    }

    /** The key may have been rotated since the invitation was created. */
    private static MirrorConfig addCurrentTrustRoots(MirrorConfig config) throws InterruptedException {
        try (NodeRuntime runtime = NodeRuntime.create();
                HttpTransport transport =
                        runtime.createTransport(config.caCertificate(), config.createAddressPolicy())) {
            List<TrustRoot> roots = new FanOutClient(
                            transport,
                            config.origins().stream().map(NodeAddress::url).toList())
                    .extendTrustChain(config.decodeTrustRoots());
            return config.toBuilder()
                    .laterTrustRoots(roots.stream()
                            .skip(1)
                            .map(root -> root.getEncoded().toUtf8())
                            .toList())
                    .build();
        }
    }

    private String selectId(Path configFile) throws IOException {
        if (Files.exists(configFile)) {
            String enrolledId = MirrorConfig.readFile(configFile).id();
            checkArgument(
                    id == null || id.equals(enrolledId),
                    "--id is %s, but %s belongs to mirror %s",
                    id,
                    directory,
                    enrolledId);
            return enrolledId;
        }
        String derivedId =
                url.getAuthority().replaceAll("[^a-z0-9]+", " ").strip().replace(' ', '-');
        return id != null ? id : Ascii.truncate(derivedId, 63, "");
    }

    /** The key is saved before it is sent, so that a repeated command completes an enrolment of unknown outcome. */
    private static DirectoryEntry enrolMirror(MirrorConfig config, String invitationSecret)
            throws IOException, InterruptedException {
        Path keyFile = config.resolvePath(MirrorConfig.KEY_FILE_NAME);
        if (Files.notExists(keyFile)) {
            DurableFiles.writePrivateFile(
                    keyFile, SigningKey.generate("mirror").encodePrivate().getBytes(UTF_8));
        }
        try (NodeRuntime runtime = NodeRuntime.create();
                HttpTransport transport =
                        runtime.createTransport(config.caCertificate(), config.createAddressPolicy())) {
            return new Enroller(config, config.readKey(), transport, runtime.getClock())
                    .submitStatement(
                            config.origins().stream().map(NodeAddress::url).toList(), invitationSecret);
        }
    }
}
