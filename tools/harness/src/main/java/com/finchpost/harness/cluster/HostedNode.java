package com.finchpost.harness.cluster;

import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.fault.FaultyMirror;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.origin.OriginNode;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.ChannelCustomizer;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Keeps one node of a {@link NodeProcess} in the state that its {@link NodeControl} requests. */
final class HostedNode {
    private final NodeDirectory files;
    private final NodeRuntime runtime;
    private final @Nullable FaultyMirror mirror;
    private volatile long clockOffsetMillis;
    private @Nullable OriginNode origin;
    private NodeControl.@Nullable Acknowledgement acknowledged;
    private boolean hasSynced;

    HostedNode(
            NodeDirectory files, ClusterNode.Role role, NodeRuntime sharedRuntime, ChannelCustomizer clientCustomizer)
            throws IOException {
        this.files = files;
        InstantSource offsetClock = () -> Instant.now().plusMillis(clockOffsetMillis);
        runtime = sharedRuntime.withClock(offsetClock.withZone(ZoneOffset.UTC)).withClientCustomizer(clientCustomizer);
        mirror = role != ClusterNode.Role.ORIGIN
                ? new FaultyMirror(MirrorConfig.readFile(files.getMirrorConfigFile()), runtime, clientCustomizer)
                : null;
    }

    void applyControl() throws IOException {
        NodeControl control = files.readControl();
        clockOffsetMillis = control.clockOffsetMillis();
        if (mirror == null && origin == null) {
            origin = OriginNode.start(OriginConfig.readFile(files.getOriginConfigFile()), runtime);
        }
        if (origin != null) {
            // Throws if the node has failed.
            origin.getTermination().getNow(null);
        }
        var acknowledgement =
                new NodeControl.Acknowledgement(control.revision(), mirror == null || controlMirror(mirror, control));
        if (!acknowledgement.equals(acknowledged)) {
            files.writeAcknowledgement(acknowledgement);
            acknowledged = acknowledgement;
        }
    }

    /** Returns whether the mirror is ready. It stays honest until it has synced, so that it has data to lie about. */
    private boolean controlMirror(FaultyMirror faultyMirror, NodeControl control) throws IOException {
        if (!control.running()) {
            faultyMirror.close();
            hasSynced = false;
            return false;
        }
        hasSynced = control.behavior() != Behavior.OFFLINE && (hasSynced || faultyMirror.isSynced());
        boolean ready =
                hasSynced || control.behavior() == Behavior.OFFLINE || control.behavior() == Behavior.UNREACHABLE;
        faultyMirror.applyBehavior(ready ? control.behavior() : Behavior.HONEST);
        return ready;
    }
}
