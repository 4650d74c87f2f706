package com.finchpost.origin.archive;

import com.finchpost.consensus.LogPosition;
import com.finchpost.files.JsonFiles;
import com.finchpost.files.StagingDirectory;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpTransport;
import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process that fills an archive. Every failure but the loss of its lock is retried, and reaches the operator as the origin's archive lag. */
public final class Archiver implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final Duration LOCK_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_LOG_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_BASE_RETRY_DELAY = Duration.ofMinutes(5);
    private static final Duration MEMBERS_SAVE_INTERVAL = Duration.ofSeconds(1);

    private final Closer resources;
    private final ArchiveWriter writer;

    private final BaseCleaner cleaner;

    /** The origin nodes in the configuration file. Used only by the thread that calls {@link #saveMembers}. */
    private Set<String> savedUrls;

    private Archiver(Path configFile, NodeRuntime runtime, Closer resources) throws IOException {
        this.resources = resources;
        ArchiverConfig config = JsonFiles.readFile(configFile, ArchiverConfig.class);
        Path directory = config.requireArchiveDirectory(configFile);
        writer = ArchiveWriter.open(directory, config.getKey());
        resources.register(writer::close);
        if (config.archiveId() == null) {
            config.saveArchiveId(configFile, writer.getArchiveId());
        } else {
            // A volume can have been mounted between the first check and the lock.
            var _ = config.requireArchiveDirectory(configFile);
            writer.getLock().checkHeld();
        }
        LOGGER.info("Archiving to {}", directory);
        cleaner = new BaseCleaner(directory, writer);
        // A killed archiver can have left an unencrypted base.
        StagingDirectory.deleteAbandonedDirectories(configFile.toAbsolutePath().resolveSibling("."));
        HttpTransport reportTransport =
                runtime.createTransport(config.origin().caCertificate(), AddressPolicy.ALLOW_PRIVATE);
        resources.register(reportTransport::close);
        HttpTransport logTransport =
                runtime.createTransport(config.origin().caCertificate(), AddressPolicy.ALLOW_PRIVATE);
        resources.register(logTransport::close);
        OriginGroup group = new OriginGroup(
                new OriginGroup.Context(config.origin(), reportTransport, logTransport, writer, this::createReport));
        resources.register(group::close);
        BaseScheduler bases = new BaseScheduler(config, configFile, group, writer, cleaner);
        resources.register(
                new RetryLoop("delete old bases", MAX_LOG_RETRY_DELAY, () -> cleaner.deleteOldBases(group))::close);
        resources.register(
                new RetryLoop("copy the log", MAX_LOG_RETRY_DELAY, new LogCopier(group, writer)::copyEntries)::close);
        resources.register(new RetryLoop("take a base backup", MAX_BASE_RETRY_DELAY, bases::maintainBases)::close);
        savedUrls = Set.copyOf(config.origin().origins());
        resources.register(new RetryLoop(
                "save the membership", MAX_BASE_RETRY_DELAY, () -> saveMembers(group, configFile))::close);
    }

    /** Starts the archiver of an {@link ArchiverConfig}. It downloads each base beside {@code configFile}. */
    public static Archiver start(Path configFile, NodeRuntime runtime) throws IOException {
        Closer resources = Closer.create();
        try {
            return new Archiver(configFile, runtime, resources);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Returns the last log entry that a restore would reproduce, or {@link LogPosition#INITIAL} without a usable base. */
    public LogPosition getRestorablePosition() {
        return createReport().progress().restorable();
    }

    /** Blocks while this is the directory's only writer, and then throws. A restart finds out which archive is there. */
    public void superviseLock() throws IOException, InterruptedException {
        while (true) {
            writer.getLock().checkHeld();
            Thread.sleep(LOCK_CHECK_INTERVAL);
        }
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    /** A restarted archiver needs a majority of the configured nodes, so these must follow every replacement. */
    private void saveMembers(OriginGroup group, Path configFile) throws IOException, InterruptedException {
        Set<String> urls = group.getUrls();
        if (!urls.equals(savedUrls)) {
            ArchiverConfig.saveOriginUrls(configFile, urls.stream().sorted().toList());
            savedUrls = urls;
        }
        Thread.sleep(MEMBERS_SAVE_INTERVAL);
    }

    private ArchiveApi.Report createReport() {
        List<Timeline> timelines = writer.listTimelines();
        String trustDigest = ArchiveApi.digestTrustRoots(writer.listTrustRoots());
        if (timelines.isEmpty()) {
            return new ArchiveApi.Report(null, ArchiveApi.Progress.NONE, 0, trustDigest);
        }
        Timeline timeline = timelines.getLast();
        boolean isComplete = writer.isComplete(timeline);
        return new ArchiveApi.Report(
                timeline.historyId(),
                new ArchiveApi.Progress(
                        timeline.getLastIndex(),
                        isComplete ? timeline.getLastPosition() : LogPosition.INITIAL,
                        isComplete ? timeline.bases().getLast().timestampMillis() : 0,
                        cleaner.getPurgedVersion()),
                0,
                trustDigest);
    }
}
