package com.finchpost.origin.rootlog;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.OnlineKeySource;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.state.OnlineSigner;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.replica.rootlog.LogEndpoints;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Metrics;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** On the leader, has the witnesses cosign a checkpoint of the log of roots, and replicates it. Not thread-safe. */
public final class CheckpointPublisher {
    private static final int VERSIONS_PER_CHECKPOINT = 10;

    /** The last checkpoints of this many earlier key epochs are submitted too. */
    private static final int CLOSED_LOG_COUNT = 2;

    private final ReplicatedState state;
    private final OriginLogStore store;
    private final OnlineKeySource keySource;
    private final @Nullable WitnessPolicy policy;
    private final List<WitnessClient> witnesses;

    /** The newest replicated checkpoint, for the gauges of every node. */
    private volatile @Nullable Checkpoint published;

    public CheckpointPublisher(
            ReplicatedState state, OnlineKeySource keySource, @Nullable WitnessPolicy policy, HttpTransport transport) {
        this.state = state;
        this.keySource = keySource;
        this.policy = policy;
        store = new OriginLogStore(state);
        witnesses = policy == null
                ? List.of()
                : policy.members().stream()
                        .map(member -> new WitnessClient(member, transport, store))
                        .toList();
    }

    /** Returns the interval of {@link #publishCheckpoints}: 10 s, or down to 1 s if versions are more frequent than the default. */
    public static Duration computeInterval(OriginSettings settings) {
        return Duration.ofMillis(
                Math.clamp((long) VERSIONS_PER_CHECKPOINT * settings.versionIntervalMillis(), 1_000, 10_000));
    }

    public void registerRoutes(HttpServer server, Executor diskExecutor) {
        new LogEndpoints(store).registerRoutes(server, diskExecutor);
        LogEndpoints.registerSizeGauge(server.getMetrics(), () -> published);
        Metrics metrics = server.getMetrics();
        metrics.registerGauge(
                "finchpost_origin_missing_cosignatures",
                "Cosignatures that the newest checkpoint lacks for the quorum of witnesses.",
                () -> policy == null
                        ? 0
                        : Math.max(
                                0,
                                policy.quorum()
                                        - witnesses.stream()
                                                .filter(this::hasCosigned)
                                                .count()));
        metrics.registerGauge(
                "finchpost_origin_conflicting_witnesses",
                "On the leader, witnesses that have cosigned a history that the origin did not produce.",
                () -> state.log().isLeader()
                        ? witnesses.stream().filter(WitnessClient::hasConflict).count()
                        : 0);
        for (WitnessClient witness : witnesses) {
            metrics.registerGauge(
                    "finchpost_origin_witness_cosigned",
                    "1 if the newest checkpoint has this witness's cosignature.",
                    () -> hasCosigned(witness) ? 1 : 0,
                    "witness",
                    witness.getKey().name());
        }
    }

    public void publishCheckpoints() throws InterruptedException {
        PublishedCheckpoint newest = store.readCheckpoint(store.findNewestKeyEpoch());
        published = newest == null ? null : newest.checkpoint();
        if (!state.log().isLeader()) {
            return;
        }
        OnlineSigner signer = OnlineSigner.of(state.requireControl(), keySource);
        Checkpoint current = store.signCheckpoint(signer).orElse(null);
        if (current == null) {
            return;
        }
        // First, because a witness refuses a log once it has cosigned a later one.
        for (long keyEpoch = Math.max(1, signer.keyEpoch() - CLOSED_LOG_COUNT);
                keyEpoch < signer.keyEpoch();
                keyEpoch++) {
            PublishedCheckpoint closed = store.readCheckpoint(keyEpoch);
            if (closed != null) {
                publishCheckpoint(closed.checkpoint(), signer);
            }
        }
        publishCheckpoint(current, signer);
    }

    private boolean hasCosigned(WitnessClient witness) {
        return Optional.ofNullable(published)
                .flatMap(witness.getKey()::findCosignature)
                .isPresent();
    }

    private void publishCheckpoint(Checkpoint checkpoint, OnlineSigner signer) throws InterruptedException {
        SignedNote note = checkpoint.note();
        for (SignedNote.Signature cosignature :
                collectCosignatures(checkpoint, checkpoint.keyEpoch() < signer.keyEpoch())) {
            note = note.getSignatureCount() < SignedNote.MAX_SIGNATURES ? note.addSignature(cosignature) : note;
        }
        var next = PublishedCheckpoint.sign(checkpoint.withNote(note), signer.key());
        if (next.supersedes(store.readCheckpoint(checkpoint.keyEpoch()))) {
            var _ = state.commitEntry(new LogEntry.RootCheckpoint(next));
        }
    }

    private List<SignedNote.Signature> collectCosignatures(Checkpoint checkpoint, boolean isClosed)
            throws InterruptedException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Optional<SignedNote.Signature>>> requests =
                    Lists.transform(witnesses, witness -> () -> witness.requestCosignature(checkpoint, isClosed));
            return executor.invokeAll(requests).stream()
                    .filter(request -> request.state() == Future.State.SUCCESS)
                    .flatMap(request -> request.resultNow().stream())
                    .toList();
        }
    }
}
