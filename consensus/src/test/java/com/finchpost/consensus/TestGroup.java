package com.finchpost.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.setup.ReplicatedLogs;
import com.finchpost.files.DurableFiles;
import com.finchpost.transport.LoopbackPorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.platform.commons.support.ReflectionSupport;

/** Nodes n0, n1, ... in one JVM, with a proxy on each directed link. n0 is formatted. */
public final class TestGroup implements AutoCloseable {

    private record Link(Node source, Node target) {}

    public final class Node {
        final String id = "n" + nodes.size();
        final Path disk = root.resolve(id);
        final int port;
        String host = "127.0.0.1";
        PeerTls tls;
        Path runtimeDirectory = runtimeRoot.resolve(id);
        volatile ReplicatedLog log;
        public volatile ListStateMachine state;

        Node() throws IOException {
            port = LoopbackPorts.findFreePort();
        }

        public Member toMember() {
            return new Member(id, host + ":" + port);
        }

        LogConfig createConfig() throws IOException {
            Map<String, String> dialOverrides = new HashMap<>();
            for (Node peer : usesProxies ? members : List.<Node>of()) {
                Link link = new Link(this, peer);
                if (!proxies.containsKey(link)) {
                    proxies.put(link, new TcpProxy(peer.port, oneWayDelay));
                }
                dialOverrides.put(peer.id, proxies.get(link).getAddress());
            }
            return new LogConfig(
                    "test",
                    id,
                    members.stream().map(Node::toMember).toList(),
                    toMember().address(),
                    dialOverrides,
                    disk.resolve("log"),
                    runtimeDirectory,
                    tls,
                    retainedEntryCount);
        }

        public void start() throws IOException {
            state = new ListStateMachine(disk);
            log = ReplicatedLogs.start(createConfig(), state);
        }

        public void stop() {
            ReplicatedLog stopping = log;
            log = null;
            if (stopping != null) {
                stopping.close();
                if (state.fatalError.isDone()) {
                    fatalErrors.add(state.fatalError.resultNow());
                }
            }
        }

        /** Stops the node as a reboot of its machine does. */
        public void stopAndDeleteMarker() throws IOException {
            stop();
            DurableFiles.deleteRecursively(runtimeDirectory);
        }

        /** Copies the disk between a stop and a start. */
        Path copyDisk() throws IOException {
            stop();
            Path copy = root.resolve("copy-" + UUID.randomUUID());
            copyTree(disk, copy);
            start();
            return copy;
        }

        void restoreDisk(Path copy) throws IOException {
            DurableFiles.deleteRecursively(disk);
            copyTree(copy, disk);
        }

        public List<Path> listFiles(String prefix) throws IOException {
            try (Stream<Path> files = Files.walk(disk)) {
                return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                        .toList();
            }
        }

        void awaitWaitReason(String text) {
            awaitCondition()
                    .untilAsserted(
                            () -> assertThat(log.getStatus().waitReason()).contains(text));
        }
    }

    public final List<Node> nodes = new ArrayList<>();
    final List<Node> members = new ArrayList<>();
    private final List<Throwable> fatalErrors = new ArrayList<>();
    int retainedEntryCount = LogConfig.DEFAULT_RETAINED_ENTRY_COUNT;
    Duration oneWayDelay = Duration.ZERO;
    boolean usesProxies = true;
    private final Path root;
    private final Path runtimeRoot = Files.createTempDirectory(Path.of("/dev/shm"), "finchpost-consensus");
    private final Map<Link, TcpProxy> proxies = new HashMap<>();

    public TestGroup(Path root, int nodeCount) throws IOException {
        this.root = root;
        for (int i = 0; i < nodeCount; i++) {
            addNode();
        }
    }

    public static ConditionFactory awaitCondition() {
        return Awaitility.await()
                .dontCatchUncaughtExceptions()
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(20))
                .atMost(Duration.ofMinutes(1));
    }

    /** Follows a path of private fields. */
    public static Object readField(Object owner, String... names) throws Exception {
        Object value = owner;
        for (String name : names) {
            value = ReflectionSupport.tryToReadFieldValue(value.getClass().getDeclaredField(name), value)
                    .get();
        }
        return value;
    }

    public static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    Node addNode() throws IOException {
        Node node = new Node();
        nodes.add(node);
        members.add(node);
        return node;
    }

    void format() throws IOException {
        ListStateMachine.importInitialState(nodes.getFirst().disk);
        ReplicatedLogs.format(nodes.getFirst().createConfig());
    }

    public void formatAndStart() throws IOException {
        format();
        startStoppedNodes();
        awaitCaughtUp();
    }

    public void startStoppedNodes() throws IOException {
        for (Node node : members) {
            if (node.log == null) {
                node.start();
            }
        }
    }

    List<Node> getRunningNodes() {
        return members.stream().filter(node -> node.log != null).toList();
    }

    public void awaitCaughtUp() {
        assertThat(fatalErrors).isEmpty();
        awaitCondition()
                .untilAsserted(() -> assertThat(getRunningNodes()).allSatisfy(node -> {
                    assertThat(node.state.fatalError).isNotDone();
                    assertThat(node.log.isCaughtUp())
                            .as("%s", node.log.getStatus())
                            .isTrue();
                }));
    }

    public Node awaitLeader() {
        return awaitCondition()
                .until(
                        () -> getRunningNodes().stream()
                                .filter(node -> node.log.isLeader())
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }

    public List<Node> getPeers(Node node) {
        return members.stream().filter(peer -> !peer.equals(node)).toList();
    }

    /** Retries until the entry is acknowledged. */
    public void append(String entry) {
        awaitCondition()
                .ignoreExceptions()
                .until(() -> awaitLeader()
                                .log
                                .append(entry.getBytes(StandardCharsets.UTF_8))
                                .get()
                        != null);
    }

    /** Returns the entries, once every running node has applied the same ones. */
    public List<String> awaitIdenticalEntries() {
        awaitCaughtUp();
        String last = UUID.randomUUID().toString();
        append(last);
        return awaitCondition()
                .until(
                        () -> getRunningNodes().stream()
                                .map(node -> node.state.getEntries())
                                .distinct()
                                .toList(),
                        lists -> lists.size() == 1 && lists.getFirst().contains(last))
                .getFirst();
    }

    void isolateNode(Node node) {
        proxies.forEach((link, proxy) ->
                proxy.setBlocked(link.source().equals(node) || link.target().equals(node)));
    }

    void blockCallsFrom(Node node) {
        proxies.forEach((link, proxy) -> proxy.setBlocked(link.source().equals(node)));
    }

    /** Keeps the established connections. */
    void refuseConnectionsFrom(Node node) throws IOException {
        for (var entry : proxies.entrySet()) {
            if (entry.getKey().source().equals(node)) {
                entry.getValue().close();
            }
        }
    }

    void limitPacketsFrom(Node node, int maxPacketBytes) {
        proxies.forEach((link, proxy) ->
                proxy.maxPacketBytes = link.source().equals(node) ? maxPacketBytes : Integer.MAX_VALUE);
    }

    void limitLinks(long bytesPerSecond) {
        proxies.values().forEach(proxy -> proxy.bytesPerSecond = bytesPerSecond);
    }

    void unblockLinks() {
        proxies.values().forEach(proxy -> proxy.setBlocked(false));
    }

    @Override
    public void close() throws IOException {
        nodes.forEach(Node::stop);
        for (TcpProxy proxy : proxies.values()) {
            proxy.close();
        }
        DurableFiles.deleteRecursively(runtimeRoot);
    }
}
