package com.finchpost.origin.archive;

import static java.util.Objects.requireNonNull;

import com.finchpost.files.DiskUsage;
import com.finchpost.files.StagingDirectory;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.origin.state.StoredVersion;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.engine.ManifestCheck;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a base backup when one is due by the origin's signed time, or for a purge. */
final class BaseScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseScheduler.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(15);

    private final ArchiverConfig config;
    private final Path workDirectory;
    private final OriginGroup group;
    private final ArchiveWriter writer;
    private final BaseCleaner cleaner;

    // Used only by the thread that calls maintainBases.
    private int attemptCount;

    BaseScheduler(
            ArchiverConfig config, Path configFile, OriginGroup group, ArchiveWriter writer, BaseCleaner cleaner) {
        this.config = config;
        this.group = group;
        this.writer = writer;
        this.cleaner = cleaner;
        workDirectory = configFile.toAbsolutePath().resolveSibling(".");
    }

    /** Does what is due, or else waits briefly. */
    void maintainBases() throws IOException, InterruptedException {
        OriginGroup.Majority majority = group.findMajority().orElse(null);
        if (majority != null
                && !writer.listTimelines().isEmpty()
                && getTimeline().historyId().equals(majority.historyId())) {
            Timeline timeline = getTimeline();
            if (!writer.isComplete(timeline)
                    || !BaseRetention.isCurrent(
                            timeline.bases().getLast(),
                            majority.purgeVersion(),
                            majority.signedMillis(),
                            config.getBaseInterval())) {
                takeBase(majority, new Base.Cutoff(majority.version(), majority.signedMillis()));
            }
        }
        Thread.sleep(POLL_INTERVAL);
    }

    private Timeline getTimeline() {
        return writer.listTimelines().getLast();
    }

    private void takeBase(OriginGroup.Majority majority, Base.Cutoff cutoff) throws IOException, InterruptedException {
        // The entries through the cutoff must be in segments that the base replaces.
        while (getTimeline().getLastIndex() < majority.index()
                && getTimeline().historyId().equals(majority.historyId())) {
            Thread.sleep(POLL_INTERVAL);
        }
        writer.startSegment();
        Timeline timeline = getTimeline();
        List<OriginLink.Observation> sources = group.listObservations(timeline.historyId());
        if (sources.isEmpty() || !timeline.historyId().equals(majority.historyId())) {
            return;
        }
        OriginLink source = sources.get(attemptCount++ % sources.size()).link();
        String url = source.getUrl();
        try (StagingDirectory staging = new StagingDirectory(workDirectory)) {
            Path backup = staging.getPath().resolve("backup");
            group.restartSealRecording();
            downloadBackup(source, backup);
            StateHead head = confirmBackup(backup, url);
            if (head.position().index() < timeline.getLastIndex() || head.version() < cutoff.version()) {
                throw new IOException("the backup from %s has the outdated version %d".formatted(url, head.version()));
            }
            cleaner.requireSpaceForBase(DiskUsage.measureBytes(backup));
            writer.addBase(timeline, backup, head, cutoff);
            LOGGER.info("Archived a base backup of version {} from {}", head.version(), url);
        }
    }

    /** A download outlasts a cut link, but is abandoned for another node if only its source stays silent. */
    private void downloadBackup(OriginLink source, Path backup) throws IOException, InterruptedException {
        AdminConfig sourceConfig = new AdminConfig(
                AdminConfig.FORMAT,
                List.of(source.getUrl()),
                config.origin().token(),
                config.origin().caCertificate());
        try (AdminClient client = new AdminClient(sourceConfig);
                ExecutorService thread = Executors.newSingleThreadExecutor()) {
            AtomicBoolean isTransferred = new AtomicBoolean();
            Future<?> download = thread.submit(() -> {
                client.downloadBackup(backup, (completed, total) -> isTransferred.set(completed == total));
                return null;
            });
            try {
                Stopwatch silence = Stopwatch.createStarted();
                while (!download.isDone()) {
                    if (isTransferred.get()
                            || source.getObservation().isPresent()
                            || group.findMajority().isEmpty()) {
                        silence.reset().start();
                    } else if (silence.elapsed().compareTo(SOURCE_TIMEOUT) > 0) {
                        throw new IOException(
                                source.getUrl() + " has not responded for " + SOURCE_TIMEOUT.toSeconds() + " s");
                    }
                    Thread.sleep(POLL_INTERVAL);
                }
                download.get();
            } catch (ExecutionException e) {
                throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
            } finally {
                download.cancel(true);
            }
        }
    }

    /** The download has compared the records with their signed root. Any node can sign one, so a majority must have it too. */
    private StateHead confirmBackup(Path backup, String url) throws IOException, InterruptedException {
        StateHead head;
        SignedRoot root;
        try (StateStore store = StateStore.open(backup);
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            head = StateHead.read(snapshot);
            root = StoredVersion.read(snapshot)
                    .orElseThrow(() -> new IOException("the backup from " + url + " has no signed root"))
                    .root();
        } catch (VerificationException e) {
            throw new IOException("the backup from " + url + " is damaged: " + e.getMessage(), e);
        }
        ManifestCheck.markAsCheckpoint(backup);
        Stopwatch waitTime = Stopwatch.createStarted();
        while (!group.confirmsSeal(ArchiveApi.Seal.of(root, head))) {
            if (waitTime.elapsed().compareTo(CONFIRMATION_TIMEOUT) > 0) {
                throw new IOException("no majority of the origin nodes confirms version %d of the backup from %s"
                        .formatted(head.version(), url));
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return head;
    }
}
