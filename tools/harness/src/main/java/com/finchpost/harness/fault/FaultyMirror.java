package com.finchpost.harness.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.harness.network.PacketLoss;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.MirrorNode;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.Replica;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.ChannelCustomizer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A real {@link MirrorNode} with a switchable {@link Behavior}. One thread calls {@link #applyBehavior} periodically. */
public final class FaultyMirror implements Closeable {
    /** How long a vanishing or churning mirror is up, and then down. */
    private static final Duration HALF_CYCLE = Duration.ofSeconds(20);

    private final MirrorConfig config;
    private final NodeRuntime runtime;
    private volatile Behavior effectiveBehavior = Behavior.HONEST;
    private volatile @Nullable PinnedVersion oldVersion;
    private volatile @Nullable MirrorNode node;
    private @Nullable Closeable faultResource;
    private long pinnedNanos;

    public FaultyMirror(MirrorConfig config, NodeRuntime runtime, ChannelCustomizer clientCustomizer) {
        this.config = config;
        PacketLoss loss = new PacketLoss(() -> effectiveBehavior == Behavior.UNREACHABLE);
        this.runtime = runtime.withHandlerDecorator(
                        new FaultDecorator(() -> effectiveBehavior, () -> oldVersion, this::getNewestRoot))
                .withServerCustomizer(loss)
                .withClientCustomizer(loss.andThen(clientCustomizer));
    }

    /** Starts or stops the node as {@code behavior} requires at this moment. */
    public void applyBehavior(Behavior behavior) throws IOException {
        Behavior next = switch (behavior) {
            case VANISH -> isInDownPhase() ? Behavior.UNREACHABLE : Behavior.HONEST;
            case CHURN -> isInDownPhase() ? Behavior.OFFLINE : Behavior.HONEST;
            default -> behavior;
        };
        if (next != effectiveBehavior) {
            releaseFaultResources();
            if (next == Behavior.OFFLINE) {
                stopNode();
                faultResource = bindSilentSocket();
            } else if (next == Behavior.OCCUPY_SLOTS) {
                faultResource = SlotOccupier.start(config, runtime);
            }
            effectiveBehavior = next;
        }
        if (next != Behavior.OFFLINE) {
            if (node == null) {
                node = MirrorNode.start(config, runtime);
            }
            updateOldVersion(node.getReplica());
        }
    }

    public boolean isSynced() {
        MirrorNode current = node;
        return current != null && current.isSynced();
    }

    /** Stops without draining. {@link #applyBehavior} starts the mirror again. */
    @Override
    public void close() throws IOException {
        releaseFaultResources();
        stopNode();
        effectiveBehavior = Behavior.HONEST;
    }

    private void updateOldVersion(Replica replica) {
        boolean needsPin = switch (effectiveBehavior) {
            case FREEZE, ROLLBACK, MIX_VERSIONS -> oldVersion == null;
            case LAG -> oldVersion == null || System.nanoTime() - pinnedNanos > FaultDecorator.LAG.toNanos();
            default -> false;
        };
        if (needsPin) {
            replaceOldVersion(PinnedVersion.capture(replica));
            pinnedNanos = System.nanoTime();
        }
    }

    private void replaceOldVersion(@Nullable PinnedVersion replacement) {
        PinnedVersion previous = oldVersion;
        oldVersion = replacement;
        if (previous != null) {
            previous.snapshot().close();
        }
    }

    private @Nullable SignedRoot getNewestRoot() {
        MirrorNode current = node;
        return current == null ? null : current.getReplica().getActiveRoot();
    }

    private boolean isInDownPhase() {
        long phaseMillis = Hash.digest(config.id().getBytes(UTF_8)).getBucketIndex(Limits.MAX_BUCKET_BITS);
        return (System.currentTimeMillis() + phaseMillis) / HALF_CYCLE.toMillis() % 2 == 1;
    }

    /** Listens without accepting: callers wait for their timeout, as they would for a machine that is switched off. */
    private Closeable bindSilentSocket() throws IOException {
        URI address = URI.create("tcp://" + config.server().listen());
        return new ServerSocket(address.getPort(), 1, InetAddress.getByName(address.getHost()));
    }

    private void releaseFaultResources() throws IOException {
        replaceOldVersion(null);
        if (faultResource != null) {
            faultResource.close();
            faultResource = null;
        }
    }

    private void stopNode() throws IOException {
        MirrorNode current = node;
        node = null;
        if (current != null) {
            current.close(Duration.ZERO);
        }
    }
}
