package com.finchpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.CommandResult;
import com.finchpost.consensus.CommittedEntry;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.MirrorNode;
import com.finchpost.origin.OriginCluster;
import com.finchpost.origin.TestSpecs;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.protocol.write.WriteResponse;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.LoopbackPorts;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs a seeded script, loses the origin and restores it, twice in a row for each source and option. {@link
 * StoreComparison} compares each result with the lost node's own store. The second loss is also restored from the sources
 * of the first, which can end in versions that the first restore discarded.
 */
@Tag("integration")
@Execution(ExecutionMode.CONCURRENT)
class RestoreModelTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final List<String> COMPANIES = List.of("a.example", "b.example", "c.example");
    private static final List<String> KEYS = List.of("review/1", "review/2", "review/3", "review/4", "score");
    private static final String MOVE_SOURCE = "source.example";
    private static final int TRANSACTIONS_PER_PHASE = 16;
    private static final String OFFLINE_KEYS =
            " --offline-key @round-0/offline/offline-1.key --offline-key @round-0/offline/offline-2.key";

    /** A round has a backup at its start and one in its middle. Its sources are under {@code SOURCES}. */
    enum RestorePath {
        ARCHIVE("--archive SOURCES/whole/archive --min-version 1"),
        ARCHIVE_AND_EARLIER_BACKUP("--archive SOURCES/whole/archive --backup SOURCES/middle --min-version 1"),
        ARCHIVE_AND_MIRROR("--archive SOURCES/short/archive --min-version 1"),
        ARCHIVE_AND_SURVIVOR("--archive SOURCES/short/archive --backup SOURCES/current/store --min-version 1"),
        BACKUP_AND_MIRROR("--backup SOURCES/start --min-version 1"),
        SURVIVOR("--backup SOURCES/current/store --min-version 1"),
        LAGGING_SURVIVOR_AND_MIRROR("--backup SOURCES/lagging/store --min-version 1"),
        RECOVERY_FROM_ARCHIVE("--archive SOURCES/whole/archive --recovery --min-version 1"),
        RECOVERY_FROM_LOG("--backup SOURCES/lagging/store --recovery --min-version 1"),
        RECOVERY_TO_ORIGIN_ROOT("--backup SOURCES/start --recovery --origin-root SOURCES/root.txt --min-version 1"),
        DISCARD_FROM_ARCHIVE("--archive SOURCES/whole/archive --discard-after-version MIDDLE"),
        DISCARD_BESIDE_SURVIVOR(
                "--archive SOURCES/whole/archive --backup SOURCES/current/store --discard-after-version MIDDLE"),
        DISCARD_FROM_LOG("--backup SOURCES/lagging/store --recovery --discard-after-version MIDDLE"),
        DISCARD_BY_BACKUP("--backup SOURCES/middle --accept-data-loss");

        private final String options;

        RestorePath(String options) {
            this.options = options;
        }
    }

    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
    private final HttpTransport transport = runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
    private final List<Transaction> transactions = new ArrayList<>();
    private NetworkSpec spec;
    private OriginCluster origin;
    private MirrorNode mirror;

    @TempDir
    private Path directory;

    @AfterEach
    void stopNetwork() throws IOException {
        mirror.close(Duration.ZERO);
        origin.close();
        transport.close();
        runtime.close();
    }

    @ParameterizedTest
    @EnumSource
    void restoredStateIsThatOfANodeThatNeverFailed(RestorePath path) throws Exception {
        Random random = new Random(path.name().hashCode());
        createNetwork();

        runRound(0, random);
        restoreAndCompare(path, 0, "round-1");
        origin.close();
        origin = new OriginCluster(directory.resolve("round-1")).startNodes(spec);
        runRound(1, random);
        restoreAndCompare(path, 1, "round-2");

        runRestore(RestorePath.ARCHIVE.options, 0, "from-old-archive");
        StoreComparison.compareStores(
                getStore("from-old-archive"), directory.resolve("sources-1/current/store"), listProbes(), true, false);
        if (path.name().startsWith("DISCARD")) {
            OriginFixture.assertFails(
                    executeCommand(formatRestore(RestorePath.SURVIVOR.options, 0, "refused")),
                    "which an earlier restore to version " + readMiddleHead(0).version() + " lost");
        }
    }

    private void restoreAndCompare(RestorePath path, int round, String target) throws IOException {
        String output = runRestore(path.options, round, target);
        StoreComparison.compareStores(
                getStore(target),
                directory
                        .resolve("sources-" + round)
                        .resolve(path.name().startsWith("DISCARD") ? "middle" : "current/store"),
                listProbes(),
                path.name().endsWith("MIRROR") || path == RestorePath.RECOVERY_TO_ORIGIN_ROOT,
                path == RestorePath.ARCHIVE || path == RestorePath.ARCHIVE_AND_EARLIER_BACKUP);
        assertThat(output).doesNotContain("start delisted");
    }

    private void createNetwork() throws IOException {
        spec = TestSpecs.createNetworkSpec(
                List.of(TestSpecs.createNodeSpec("origin", directory.resolve("run"))),
                List.of(),
                true,
                new OriginSettings(100, 100, 0, null));
        JsonFiles.writeFile(directory.resolve("network.json"), spec);
        origin = OriginCluster.start(directory.resolve("round-0"), spec);
        String token = runCommand("admin invite --operator volunteer --config @round-0/admin.json")
                .strip();
        int port = LoopbackPorts.findFreePort();
        runCommand("mirror join %s --id first --url http://127.0.0.1:%d --listen 127.0.0.1:%2$d --region europe"
                        .formatted(token, port)
                + " --directory @first --enrol-only");
        mirror = MirrorNode.start(MirrorConfig.readFile(directory.resolve("first/mirror.json")), runtime);
    }

    /** Runs the script on the origin in {@code round-N}, stops it, and collects every source in {@code sources-N}. */
    private void runRound(int round, Random random) throws Exception {
        String admin = " --config @round-%d/admin.json".formatted(round);
        Path sources = Files.createDirectory(directory.resolve("sources-" + round));
        awaitMirror();
        runCommand("backup --output " + sources.resolve("start") + admin);
        runPhase("early-" + round, admin, random);
        runCommand("admin locate-region europe --coordinates 50,%d".formatted(round) + admin);
        runCommand("backup --output " + sources.resolve("middle") + admin);
        runPhase("late-" + round, admin, random);
        moveReview("review/" + round, admin);
        runCommand("keys rotate" + admin + OFFLINE_KEYS);
        runCommand("admin revoke-credential early-" + round + admin);
        awaitMirror();
        origin.stopNodes();
        Files.write(
                sources.resolve("root.txt"),
                mirror.getReplica().getServedRoot().getEncoded().array());
        DurableFiles.deleteRecursively(directory.resolve("run"));

        Path node = directory.resolve("round-" + round).resolve("origin");
        ArchiveRestoreTest.copyDirectory(node.resolve("data"), sources.resolve("current"));
        ArchiveRestoreTest.copyDirectory(node.resolve("data"), sources.resolve("lagging"));
        DurableFiles.deleteRecursively(sources.resolve("lagging/store"));
        ArchiveRestoreTest.copyDirectory(sources.resolve("start"), sources.resolve("lagging/store"));
        List<CommittedEntry> log = LogArchives.readLog(node);
        long middleIndex = readMiddleHead(round).position().index();
        createArchive(sources.resolve("whole"), log, sources.resolve("start"));
        createArchive(
                sources.resolve("short"),
                log.stream()
                        .filter(entry -> entry.position().index() <= middleIndex)
                        .toList(),
                sources.resolve("start"));
    }

    /** Also repeats two earlier transactions with their ids. The guards refuse some puts. */
    private void runPhase(String name, String admin, Random random) throws IOException {
        List<Transaction> phase = new ArrayList<>();
        for (int index = 0; index < TRANSACTIONS_PER_PHASE; index++) {
            String company = COMPANIES.get(random.nextInt(COMPANIES.size()));
            String key = KEYS.get(random.nextInt(KEYS.size()));
            Operation operation = switch (random.nextInt(16)) {
                case 0 -> Operation.ofDeleteCompany(company);
                case 1, 2, 3 -> Operation.ofDelete(company, key);
                default -> Operation.ofPut(company, key, String.valueOf(1 + random.nextInt(5)));
            };
            phase.add(Transaction.of(operation).withId(name + "-" + index));
        }
        transactions.addAll(phase);
        for (int index = 0; index < 2; index++) {
            phase.add(transactions.get(random.nextInt(transactions.size())));
        }
        for (List<Transaction> batch : Lists.partition(phase, TRANSACTIONS_PER_PHASE / 2)) {
            HttpRequest request = HttpRequest.post(
                            origin.nodes.get("origin").getUrl() + WriteRequest.PATH,
                            Json.encode(new WriteRequest(batch)))
                    .withHeader("authorization", "Bearer " + origin.adminConfig.token())
                    .withTimeout(TIMEOUT);
            await().atMost(TIMEOUT).pollDelay(Duration.ZERO).until(() -> isFinal(transport.fetchResponse(request)));
        }
        runCommand("admin add-credential %s --role moderator --output @%1$s.json".formatted(name) + admin);
        runCommand("admin invite --operator " + name + admin);
    }

    private void moveReview(String key, String admin) throws IOException {
        Files.write(
                directory.resolve("move.jsonl"),
                List.of(
                        Json.encodeLine(Transaction.of(Operation.ofPut(MOVE_SOURCE, key, "moved"))),
                        Json.encodeLine(Transaction.of(
                                Operation.ofDelete(MOVE_SOURCE, key),
                                Operation.ofPut("destination.example", key, "moved")))));
        runCommand("write @move.jsonl" + admin);
    }

    private static boolean isFinal(HttpResponse response) {
        return response.status() == 200
                && Json.decode(response.body(), WriteResponse.class).results().stream()
                        .noneMatch(result -> result.outcome() == WriteResult.Outcome.UNKNOWN);
    }

    /** Returns each transaction of the script, and then, under new ids, a guarded put of each key and a takedown of each moved review. */
    private List<EncodedTransaction> listProbes() {
        List<Transaction> probes = new ArrayList<>(transactions);
        for (List<String> record : Lists.cartesianProduct(COMPANIES, KEYS)) {
            probes.add(Transaction.of(Operation.ofPut(record.getFirst(), record.getLast(), "3"))
                    .withId("probe-" + String.join("-", record)));
        }
        for (String key : List.of("review/0", "review/1")) {
            probes.add(Transaction.of(Operation.ofDelete(MOVE_SOURCE, key)).withId("probe-moved-" + key));
        }
        return probes.stream()
                .map(probe -> EncodedTransaction.of(probe.id(), probe)
                        .withAnnotation(Annotation.of(probe).withGuards(Set.of(Guard.TAKEDOWNS))))
                .toList();
    }

    /** Waits until the mirror has stored the origin's present version. */
    private void awaitMirror() {
        long version = origin.nodes.get("origin").getStatus().signedVersion() + 1;
        await().atMost(TIMEOUT)
                .until(() -> mirror.getServedVersion() >= version
                        && mirror.getReplica()
                                        .findCompleteManifest(mirror.getReplica()
                                                .getServedRoot()
                                                .header()
                                                .dataRoot())
                                != null);
    }

    private String runRestore(String options, int round, String target) throws IOException {
        return runCommand(formatRestore(options, round, target));
    }

    private String formatRestore(String options, int round, String target) throws IOException {
        return "restore --spec @network.json --directory @" + target + OFFLINE_KEYS + " "
                + options.replaceFirst("--archive (\\S+)/archive", "$0 --archive-key $1/network/offline/archive.key")
                        .replace("SOURCES", "@sources-" + round)
                        .replace("MIDDLE", String.valueOf(readMiddleHead(round).version()));
    }

    private StateHead readMiddleHead(int round) throws IOException {
        try (StateStore store =
                StateStore.open(directory.resolve("sources-" + round).resolve("middle"))) {
            return store.readHead();
        }
    }

    private Path getStore(String networkName) {
        return directory.resolve(networkName).resolve("origin/data/store");
    }

    private static void createArchive(Path parent, List<CommittedEntry> log, Path base) throws IOException {
        Files.createDirectories(parent.resolve("network/offline"));
        LogArchives.createArchive(parent, List.of(log), base).close();
    }

    private String runCommand(String commandLine) {
        CommandResult execution = executeCommand(commandLine);
        assertThat(execution.exitCode()).as(execution.toString()).isZero();
        return execution.output();
    }

    private CommandResult executeCommand(String commandLine) {
        return CommandResult.runInDirectory(directory, commandLine);
    }
}
