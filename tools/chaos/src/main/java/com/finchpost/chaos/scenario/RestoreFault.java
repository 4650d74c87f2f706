package com.finchpost.chaos.scenario;

import com.finchpost.chaos.device.StolenKey;
import com.finchpost.chaos.fault.ExtraOrigin;
import com.finchpost.chaos.workload.Readers;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.files.DurableFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.origin.setup.NetworkRestorer;
import com.finchpost.origin.setup.RestoreOptions;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.replica.enrolment.EnrolmentRequest;
import com.finchpost.replica.enrolment.MirrorStatement;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The loss of every origin disk, and a restore from a backup. Writers stop first, and at least one honest mirror has
 * the last write.
 *
 * @param recovery the procedure after a theft: a current backup, and no data from mirrors. Otherwise the backup lacks
 *     writes, removals and a mirror's revocation
 * @param rotatesKey whether the backup also lacks a key epoch
 * @param oldSigner whether one source signs the backup's data with the backup's key, from a huge version. Needs {@code rotatesKey}
 * @param laggingCount how many mirrors are cut off from before the last writes until the origin is lost
 * @param expiresRoots whether the outage lasts until every root has expired
 * @param restartsMirrors whether the mirrors with the last write restart during the outage
 */
record RestoreFault(
        boolean recovery,
        boolean rotatesKey,
        boolean oldSigner,
        int laggingCount,
        boolean expiresRoots,
        boolean restartsMirrors)
        implements Fault {
    /** What an operator reads from the metrics of the lost origin. */
    private record LastSigned(long keyEpoch, long version) {}

    static RestoreFault generateFault(ScenarioRun run) {
        boolean rotatesKey = run.random.nextBoolean();
        int mirrorCount = run.injector.listMirrors().size();
        return new RestoreFault(
                run.random.nextInt(5) == 0,
                rotatesKey,
                rotatesKey && run.random.nextBoolean(),
                run.selectOne(List.of(0, mirrorCount / 2, mirrorCount - 1)),
                run.random.nextBoolean(),
                run.random.nextBoolean());
    }

    @Override
    public void injectAround(ScenarioRun run, Action inner) throws IOException, InterruptedException {
        run.describeFault("restore", this);
        KeyScenarios.awaitReturningClient(run);
        NodeAddress revoked = enrolMirror(run);
        downloadBackup(run, getBackupDirectory(run));
        OriginConfig attacker =
                oldSigner ? KeyScenarios.createAttacker(run, "127.0.0.1:" + LoopbackPorts.findFreePort()) : null;
        if (rotatesKey) {
            KeyScenarios.rotateKey(run, false);
        }
        run.waiter.awaitVersion("honest mirrors serve a new write", run.listHonestMirrors(), run.waiter.awaitWrite());
        // A restore needs an honest copy of each shard.
        boolean fullMirrors = run.injector.getShardsPerMirror() == TreeLayout.DEFAULT_SHARD_COUNT;
        List<String> lagging = run.selectSome(run.injector.listMirrors(), fullMirrors ? laggingCount : 0);
        run.assignBehaviors(lagging, List.of(Behavior.UNREACHABLE));
        if (fullMirrors) {
            List<String> current = ClusterNode.listIds(run.listHonestMirrors());
            run.assignBehaviors(run.selectSome(current, current.size() / 3), Behavior.listFaults());
        }
        run.sleepSeconds(2, 4);
        long startTime = HistoryWriter.readTime();
        try (AdminClient admin = run.openAdminClient()) {
            admin.executeCommand(new OperatorCommand.RevokeMirror(revoked.id()));
        }
        run.recordDirectoryChange("mirror", revoked, false, startTime);
        try (var _ = run.workload.getWriters().pauseAllWriters()) {
            LastSigned lastSigned = loseOrigin(run);
            inner.runAction();
            try (ExtraOrigin signer = attacker == null ? null : run.injector.startExtraOrigin(attacker)) {
                if (signer != null) {
                    run.waiter.awaitStep(() -> signer.getStatus().signedVersion() > StolenKey.FIRST_FORGED_VERSION
                            ? null
                            : "the old key signs nothing");
                }
                replaceOrigin(
                        run,
                        lastSigned,
                        lagging,
                        attacker == null
                                ? List.of()
                                : List.of("http://" + attacker.server().listen()));
            }
        }
        KeyScenarios.awaitReturningClient(run);
    }

    /**
     * Restores a backup at another address while the origin signs. Unless that is refused, a client reads from the copy,
     * and must then still read from the origin.
     */
    static void rehearseRestore(ScenarioRun run, Action inner) throws IOException, InterruptedException {
        run.describeFault("restore drill", "");
        downloadBackup(run, getBackupDirectory(run));
        NodeSpec node = MembershipScenarios.createNodeSpec(
                "drill", run.cluster.getOrigins().getFirst().region());
        var drill = new NetworkFiles(getBackupDirectory(run).resolveSibling("drill"));
        if (tryRestore(run, node, drill)) {
            try (var _ = run.injector.startExtraOrigin(
                    OriginConfig.readFile(drill.getNodeFiles(node.id()).getConfigFile()))) {
                for (Readers readers : run.workload.getReaders()) {
                    String name = readers.createClientName("drill-reader");
                    run.waiter.awaitStep(() -> readers.lookupWithState(name, List.of(node.toAddress())) > 0
                            ? null
                            : "the drill serves nothing");
                    readers.lookupWithState(name, run.cluster.getClientConfig().origins());
                }
            }
        }
        DurableFiles.deleteRecursively(drill.directory());
        inner.runAction();
    }

    static void downloadBackup(ScenarioRun run, Path directory) throws IOException, InterruptedException {
        DurableFiles.deleteRecursively(directory);
        try (AdminClient admin = run.openAdminClient()) {
            admin.downloadBackup(directory, (_, _) -> {});
        }
    }

    private static boolean tryRestore(ScenarioRun run, NodeSpec node, NetworkFiles target) throws InterruptedException {
        try {
            restoreBackup(run, List.of(node), List.of(), false, null, target);
            return true;
        } catch (IOException | IllegalArgumentException | IllegalStateException e) {
            run.describeFault("refused restore drill", e.getMessage());
            return false;
        }
    }

    /** Returns the first version that the restored origin signs. */
    private static long restoreBackup(
            ScenarioRun run,
            List<NodeSpec> nodes,
            List<String> extraUrls,
            boolean recovery,
            @Nullable LastSigned minimum,
            NetworkFiles target)
            throws IOException, InterruptedException {
        List<SigningKey> offlineKeys = KeyScenarios.readOfflineKeys(run);
        var options = new RestoreOptions(
                getBackupDirectory(run),
                null,
                createSpec(run, nodes),
                extraUrls,
                !recovery,
                minimum == null || recovery ? null : minimum.version(),
                null,
                minimum == null ? null : minimum.keyEpoch(),
                false,
                null);
        return new NetworkRestorer(options, current -> NextEpoch.generate(current, offlineKeys, recovery))
                .restoreNetwork(target.directory(), _ -> true, (_, _) -> {})
                .nextVersion();
    }

    private LastSigned loseOrigin(ScenarioRun run) throws IOException, InterruptedException {
        run.waiter.awaitResolvedWrites();
        long signedVersion = run.injector.listOrigins().stream()
                .flatMap(id -> run.injector.fetchStatus(id).stream())
                .mapToLong(OriginStatus::signedVersion)
                .max()
                .orElseThrow();
        long keyEpoch = fetchKeyEpoch(run);
        if (recovery) {
            downloadBackup(run, getBackupDirectory(run));
        } else {
            run.waiter.awaitVersion("honest mirrors serve the last write", run.listHonestMirrors(), signedVersion);
        }
        run.killNodes(run.injector.listOrigins());
        return new LastSigned(keyEpoch, signedVersion);
    }

    private void replaceOrigin(ScenarioRun run, LastSigned lastSigned, List<String> lagging, List<String> extraUrls)
            throws IOException, InterruptedException {
        List<ClusterNode> honest = run.listHonestMirrors();
        List<String> restarted = restartsMirrors ? ClusterNode.listIds(honest) : List.of();
        if (expiresRoots) {
            ClockFaults.advanceTime(run, ClockFaults.PAST_EXPIRY);
        }
        run.killNodes(restarted);
        run.injector.startNodes(restarted);
        for (String id : restarted) {
            run.waiter.awaitCondition(
                    "a mirror starts without the origin",
                    () -> run.cluster
                                    .getProbe()
                                    .fetchPath(run.cluster.getNode(id), "/healthz")
                                    .join()
                                    .isPresent()
                            ? null
                            : id + " does not answer");
        }
        run.cluster.setBehavior(lagging, Behavior.HONEST);
        List<NodeSpec> nodes = describeOrigins(run);
        var restored = new NetworkFiles(getBackupDirectory(run).resolveSibling("restored"));
        long nextVersion;
        try {
            nextVersion = restoreBackup(run, nodes, extraUrls, recovery, null, restored);
        } catch (IOException e) {
            // The operator states the minimums only when the command asks for them.
            if (!String.valueOf(e.getMessage()).contains("--min-key-epoch")) {
                throw e;
            }
            run.describeFault("refused restore", e.getMessage());
            nextVersion = restoreBackup(run, nodes, extraUrls, recovery, lastSigned, restored);
        }
        run.injector.installNetwork(restored);
        run.injector.startNodes(run.injector.listOrigins());
        run.workload.getWriters().reconnectToOrigin(run.cluster.getAdminConfig());
        // Clients read the restored records before any is overwritten.
        run.waiter.awaitVersion("honest mirrors follow the restored origin", honest, nextVersion);
        run.sleepSeconds(2, 3);
    }

    private static NodeAddress enrolMirror(ScenarioRun run) throws IOException, InterruptedException {
        long startTime = HistoryWriter.readTime();
        ClusterNode origin = run.cluster.getOrigins().getFirst();
        var mirror = new NodeAddress("revoked-" + startTime, run.injector.reserveUnusedUrl(), origin.region(), 1);
        SigningKey key = SigningKey.generate(mirror.id());
        var statement = new MirrorStatement(
                mirror.id(), key.getVerifierKey().toString(), mirror.url(), mirror.region(), 1L << 30, 1, 1, null);
        try (AdminClient admin = run.openAdminClient();
                NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
                HttpTransport transport = runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE)) {
            String secret = admin.createInvitation(
                            mirror.id(),
                            1,
                            Instant.now().plus(run.injector.getTimeJump()).plus(Duration.ofDays(14)))
                    .secret();
            HttpRequest request = HttpRequest.post(
                    origin.url() + EnrolmentRequest.PATH,
                    EnrolmentRequest.sign(statement, getNetworkId(run), key, secret)
                            .encode());
            run.waiter.awaitCondition(
                    "a mirror enrols",
                    () -> transport
                                    .send(request)
                                    .handle((response, failure) -> failure == null && response.status() == 200)
                                    .join()
                            ? null
                            : "the request fails");
        }
        run.recordDirectoryChange("mirror", mirror, true, startTime);
        return mirror;
    }

    static long fetchKeyEpoch(ScenarioRun run) throws IOException, InterruptedException {
        try (AdminClient admin = run.openAdminClient()) {
            return admin.fetchOverview().decodeTrustRoots().getLast().getKeyEpoch();
        }
    }

    static List<NodeSpec> describeOrigins(ScenarioRun run) throws IOException {
        List<NodeSpec> nodes = new ArrayList<>();
        for (ClusterNode node : run.cluster.getOrigins()) {
            nodes.add(MembershipScenarios.describeNode(
                    node, run.injector.getDisk(node.id()).readConfig()));
        }
        return nodes;
    }

    static NetworkSpec createSpec(ScenarioRun run, List<NodeSpec> nodes) throws IOException {
        OriginSettings settings = run.injector
                .getDisk(run.injector.listOrigins().getFirst())
                .readConfig()
                .settings();
        return new NetworkSpec(
                NetworkSpec.FORMAT,
                getNetworkId(run),
                nodes,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                true,
                false,
                settings);
    }

    private static String getNetworkId(ScenarioRun run) {
        return run.cluster.getClientConfig().decodeTrustRoot().policy().networkId();
    }

    private static Path getBackupDirectory(ScenarioRun run) {
        return run.cluster.getNetworkFiles().directory().resolveSibling("backup");
    }
}
