package com.finchpost.chaos.fault;

import static com.finchpost.chaos.fault.Commands.runCommand;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.replica.BinaryParameters;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Owns a local cluster, and injects single faults into it. One thread uses it; another may close it. */
public final class FaultInjector implements Closeable {
    private final LocalCluster cluster;
    private final Closer resources = Closer.create();
    private final PeerLinks links;
    private final int shardsPerMirror;
    private final Map<String, LoopDisk> loopDiskById = new HashMap<>();
    private final Map<Long, Debugger> debuggerByPid = new HashMap<>();
    private final Set<String> revokedIds = new HashSet<>();
    private Duration timeJump = Duration.ZERO;
    private boolean closed;

    /** Takes ownership of {@code cluster}, which has not been started. */
    public FaultInjector(LocalCluster cluster, double mirrorCoverage) throws IOException {
        shardsPerMirror = (int) Math.ceil(mirrorCoverage * TreeLayout.DEFAULT_SHARD_COUNT);
        this.cluster = cluster;
        links = resources.register(new PeerLinks(cluster));
        listOrigins().forEach(id -> resources.register((Closeable) getDisk(id)::deleteRuntimeDirectory));
    }

    public synchronized void startCluster(boolean usesLoopDisks) throws IOException {
        if (usesLoopDisks) {
            for (String id : listOrigins()) {
                Files.createDirectories(cluster.getNodeDirectory(id).getDataDirectory());
                loopDiskById.put(id, resources.register(new LoopDisk(cluster.getNodeDirectory(id))));
            }
        }
        cluster.startAll();
    }

    @Override
    public synchronized void close() throws IOException {
        if (!closed) {
            closed = true;
            try (resources) {
                cluster.close();
            }
        }
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public int getShardsPerMirror() {
        return shardsPerMirror;
    }

    public PeerLinks getLinks() {
        return links;
    }

    public OriginDisk getDisk(String id) {
        return new OriginDisk(cluster.getNodeDirectory(id));
    }

    public LoopDisk getLoopDisk(String id) {
        return requireNonNull(loopDiskById.get(id));
    }

    public List<String> listOrigins() {
        return ClusterNode.listIds(cluster.getOrigins());
    }

    public List<String> listMirrors() {
        return ClusterNode.listIds(cluster.getMirrors());
    }

    /** Returns the shields that have not been revoked. */
    public List<ClusterNode> listShields() {
        return cluster.getShields().stream()
                .filter(shield -> !isRevoked(shield.id()))
                .toList();
    }

    public void markRevoked(String id) {
        revokedIds.add(id);
    }

    public boolean isRevoked(String id) {
        return revokedIds.contains(id);
    }

    public SigningKey readShieldKey(ClusterNode shield) throws IOException {
        return SigningKey.parsePrivate(Files.readString(
                cluster.getNodeDirectory(shield.id()).getDataDirectory().resolve("mirror.key")));
    }

    /** Returns a proof that {@code shield} has signed itself, unverified. */
    public Optional<TimeProof> fetchOwnProof(ClusterNode shield) throws IOException {
        String target = ReadPaths.TIME + "?nonce=" + BinaryParameters.encode(new byte[Hash.BYTES])
                + AcceptedProofs.ORIGIN_OR_DELEGATED.formatQuerySuffix();
        byte[] body = cluster.getProbe().fetchPath(shield, target).join().orElse(null);
        if (body == null) {
            return Optional.empty();
        }
        try {
            VerifierKey key = readShieldKey(shield).getVerifierKey();
            return Optional.of(TimeProof.decode(body))
                    .filter(proof -> proof.delegation() != null
                            && proof.delegation().key().equals(key));
        } catch (VerificationException _) {
            return Optional.empty();
        }
    }

    public Optional<OriginStatus> fetchStatus(String originId) {
        return cluster.getProbe()
                .fetchPath(cluster.getNode(originId), OriginStatus.PATH)
                .join()
                .map(body -> Json.decode(body, OriginStatus.class));
    }

    public synchronized void startNodes(List<String> ids) throws IOException {
        checkState(!closed, "the cluster is closed");
        cluster.startNodes(ids);
    }

    public ExtraOrigin startExtraOrigin(OriginConfig config) throws IOException {
        return new ExtraOrigin(config, timeJump);
    }

    /** Returns a loopback URL that refuses connections until this injector is closed. */
    public String reserveUnusedUrl() throws IOException {
        Socket socket = resources.register(new Socket());
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return "http://127.0.0.1:" + socket.getLocalPort();
    }

    /** Replaces the files of the stopped origin nodes, and the operator's, with those of a restored network. */
    public void installNetwork(NetworkFiles restored) throws IOException {
        for (String id : listOrigins()) {
            getDisk(id).deleteRuntimeDirectory();
            cluster.wipeNode(id);
        }
        OriginDisk.moveFiles(restored.directory(), cluster.getNetworkFiles().directory());
        links.writeDialOverrides();
    }

    public Breakpoint setBreakpoint(String id, Breakpoint.Location location) throws IOException {
        long pid = getPid(id);
        if (!debuggerByPid.containsKey(pid)) {
            debuggerByPid.put(pid, new Debugger(pid));
        }
        return debuggerByPid.get(pid).setBreakpoint(location);
    }

    public void sendSignal(String signal, List<String> ids) throws IOException {
        for (String id : ids) {
            runCommand("kill", "-s", signal, getPid(id));
        }
    }

    /** Makes the node's writes beyond {@code limit}, a byte count or {@code unlimited}, fail in every file. */
    public void limitFileSize(String id, String limit) throws IOException {
        try {
            runCommand("prlimit", "--pid", getPid(id), "--fsize=" + limit + ":");
        } catch (IOException e) {
            if (cluster.isRunning(id)) {
                throw e;
            }
        }
    }

    /** Returns the true time minus this machine's. */
    public Duration getTimeJump() {
        return timeJump;
    }

    public void setClockError(String id, Duration error) throws IOException {
        cluster.setClockOffset(id, timeJump.plus(error));
    }

    public void advanceAllClocks(Duration duration) throws IOException {
        timeJump = timeJump.plus(duration);
        for (ClusterNode node : cluster.getNodes()) {
            setClockError(node.id(), Duration.ZERO);
        }
    }

    private long getPid(String id) throws IOException {
        return cluster.findProcess(id)
                .orElseThrow(() -> new IOException(id + " has exited"))
                .pid();
    }
}
