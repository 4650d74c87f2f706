package com.finchpost.chaos.scenario;

import com.finchpost.chaos.device.StolenKey;
import com.finchpost.chaos.response.MisissuedRoot;
import com.finchpost.chaos.workload.Readers;
import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.setup.ReplicatedLogs;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Rotation, misuse and theft of the online key. */
final class KeyScenarios {
    private KeyScenarios() {}

    /** A third of the epochs are recoveries. Half of the time, the leader dies before the first root of the new epoch is released. */
    static void changeEpoch(ScenarioRun run, Fault.Action inner) throws IOException, InterruptedException {
        boolean recovery = run.random.nextInt(3) == 0;
        run.describeFault(recovery ? "key recovery" : "key rotation", "");
        rotateKey(run, recovery);
        if (run.random.nextBoolean()) {
            List<String> leader = run.selectOrigins(1, true);
            run.killNodes(leader);
            run.injector.startNodes(leader);
            run.waiter.awaitReadyOrigins();
        }
        inner.runAction();
    }

    /** The devices take a step while their mirrors have the current key, which those keep after its recovery. */
    static void leakAndRecoverKey(ScenarioRun run, Fault.Action inner) throws IOException, InterruptedException {
        run.describeFault("stolen key", "");
        leakKey(run);
        run.runDeviceSteps();
        rotateKey(run, true);
        run.waiter.awaitVersion("origin nodes serve a new write", run.cluster.getOrigins(), run.waiter.awaitWrite());
        inner.runAction();
    }

    /** Starts an epoch, and gives its key to the devices' mirrors. */
    static void leakKey(ScenarioRun run) throws IOException, InterruptedException {
        NextEpoch next = rotateKey(run, false);
        long epoch = next.trustRoot().getKeyEpoch();
        run.history.appendEvent(new Event.StolenKey(epoch, HistoryWriter.readTime(), StolenKey.FIRST_FORGED_VERSION));
        run.devices.setStolenKey(new StolenKey(epoch, next.onlineKey()));
        run.waiter.awaitVersion("honest mirrors serve a new write", run.listHonestMirrors(), run.waiter.awaitWrite());
    }

    /** A client misses a few epochs, or more than one response holds, and returns when all mirrors but one lie. */
    static void rotateWhileClientIsOffline(ScenarioRun run) throws IOException, InterruptedException {
        awaitReturningClient(run);
        for (int remaining = run.selectOne(List.of(3, 5, TrustChain.MAX_ENCODED_ROOTS + 2));
                remaining > 0;
                remaining--) {
            rotateKey(run, run.random.nextInt(6) == 0);
            if (remaining == 2) {
                List<String> mirrors = run.injector.listMirrors();
                run.assignBehaviors(run.selectSome(mirrors, mirrors.size() - 1), MirrorScenarios.FORGING_BEHAVIORS);
            }
        }
        awaitReturningClient(run);
    }

    /** Offers each client every defect under the current online key, and the previous epoch under its own, retired key. */
    static void misissueRoots(ScenarioRun run) throws IOException, InterruptedException {
        SigningKey retiredKey = rotateKey(run, false).onlineKey();
        SigningKey currentKey = rotateKey(run, false).onlineKey();
        long version = run.waiter.awaitWrite();
        offerRoot(run, MisissuedRoot.Defect.PREVIOUS_EPOCH, retiredKey, version);
        for (MisissuedRoot.Defect defect : MisissuedRoot.Defect.values()) {
            offerRoot(run, defect, currentKey, version);
        }
    }

