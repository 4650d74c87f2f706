package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.setup.NodeReplacement;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.DirectoryEntry.Status;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.ForkEvidence;
import com.finchpost.replica.enrolment.EnrolmentRequest;
import com.finchpost.replica.enrolment.Invitation;
import com.finchpost.replica.enrolment.MirrorStatement;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class DirectoryTest {
    private static final String NODE = "origin-0";
    private static final String CONTACT = "José 山田 🐦 <volunteer@mirror.example>";
    private static final long LARGE_QUOTA_BYTES = 8L << 30;

    private final SigningKey mirrorKey = SigningKey.generate("mirror");

    /** What the test's mirror does to the origin's answers that it relays. */
    private volatile Function<byte[], Response> mirrorBehavior = Response::ofBinary;

    private volatile Supplier<Response> forkEvidenceResponse = Response::ofNoContent;
    private volatile Response statusResponse = Response.ofText(404, "hidden");
    private volatile boolean refusesConnections;
    private volatile String relayedNode = NODE;

    @TempDir
    private Path directory;

    @Test
    void auditsFollowAMirrorThroughOutageForgeryAndReinstatement() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            HttpResponse response = enrolMirror(cluster, mirror);
            DirectoryEntry entry = Json.decode(response.body(), DirectoryEntry.class);
            assertThat(entry.status()).isEqualTo(Status.OFFLINE);
            assertThat(entry.shards()).hasSize(entry.shardCount());
            awaitStatus(cluster, Status.ONLINE);

            mirrorBehavior = _ -> Response.ofText(200, "a reverse proxy's default page");
            awaitStatus(cluster, Status.OFFLINE);
            mirrorBehavior = Response::ofBinary;
            awaitStatus(cluster, Status.ONLINE);

            mirrorBehavior = answer -> {
                answer[answer.length - 1] ^= 1;
                return Response.ofBinary(answer);
            };
            awaitStatus(cluster, Status.DELISTED);
            mirrorBehavior = Response::ofBinary;
            sendStatement(
                    cluster, createStatement(mirrorKey, "mirror", mirror.getLocalUrl(), "asia", 2), mirrorKey, null);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(readDirectory(cluster))
                            .extracting(DirectoryEntry::region)
                            .containsExactly("asia"));
            assertThat(readDirectory(cluster).getFirst().status()).isEqualTo(Status.DELISTED);

            cluster.admin.executeCommand(new OperatorCommand.SetDelisted("mirror", false, 0));
            awaitStatus(cluster, Status.ONLINE);
        }
    }

    @Test
    void statementWithARepeatedSignatureIsRefused() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1)) {
            MirrorStatement statement = createStatement(mirrorKey, "mirror", "http://127.0.0.1:7443", "europe", 1);
            String note = EnrolmentRequest.sign(statement, OriginCluster.NETWORK_ID, mirrorKey, null)
                    .statement();
            var request =
                    new EnrolmentRequest(note + note.substring(note.indexOf("\n\n") + 2), createInvitation(cluster, 1));

            HttpResponse response = cluster.sendPost(NODE, EnrolmentRequest.PATH, "unused", request.encode());

            assertThat(response.status()).isEqualTo(400);
            assertThat(response.getBodyText()).contains("statement has 2 signatures");
        }
    }

    @Test
    void auditRaisesTheForkAlertOnlyForValidEvidence() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            enrolMirror(cluster, mirror);
            String root = cluster.sendGet(NODE, "/v1/root").getBodyText();
            VersionHeader header = SignedRoot.decode(root.getBytes(UTF_8)).header();
            var conflicting = new VersionHeader(
                    header.networkId(),
                    header.keyEpoch(),
                    header.version(),
                    header.timestampMillis() + 1,
                    header.bucketBits(),
                    header.dataRoot(),
                    header.directoryRoot());
            Function<SigningKey, ForkEvidence> createEvidence = key -> ForkEvidence.of(
                    root, SignedRoot.sign(conflicting, key).getEncoded().toUtf8());

            for (Object invalid : List.of("text", ForkEvidence.of(root, root), createEvidence.apply(mirrorKey))) {
                AtomicInteger requestCount = new AtomicInteger();
                forkEvidenceResponse = () -> {
                    requestCount.incrementAndGet();
                    return Response.ofJson(200, Json.encode(invalid));
                };
                await().atMost(TIMEOUT).until(() -> requestCount.get() >= 3);
            }
            awaitStatus(cluster, Status.ONLINE);
            assertThat(cluster.nodes.get(NODE).getStatus().fork()).isNull();

            KeyEpoch epoch = RevocationTest.getMachine(cluster.nodes.get(NODE))
                    .getControl()
                    .keyEpochs()
                    .getLast();
            ForkEvidence evidence =
                    createEvidence.apply(cluster.files.readClusterSecret().getOnlineKey(epoch));
            forkEvidenceResponse = () -> Response.ofJson(200, Json.encode(evidence));
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(cluster.nodes.get(NODE).getStatus().fork())
                                    .endsWith("version " + header.version()));
        }
    }

    @Test
    void busyMirrorPassesItsAuditsAndOneThatOnlyRefusesGoesOffline() throws Exception {
        Response refusal = Response.ofRetryAfter(429, 1, "overloaded");
        var requestCount = new AtomicInteger();
        mirrorBehavior = answer -> requestCount.incrementAndGet() % 4 == 0 ? Response.ofBinary(answer) : refusal;
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            enrolMirror(cluster, mirror);
            awaitStatus(cluster, Status.ONLINE);
            await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(() -> {
                assertThat(readDirectory(cluster).getFirst().status()).isEqualTo(Status.ONLINE);
                return requestCount.get() > 24;
            });

            mirrorBehavior = _ -> refusal;
            awaitStatus(cluster, Status.OFFLINE);
        }
    }

    @Test
    void auditFailsForAMirrorThatRefusesOnlyNewConnections() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            enrolMirror(cluster, mirror);
            awaitStatus(cluster, Status.ONLINE);

            refusesConnections = true;
            awaitStatus(cluster, Status.OFFLINE);
        }
    }

    @Test
    void leaderAtItsMonthlyCapBlamesNoMirrorAndTransfersTheLeadership() throws Exception {
        List<NodeSpec> origins = Stream.of(NODE, "origin-1", "origin-2")
                .map(OriginCluster::createNodeSpec)
                .map(node -> new NodeSpec(
                        node.id(),
                        node.region(),
                        node.url(),
                        node.server().withMonthlyTrafficGb(0.01),
                        node.peerAddress(),
                        null,
                        null))
                .toList();
        try (OriginCluster cluster = OriginCluster.start(
                        directory, TestSpecs.createNetworkSpec(origins, List.of(), true, OriginCluster.SETTINGS));
                HttpServer mirror = startMirror(cluster)) {
            enrolMirror(cluster, mirror);
            awaitStatus(cluster, Status.ONLINE);
            String cappedId = cluster.findNode(true);
            relayedNode = cappedId.equals(NODE) ? "origin-1" : NODE;
            while (!cluster.sendGet(cappedId, "/readyz?padding=" + "x".repeat(15_000))
                    .getBodyText()
                    .contains("monthly_traffic_gb")) {
                cluster.sendGet(cappedId, "/metrics");
            }

            assertThat(cluster.nodes.get(cappedId).getStatus().problem()).contains("monthly_traffic_gb");
            await().atMost(TIMEOUT).until(() -> !cluster.findNode(true).equals(cappedId));
            assertThat(cluster.admin.fetchOverview().mirrors().getFirst().statusReason())
                    .doesNotContain("monthly_traffic_gb");
            assertThat(cluster.sendGet(cappedId, "/metrics").getBodyText())
                    .containsPattern("audits_total\\{result=\"offline\"} 0\\b");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aliasOfAnOriginNodeStaysOffline(boolean hidesStatus) throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1)) {
            if (hidesStatus) {
                restartNode(
                        cluster,
                        cluster.runtime.withHandlerDecorator(
                                (route, handler) -> route.path().equals("/v1/status")
                                        ? Handler.ofImmediate(_ -> Response.ofText(404, "hidden"))
                                        : handler));
            }
            String alias = cluster.nodes.get(NODE).getUrl().replace("127.0.0.1", "localhost");
            sendStatement(
                    cluster,
                    createStatement(mirrorKey, "mirror", alias, "europe", 1),
                    mirrorKey,
                    createInvitation(cluster, 1));

            MirrorRecord audited = await().atMost(TIMEOUT)
                    .until(
                            () -> cluster.admin.fetchOverview().mirrors().getFirst(),
                            mirror -> !mirror.statusReason().equals("not audited yet"));
            assertThat(audited.entry().status()).isEqualTo(Status.OFFLINE);
            assertThat(audited.statusReason()).contains("served by node 'origin-0'");
        }
    }

    @Test
    void aliasIsRememberedUntilAnAuditPasses() throws Exception {
        statusResponse = Response.ofJson(200, "{\"id\": \"other\"}");
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            enrolMirror(cluster, mirror);
            waitForReason(cluster, "served by node 'other'");

            mirrorBehavior = _ -> Response.ofText(404, "no route");
            assertThat(waitForReason(cluster, "status 404").hasAliasUrl()).isTrue();
            mirrorBehavior = _ -> Response.ofText(410, "gone");
            assertThat(waitForReason(cluster, "status 410").statusReason())
                    .startsWith(MirrorRecord.ALIAS_REASON_PREFIX)
                    .doesNotContain("status 404");

            statusResponse = Response.ofJson(200, "{\"id\": \"mirror\"}");
            mirrorBehavior = Response::ofBinary;
            assertThat(waitForReason(cluster, "audit passed").hasAliasUrl()).isFalse();
        }
    }

    @Test
    void onlyTheOperatorSeesTheWholeTransportError() throws Exception {
        refusesConnections = true;
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            enrolMirror(cluster, mirror);
            assertThat(waitForReason(cluster, "unreachable").statusReason()).contains("127.0.0.1");

            MirrorStatement statement = createStatement(mirrorKey, "mirror", mirror.getLocalUrl(), "europe", 1);
            assertThat(sendStatement(cluster, statement, mirrorKey, null)
                            .getHeader(EnrolmentRequest.STATUS_REASON_HEADER))
                    .startsWith("unreachable")
                    .doesNotContain("127.0.0.1");
        }
    }

    @Test
    void otherSpellingOfAListedUrlIsRefused() throws Exception {
        OriginSettings withoutAudits = new OriginSettings(50, 100, 0, null);
        try (OriginCluster cluster = OriginCluster.start(directory, OriginCluster.createSpec(1, withoutAudits, true))) {
            String invitation = createInvitation(cluster, 2);
            sendStatement(
                    cluster,
                    createStatement(mirrorKey, "mirror", "https://localhost", "europe", 1),
                    mirrorKey,
                    invitation);
            SigningKey otherKey = SigningKey.generate("other");

            for (String alias : List.of("https://localhost:443", "https://localhost.", "https://localhost.:443")) {
                assertThat(sendStatement(
                                        cluster,
                                        createStatement(otherKey, "other", alias, "europe", 1),
                                        otherKey,
                                        invitation)
                                .getBodyText())
                        .contains("belongs to node 'mirror'");
            }
        }
    }

    @Test
    void conflictingStatementIsRefusedBeforeItsHostIsResolved() throws Exception {
        try (OriginCluster cluster =
                OriginCluster.start(directory, OriginCluster.createSpec(1, OriginCluster.SETTINGS, false))) {
            MirrorStatement statement = createStatement(mirrorKey, NODE, "https://localhost", "europe", 1);

            assertThat(sendStatement(cluster, statement, mirrorKey, createInvitation(cluster, 1))
                            .getBodyText())
                    .contains("belongs to origin node");
        }
    }

    @Test
    void leaderWithoutOutgoingConnectionsBlamesNoMirror() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            AtomicBoolean disconnected = new AtomicBoolean();
            AtomicInteger failedAuditCount = new AtomicInteger();
            restartNode(cluster, cluster.runtime.withClientCustomizer((channel, address) -> {
                if (disconnected.get()) {
                    failedAuditCount.addAndGet(address.getPort() == mirror.getPort() ? 1 : 0);
                    var _ = channel.close();
                }
            }));
            enrolMirror(cluster, mirror);
            awaitStatus(cluster, Status.ONLINE);

            disconnected.set(true);
            await().atMost(TIMEOUT).until(() -> failedAuditCount.get() >= 6);

            assertThat(cluster.admin
                            .fetchOverview()
                            .mirrors()
                            .getFirst()
                            .entry()
                            .status())
                    .isEqualTo(Status.ONLINE);
        }
    }

    @Test
    void deadMirrorGoesOfflineWhileOnlyAnotherMirrorIsReachable() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer deadMirror = startMirror(cluster);
                HttpServer liveMirror = startMirror(cluster)) {
            AtomicBoolean blocked = new AtomicBoolean();
            restartNode(cluster, cluster.runtime.withClientCustomizer((channel, address) -> {
                if (blocked.get() && address.getPort() != liveMirror.getPort()) {
                    var _ = channel.close();
                }
            }));
            enrolMirror(cluster, deadMirror);
            enrolOtherMirror(cluster, liveMirror.getLocalUrl());
            awaitStatus(cluster, Status.ONLINE, Status.ONLINE);

            blocked.set(true);

            awaitStatus(cluster, Status.OFFLINE, Status.ONLINE);
        }
    }

    @Test
    void leaderThatReachesOnlyOneMirrorTransfersTheLeadership() throws Exception {
        OriginSettings settings = new OriginSettings(50, 100, 1000, null);
        try (OriginCluster cluster = OriginCluster.start(directory, OriginCluster.createSpec(3, settings, true));
                HttpServer remoteMirror = startMirror(cluster);
                HttpServer localMirror = startMirror(cluster)) {
            List<Integer> blockedPorts = Stream.concat(
                            Stream.of(remoteMirror.getLocalUrl()),
                            cluster.nodes.values().stream().map(OriginNode::getUrl))
                    .map(url -> URI.create(url).getPort())
                    .toList();
            AtomicReference<String> blockedId = new AtomicReference<>();
            for (String id : List.copyOf(cluster.nodes.keySet())) {
                restartNode(cluster, id, cluster.runtime.withClientCustomizer((channel, address) -> {
                    if (id.equals(blockedId.get()) && blockedPorts.contains(address.getPort())) {
                        var _ = channel.close();
                    }
                }));
            }
            enrolMirror(cluster, remoteMirror);
            enrolOtherMirror(cluster, localMirror.getLocalUrl());
            awaitStatus(cluster, Status.ONLINE, Status.ONLINE);

            blockedId.set(cluster.findNode(true));

            await().atMost(TIMEOUT).until(() -> !cluster.findNode(true).equals(blockedId.get()));
            awaitStatus(cluster, Status.ONLINE, Status.ONLINE);
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(cluster.admin.fetchOverview().mirrors())
                                    .allMatch(mirror -> mirror.statusReason().equals("audit passed")));
        }
    }

    @Test
    void nextLeaderContinuesTheFailureCountOfADeadMirror() throws Exception {
        OriginSettings settings = new OriginSettings(50, 100, 4000, null);
        try (OriginCluster cluster = OriginCluster.start(directory, OriginCluster.createSpec(3, settings, true));
                HttpServer deadMirror = startMirror(cluster);
                HttpServer liveMirror = startMirror(cluster)) {
            AtomicReference<String> blockedId = new AtomicReference<>();
            AtomicInteger successorAuditCount = new AtomicInteger();
            List<Integer> originPorts = cluster.nodes.values().stream()
                    .map(node -> URI.create(node.getUrl()).getPort())
                    .toList();
            for (String id : List.copyOf(cluster.nodes.keySet())) {
                restartNode(cluster, id, cluster.runtime.withClientCustomizer((channel, address) -> {
                    boolean isDeadMirror = blockedId.get() != null && address.getPort() == deadMirror.getPort();
                    if (isDeadMirror && !id.equals(blockedId.get())) {
                        successorAuditCount.incrementAndGet();
                    }
                    if (isDeadMirror || (id.equals(blockedId.get()) && originPorts.contains(address.getPort()))) {
                        var _ = channel.close();
                    }
                }));
            }
            enrolMirror(cluster, deadMirror);
            enrolOtherMirror(cluster, liveMirror.getLocalUrl());
            awaitStatus(cluster, Status.ONLINE, Status.ONLINE);

            blockedId.set(cluster.findNode(true));

            awaitStatus(cluster, Status.OFFLINE, Status.ONLINE);
            // The periodic audit can follow the deciding one at once.
            assertThat(successorAuditCount).hasValueBetween(1, 2);
        }
    }

    @Test
    void leaderShutdownKeepsTheFailureCountAndTheRetryDelay() throws Exception {
        OriginSettings settings = new OriginSettings(50, 100, 8000, null);
        try (OriginCluster cluster = OriginCluster.start(directory, OriginCluster.createSpec(3, settings, true));
                HttpServer mirror = startMirror(cluster)) {
            enrolMirror(cluster, mirror);
            awaitStatus(cluster, Status.ONLINE);
            List<Long> auditNanos = new CopyOnWriteArrayList<>();
            mirrorBehavior = _ -> {
                auditNanos.add(System.nanoTime());
                // The status reason then identifies the deciding audit.
                return Response.ofText(410 + auditNanos.size(), "failure");
            };
            await().atMost(TIMEOUT).until(() -> auditNanos.size() >= 2);
            // The second failure is not committed yet, so the successor continues from 1 or 2.
            String leaderId = cluster.findNode(true);
            cluster.stopNode(leaderId);
            cluster.startNode(leaderId);
            cluster.awaitReady();

            MirrorRecord audited = await().atMost(TIMEOUT)
                    .until(
                            () -> cluster.admin.fetchOverview().mirrors().getFirst(),
                            record -> record.entry().status() == Status.OFFLINE);
            assertThat(audited.statusReason()).matches("lookup ended with status 41[34]");
            if (audited.statusReason().endsWith("413")) {
                assertThat(Duration.ofNanos(auditNanos.get(2) - auditNanos.getFirst()))
                        .isGreaterThan(Duration.ofMillis(3500));
            }
        }
    }

    @Test
    void knownIssueNextLeaderRepeatsAnInterruptedFirstAudit() throws Exception {
        OriginSettings settings = new OriginSettings(50, 100, 10_000, null);
        try (OriginCluster cluster = OriginCluster.start(directory, OriginCluster.createSpec(3, settings, true));
                HttpServer mirror = startMirror(cluster)) {
            AtomicBoolean dropsPackets = new AtomicBoolean();
            List<Long> auditNanos = new CopyOnWriteArrayList<>();
            for (String id : List.copyOf(cluster.nodes.keySet())) {
                restartNode(cluster, id, cluster.runtime.withClientCustomizer((channel, address) -> {
                    if (dropsPackets.get() && address.getPort() == mirror.getPort()) {
                        auditNanos.add(System.nanoTime());
                        channel.pipeline().addLast(new WriteDiscardingHandler());
                    }
                }));
            }
            enrolMirror(cluster, mirror);
            awaitStatus(cluster, Status.ONLINE);
            dropsPackets.set(true);
            await().atMost(TIMEOUT).until(() -> !auditNanos.isEmpty());

            // Above a tenth of the interval, and below the audit's timeout.
            Thread.sleep(1200);
            cluster.stopNode(cluster.findNode(true));

            await().atMost(TIMEOUT).until(() -> auditNanos.size() >= 2);
            Duration delay = Duration.ofNanos(auditNanos.get(1) - auditNanos.getFirst());
            assertThrows(AssertionError.class, () -> assertThat(delay).isLessThan(Duration.ofSeconds(6)));
        }
    }

    @Test
    void knownIssueSilentMirrorGoesOfflineInTimeWhileOriginUrlsAreSilent() throws Exception {
        OriginSettings settings = new OriginSettings(50, 100, 1000, null);
        try (OriginCluster cluster = OriginCluster.start(directory, OriginCluster.createSpec(3, settings, true));
                HttpServer deadMirror = startMirror(cluster);
                HttpServer liveMirror = startMirror(cluster)) {
            AtomicBoolean dropsPackets = new AtomicBoolean();
            for (String id : List.copyOf(cluster.nodes.keySet())) {
                restartNode(cluster, id, cluster.runtime.withClientCustomizer((channel, address) -> {
                    if (dropsPackets.get() && address.getPort() != liveMirror.getPort()) {
                        channel.pipeline().addLast(new WriteDiscardingHandler());
                    }
                }));
            }
            enrolMirror(cluster, deadMirror);
            enrolOtherMirror(cluster, liveMirror.getLocalUrl());
            awaitStatus(cluster, Status.ONLINE, Status.ONLINE);

            dropsPackets.set(true);
            // The documented 60 s are 1.5 intervals and three timeouts of 5 s. This adds a margin of 3 s.
            Thread.sleep(1500 + 15_000 + 3000);

            List<Status> statuses =
                    readDirectory(cluster).stream().map(DirectoryEntry::status).toList();
            assertThat(statuses.getLast()).isEqualTo(Status.ONLINE);
            assertThrows(
                    AssertionError.class, () -> assertThat(statuses.getFirst()).isEqualTo(Status.OFFLINE));
        }
    }

    /** Simulates packet loss: requests end with a timeout. */
    private static final class WriteDiscardingHandler extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ReferenceCountUtil.release(message);
            promise.trySuccess();
        }
    }

    @Test
    void contactReachesTheOperatorButNotTheDirectory() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            enrolMirror(cluster, mirror);
            awaitStatus(cluster, Status.ONLINE);

            assertThat(cluster.admin.fetchOverview().mirrors().getFirst().getContact())
                    .isEqualTo(CONTACT);
            assertThat(readDirectory(cluster).toString()).doesNotContain(CONTACT);
        }
    }

    @Test
    void aMirrorThatSendsATrackingHeaderIsDelisted() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            enrolMirror(cluster, mirror);
            Map<String, String> trackingHeaders = Map.of(
                    "NEL", "{\"report_to\":\"a\",\"max_age\":86400}",
                    "Report-To", "{\"group\":\"a\",\"max_age\":86400}",
                    "Alt-Svc", "h3=\":443\", h3=\"visitor-1.mirror.example:443\"");
            for (Map.Entry<String, String> header : trackingHeaders.entrySet()) {
                mirrorBehavior = answer -> Response.ofBinary(answer).withHeader("alt-svc", "h3=\":443\"; ma=3600");
                cluster.admin.executeCommand(new OperatorCommand.SetDelisted("mirror", false, 0));
                awaitStatus(cluster, Status.ONLINE);

                mirrorBehavior = answer -> Response.ofBinary(answer)
                        .withHeader(header.getKey().toLowerCase(Locale.ROOT), header.getValue());
                awaitStatus(cluster, Status.DELISTED);
            }
        }
    }

    @Test
    void enrolmentNeedsAnInvitationAndUpdatesNeedTheMirrorsKey() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            SigningKey otherKey = SigningKey.generate("other");
            MirrorStatement first = createStatement(mirrorKey, "mirror", mirror.getLocalUrl(), "europe", 1);
            MirrorStatement other = createStatement(otherKey, "other", mirror.getLocalUrl() + "/other", "europe", 1);
            String singleUse = createInvitation(cluster, 1);
            String multipleUse = createInvitation(cluster, 5);
            String expired = cluster.admin
                    .createInvitation("volunteer", 1, Instant.now().minusSeconds(60))
                    .secret();

            assertThat(sendStatement(cluster, first, mirrorKey, null).status()).isEqualTo(403);
            assertThat(sendStatement(cluster, first, mirrorKey, expired).status())
                    .isEqualTo(403);
            assertThat(sendStatement(cluster, first, otherKey, singleUse).status())
                    .isEqualTo(400);
            assertThat(sendStatement(cluster, first, mirrorKey, singleUse).status())
                    .isEqualTo(200);
            assertThat(sendStatement(cluster, first, mirrorKey, singleUse).status())
                    .as("a retry")
                    .isEqualTo(200);
            assertThat(sendStatement(cluster, other, otherKey, singleUse).status())
                    .isEqualTo(403);
            assertThat(sendStatement(
                                    cluster,
                                    createStatement(otherKey, "mirror", other.url(), "europe", 9),
                                    otherKey,
                                    multipleUse)
                            .getBodyText())
                    .contains("belongs to another key");
            assertThat(sendStatement(
                                    cluster,
                                    createStatement(mirrorKey, "mirror", first.url(), "asia", 2),
                                    mirrorKey,
                                    null)
                            .status())
                    .isEqualTo(200);
            assertThat(sendStatement(cluster, first, mirrorKey, null).status())
                    .as("a replay")
                    .isEqualTo(409);

            assertThat(sendStatement(cluster, other, otherKey, multipleUse).status())
                    .isEqualTo(200);
            cluster.admin.executeCommand(new OperatorCommand.RevokeMirror("other"));
            assertThat(sendStatement(cluster, other, otherKey, multipleUse).status())
                    .isEqualTo(403);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(readDirectory(cluster))
                            .extracting(DirectoryEntry::region)
                            .containsExactly("asia"));
        }
    }

    @Test
    void leaderRaisesTheWeightOfAnOnlineMirror() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(
                        directory, OriginCluster.createSpec(1, new OriginSettings(50, 100, 60, null), true));
                HttpServer mirror = startMirror(cluster)) {
            assertThat(enrolMirror(cluster, mirror).getBodyText()).contains("\"weight\":10,");

            await().atMost(TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(readDirectory(cluster)).singleElement().matches(entry -> entry.weight() > 10));
        }
    }

    @Test
    void overviewHasTheSlowStartOnlyOnRequest() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            assertThat(enrolMirror(cluster, mirror).status()).isEqualTo(200);

            assertThat(cluster.admin.fetchOverview().mirrors().getFirst().getSlowStart())
                    .isNotNull();
            // The request of the commands of release 0.6.0, which reject an unknown member.
            HttpRequest request = HttpRequest.get(cluster.nodes.get(NODE).getUrl() + "/v1/admin/overview?regions=true")
                    .withHeader("authorization", "Bearer " + cluster.adminConfig.token());
            assertThat(cluster.transport.fetchResponse(request).getBodyText())
                    .contains("disk_quota_bytes")
                    .doesNotContain("slow_start");
        }
    }

    @Test
    void earlierLogFormatHasNoSlowStart() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3);
                HttpServer mirror = startMirror(cluster)) {
            cluster.restartMajorityInLogFormat(LogFormat.SLOW_START - 1);

            assertThat(enrolMirror(cluster, mirror).getBodyText()).contains("\"weight\":40,");
        }
    }

    @Test
    void newOriginNodeCannotShareTheIdOrUrlOfAMirror() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1);
                HttpServer mirror = startMirror(cluster)) {
            assertThat(enrolMirror(cluster, mirror).status()).isEqualTo(200);
            var overview = cluster.admin.fetchOverview();
            NodeSpec free = OriginCluster.createNodeSpec("origin-1");

            for (NodeSpec node : List.of(
                    OriginCluster.createNodeSpec("mirror"),
                    new NodeSpec(
                            free.id(),
                            free.region(),
                            mirror.getLocalUrl(),
                            free.server(),
                            free.peerAddress(),
                            null,
                            null))) {
                assertThatThrownBy(() -> NodeReplacement.planReplacement(overview, NODE, node))
                        .hasMessageContaining("mirror 'mirror' has the new node's id or url");
            }
        }
    }

    @Test
    void privateAddressIsRefusedByDefault() throws Exception {
        try (OriginCluster cluster =
                        OriginCluster.start(directory, OriginCluster.createSpec(1, OriginCluster.SETTINGS, false));
                HttpServer mirror = startMirror(cluster)) {
            HttpResponse response = enrolMirror(cluster, mirror);
            assertThat(response.getBodyText()).contains("names a private address");
            assertThat(cluster.admin.fetchOverview().mirrors()).isEmpty();
        }
    }

    private static void restartNode(OriginCluster cluster, NodeRuntime runtime) throws IOException {
        restartNode(cluster, NODE, runtime);
    }

    private static void restartNode(OriginCluster cluster, String id, NodeRuntime runtime) throws IOException {
        cluster.stopNode(id);
        cluster.nodes.put(id, OriginNode.start(cluster.readConfig(id), runtime));
        cluster.awaitReady();
    }

    private static void enrolOtherMirror(OriginCluster cluster, String url) throws Exception {
        SigningKey key = SigningKey.generate("other");
        sendStatement(cluster, createStatement(key, "other", url, "europe", 1), key, createInvitation(cluster, 1));
    }

    private HttpServer startMirror(OriginCluster cluster) throws IOException {
        HttpServer server = HttpServer.create(
                ServerConfig.ofLoopback(0),
                directory.resolve("mirror"),
                cluster.runtime.withServerCustomizer((channel, _) -> {
                    if (refusesConnections) {
                        var _ = channel.close();
                    }
                }));
        server.getRouter()
                .get(
                        "/v1/lookup",
                        TrafficClass.CLIENT,
                        Handler.ofBlocking(
                                cluster.runtime.getExecutor(),
                                request -> mirrorBehavior.apply(
                                        cluster.sendGet(relayedNode, "/v1/lookup?" + request.query())
                                                .body())));
        server.getRouter()
                .get(ForkEvidence.PATH, TrafficClass.SYNC, Handler.ofImmediate(_ -> forkEvidenceResponse.get()));
        server.getRouter().get("/v1/status", TrafficClass.OPERATIONS, Handler.ofImmediate(_ -> statusResponse));
        server.start();
        return server;
    }

    private static String createInvitation(OriginCluster cluster, int mirrorCount) throws Exception {
        String token = cluster.admin
                .createInvitation("volunteer", mirrorCount, Instant.now().plusSeconds(600))
                .encodeToken();
        return Invitation.parse(" " + token.substring(0, 70) + "\r\n" + token.substring(70))
                .secret();
    }

    private static MirrorStatement createStatement(
            SigningKey key, String id, String url, String region, long sequence) {
        return new MirrorStatement(
                id, key.getVerifierKey().toString(), url, region, LARGE_QUOTA_BYTES, 40, sequence, CONTACT);
    }

    private static HttpResponse sendStatement(
            OriginCluster cluster, MirrorStatement statement, SigningKey signer, String invitationSecret) {
        return cluster.sendPost(
                NODE,
                EnrolmentRequest.PATH,
                "unused",
                EnrolmentRequest.sign(statement, OriginCluster.NETWORK_ID, signer, invitationSecret)
                        .encode());
    }

    private static MirrorRecord waitForReason(OriginCluster cluster, String expectedText) {
        return await().atMost(TIMEOUT)
                .until(
                        () -> cluster.admin.fetchOverview().mirrors().getFirst(),
                        mirror -> mirror.statusReason().contains(expectedText));
    }

    private static void awaitStatus(OriginCluster cluster, Status... expected) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(readDirectory(cluster))
                        .extracting(DirectoryEntry::status)
                        .containsExactly(expected));
    }

    private static List<DirectoryEntry> readDirectory(OriginCluster cluster) throws VerificationException {
        Query query = Query.of(KeyRange.ofPrefix(DirectoryEntry.MIRROR_PARTITION, "", 10));
        Answer answer =
                Answer.decode(cluster.sendGet(NODE, "/v1/directory?q=" + BinaryParameters.encode(query.encode()))
                        .body());
        return answer.verifyProof(TreeId.DIRECTORY, query).getFirst().records().stream()
                .map(leaf -> DirectoryEntry.decode(leaf.value()))
                .toList();
    }

    private HttpResponse enrolMirror(OriginCluster cluster, HttpServer mirror) throws Exception {
        return sendStatement(
                cluster,
                createStatement(mirrorKey, "mirror", mirror.getLocalUrl(), "europe", 1),
                mirrorKey,
                createInvitation(cluster, 1));
    }
}