    /**
     * An attacker takes over one node's address, and signs huge version numbers over an old backup, whose removed records
     * mirrors and clients then accept. The attacker keeps running after the recovery.
     */
    static void stealKey(ScenarioRun run) throws IOException, InterruptedException {
        String compromisedNodeId = run.injector.listOrigins().getLast();
        OriginConfig attacker = createAttacker(
                run,
                run.injector.getDisk(compromisedNodeId).readConfig().server().listen());
        run.sleepSeconds(3, 5);
        // Mirrors leave a genuine node only when it fails.
        run.killNodes(run.injector.listOrigins());
        try (var _ = run.injector.startExtraOrigin(attacker)) {
            for (Readers readers : run.workload.getReaders()) {
                run.waiter.awaitStep(() -> readers.lookupAsReturningClient() >= StolenKey.FIRST_FORGED_VERSION
                        ? null
                        : "no mirror serves a forged version");
            }
            run.injector.startNodes(run.listOtherOrigins(List.of(compromisedNodeId)));
            run.waiter.awaitWrite();
            run.sleepSeconds(2, 6);
            rotateKey(run, true);
            long version = run.waiter.awaitWrite();
            run.waiter.awaitVersion("honest mirrors discard the forged versions", run.listHonestMirrors(), version);
            run.waiter.awaitClients("a client discards its forged floor", Readers::lookupAsReturningClient, version);
            run.sleepSeconds(3, 5);
        }
        run.injector.startNodes(List.of(compromisedNodeId));
        run.waiter.awaitClients(
                "a client discards its forged floor", Readers::lookupAsBrowser, run.waiter.awaitWrite());
    }

    static void awaitReturningClient(ScenarioRun run) throws IOException, InterruptedException {
        run.waiter.awaitClients(
                "a client that was offline catches up through mirrors",
                Readers::lookupAsReturningClient,
                run.waiter.awaitWrite());
    }

    static List<SigningKey> readOfflineKeys(ScenarioRun run) throws IOException {
        List<SigningKey> keys = new ArrayList<>();
        while (keys.size()
                < run.cluster.getClientConfig().decodeTrustRoot().policy().threshold()) {
            keys.add(KeyFiles.readKey(run.cluster.getNetworkFiles().getOfflineKeyFile(keys.size() + 1)));
        }
        return keys;
    }

    static NextEpoch rotateKey(ScenarioRun run, boolean recovery) throws IOException, InterruptedException {
        try (AdminClient admin = run.openAdminClient()) {
            NextEpoch next = NextEpoch.generate(
                    admin.fetchOverview().decodeTrustRoots().getLast(), readOfflineKeys(run), recovery);
            admin.rotateKey(next);
            return next;
        }
    }

    private static void offerRoot(ScenarioRun run, MisissuedRoot.Defect defect, SigningKey key, long minVersion)
            throws IOException, InterruptedException {
        for (Readers readers : run.workload.getReaders()) {
            run.waiter.awaitCondition(
                    "a client adopts the new key epoch",
                    () -> readers.offerMisissuedRoot(defect, key, minVersion) ? null : "its lookups fail");
        }
    }

    /** Creates a one-node origin from a backup and the secret of the last origin node, and declares the theft. */
    static OriginConfig createAttacker(ScenarioRun run, String listenAddress) throws IOException, InterruptedException {
        String compromisedNodeId = run.injector.listOrigins().getLast();
        OriginConfig stolen = run.injector.getDisk(compromisedNodeId).readConfig();
        NodeFiles files = run.cluster.getNetworkFiles().getNodeFiles("attacker");
        String peerAddress = "127.0.0.1:" + LoopbackPorts.findFreePort();
        OriginConfig config = stolen.withNode(
                compromisedNodeId,
                files.directory().toString(),
                ServerConfig.of(listenAddress),
                new OriginConfig.Cluster(
                        "attacker",
                        peerAddress,
                        List.of(new Member(compromisedNodeId, peerAddress)),
                        false,
                        null,
                        null));
        RestoreFault.downloadBackup(run, files.getStoreDirectory());
        Files.copy(stolen.getFiles().getClusterSecretFile(), files.getClusterSecretFile());
        try (StateStore store = StateStore.open(files.getStoreDirectory())) {
            ControlState control = store.readControlState();
            // Without credentials, the attacker acknowledges no write.
            store.writeInitialState(
                    new ControlState(
                            control.keyEpochs(),
                            Map.of(),
                            Map.of(),
                            control.mirrors(),
                            control.origins(),
                            control.sharding(),
                            Map.of()),
                    StolenKey.FIRST_FORGED_VERSION,
                    store.readHead().timestampMillis());
            run.history.appendEvent(new Event.StolenKey(
                    control.listTrustRoots().getLast().getKeyEpoch(),
                    HistoryWriter.readTime(),
                    StolenKey.FIRST_FORGED_VERSION));
        }
        ReplicatedLogs.format(config.toLogConfig());
        return config;
    }
}
