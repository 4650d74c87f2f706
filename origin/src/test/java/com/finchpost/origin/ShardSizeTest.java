package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.AuditResult;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.directory.ShardRebalancer;
import com.finchpost.origin.directory.ShardSplitter;
import com.finchpost.origin.state.ShardSizes;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.replica.enrolment.EnrolmentRequest;
import com.finchpost.replica.enrolment.MirrorStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the splitter's and the rebalancer's rounds one at a time, on a node whose own are inactive. */
@Tag("integration")
class ShardSizeTest {
    private static final String NODE = "origin-0";

    private final Random random = new Random(1);
    private final SigningKey mirrorKey = SigningKey.generate("mirror");
    private long statementSequence;
    private OriginCluster cluster;
    private ReplicatedState state;
    private ShardSizes sizes;

    @TempDir
    private Path directory;

    @BeforeEach
    void startCluster() throws IOException {
        startClusterWithAuditInterval(0);
    }

    private void startClusterWithAuditInterval(int intervalMillis) throws IOException {
        cluster = OriginCluster.start(
                directory.resolve("network-" + intervalMillis),
                OriginCluster.createSpec(1, new OriginSettings(50, 100, intervalMillis, null), true));
        state = cluster.nodes.get(NODE).getState();
        sizes = state.requireStore().shardSizes();
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void overwritesCauseNoSplitButNewRecordsDo() throws Exception {
        int initialCount = getLayout().shardCount();
        writeAndFlush("review/1");
        ShardSplitter splitter = createSplitter(estimateLargestShardBytes() * 3 / 2);
        for (int round = 0; round < 3; round++) {
            writeAndFlush("review/1");
        }
        for (int round = 0; round < 6; round++) {
            splitter.advanceSplit();
        }
        assertThat(getLayout().shardCount()).isEqualTo(initialCount);

        for (int index = 2; index <= 4; index++) {
            writeAndFlush("review/" + index);
        }
        await().atMost(TIMEOUT).until(() -> {
            splitter.advanceSplit();
            return getLayout().shardCount() > initialCount;
        });
    }

    @Test
    void splitStartsAtTheThirdCheck() throws Exception {
        int initialCount = getLayout().shardCount();
        writeAndFlush("review/1");
        measureAllRanges();
        ShardSplitter splitter = createSplitter(1);

        splitter.advanceSplit();
        splitter.advanceSplit();
        assertThat(getLayout().shardCount()).isEqualTo(initialCount);
        splitter.advanceSplit();
        assertThat(getLayout().shardCount()).isEqualTo(2 * initialCount);
    }

    @Test
    void outgrownMirrorLosesItsLastShardInTheFifthRound() throws Exception {
        writeAndFlush("review/1");
        measureAllRanges();
        int largestShard = sizes.estimateShardBytes(getLayout()).indexOf(estimateLargestShardBytes());
        enrolOnlineMirror(1000);
        state.commitCommand(new ControlCommand.AssignShards(
                Map.of("mirror", List.of(largestShard)),
                state.requireControl().sharding().shardCount()));
        ShardRebalancer rebalancer =
                new ShardRebalancer(state, cluster.nodes.get(NODE).getTime());

        for (int round = 1; round < 5; round++) {
            rebalancer.rebalanceShards();
        }
        assertThat(state.requireControl().listMirrorEntries().getFirst().shards())
                .containsExactly(largestShard);
        rebalancer.rebalanceShards();
        assertThat(state.requireControl().listMirrorEntries().getFirst().shards())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overwritesRemoveNoShardButNewRecordsDo(boolean sendsStatement) throws Exception {
        writeAndFlush("review/1");
        long quotaBytes = 2 * estimateTotalBytes();
        enrolOnlineMirror(quotaBytes);
        // The snapshot keeps the overwritten values in the files, whenever a compaction runs.
        try (var _ = state.openCurrentSnapshot()) {
            for (int round = 0; round < 3; round++) {
                writeAndFlush("review/1");
            }
            if (sendsStatement) {
                enrolOnlineMirror(quotaBytes);
            } else {
                rebalanceShards();
            }
        }
        assertThat(getAssignedShards()).hasSize(getLayout().shardCount());

        writeAndFlush("review/2");
        await().atMost(TIMEOUT).until(() -> {
            measureAllRanges();
            rebalanceShards();
            return getAssignedShards().size() < getLayout().shardCount();
        });
    }

    @Test
    void overwritesBeforeTheEnrolmentWithholdNoShard() throws Exception {
        writeAndFlush("review/1");
        long liveBytes = estimateTotalBytes();
        try (var _ = state.openCurrentSnapshot()) {
            writeAndFlush("review/1");
            enrolOnlineMirror(2 * liveBytes);

            rebalanceShards();
            rebalanceShards();

            assertThat(getAssignedShards()).hasSize(getLayout().shardCount());
            assertThat(estimateTotalBytes()).isLessThan(liveBytes * 3 / 2);
        }
    }

    @Test
    void lowerQuotaIsAcceptedWithoutAScanAndAppliedByTheRebalancer() throws Exception {
        cluster.close();
        startClusterWithAuditInterval(3_600_000);
        writeAndFlush("review/1");
        long totalBytes = estimateTotalBytes();
        enrolOnlineMirror(2 * totalBytes);

        enrolOnlineMirror(totalBytes / 2);

        assertThat(sizes.isFullyMeasured() || sizes.isPartlyMeasured())
                .as("a scan has started")
                .isFalse();
        assertThat(getAssignedShards()).hasSize(getLayout().shardCount());
        rebalanceShards();
        assertThat(getAssignedShards()).hasSizeBetween(1, getLayout().shardCount() / 2);
    }

    @Test
    void repeatedStatementLeavesAnOutgrownMirrorsShardsToTheRebalancer() throws Exception {
        cluster.close();
        startClusterWithAuditInterval(3_600_000);
        writeAndFlush("review/1");
        measureAllRanges();
        enrolOnlineMirror(1000);
        state.commitCommand(new ControlCommand.AssignShards(
                Map.of("mirror", List.of(0)), state.requireControl().sharding().shardCount()));

        enrolOnlineMirror(1000);

        assertThat(getAssignedShards()).containsExactly(0);
    }

    @Test
    void lowerQuotaIsAppliedAtOnceIfAuditsAreDisabled() throws Exception {
        writeAndFlush("review/1");
        long totalBytes = estimateTotalBytes();
        enrolOnlineMirror(2 * totalBytes);

        enrolOnlineMirror(totalBytes / 2);

        assertThat(getAssignedShards()).hasSizeBetween(1, getLayout().shardCount() / 2);
    }

    @Test
    void recordsDeletedSinceTheMeasurementCauseNoSplit() throws Exception {
        int initialCount = getLayout().shardCount();
        writeAndFlush("review/1");
        measureAllRanges();
        ShardSplitter splitter = createSplitter(estimateLargestShardBytes() / 2);
        deleteRecords("review/1");

        for (int round = 0; round < 6; round++) {
            splitter.advanceSplit();
        }

        assertThat(getLayout().shardCount()).isEqualTo(initialCount);
    }

    @Test
    void recordsDeletedSinceTheMeasurementRemoveNoShard() throws Exception {
        writeAndFlush("review/1");
        enrolOnlineMirror(2 * estimateTotalBytes());
        writeAndFlush("review/2");
        measureAllRanges();
        deleteRecords("review/2");

        rebalanceShards();

        assertThat(getAssignedShards()).hasSize(getLayout().shardCount());
    }

    private void rebalanceShards() throws InterruptedException {
        new ShardRebalancer(state, cluster.nodes.get(NODE).getTime()).rebalanceShards();
    }

    private List<Integer> getAssignedShards() {
        return state.requireControl().listMirrorEntries().getFirst().shards();
    }

    private long estimateTotalBytes() {
        return sizes.estimateShardBytes(getLayout()).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private void enrolOnlineMirror(long quotaBytes) throws Exception {
        String url = cluster.nodes.get(NODE).getUrl() + "/mirror";
        var statement = new MirrorStatement(
                "mirror",
                mirrorKey.getVerifierKey().toString(),
                url,
                "europe",
                quotaBytes,
                40,
                ++statementSequence,
                null);
        String secret = cluster.admin
                .createInvitation("volunteer", 1, Instant.now().plusSeconds(600))
                .secret();
        byte[] request = EnrolmentRequest.sign(statement, OriginCluster.NETWORK_ID, mirrorKey, secret)
                .encode();
        var response = cluster.sendPost(NODE, EnrolmentRequest.PATH, "unused", request);
        assertThat(response.status()).as(response.getBodyText()).isEqualTo(200);
        state.commitCommand(new ControlCommand.RecordAudits(
                List.of(new AuditResult("mirror", url, DirectoryEntry.Status.ONLINE, "audit passed")),
                System.currentTimeMillis()));
    }

    private void writeAndFlush(String key) {
        writeToEachCompany(company -> Operation.ofPut(company, key, createValue()));
        state.requireStore().records().createCheckpoint(directory.resolve("checkpoint-" + random.nextLong()));
    }

    private void deleteRecords(String key) {
        writeToEachCompany(company -> Operation.ofDelete(company, key));
    }

    private void writeToEachCompany(Function<String, Operation> createOperation) {
        cluster.writeTransactions(
                NODE,
                IntStream.range(0, 400)
                        .mapToObj(index -> Transaction.of(createOperation.apply("shop-" + index + ".example"))
                                .withId(UUID.randomUUID().toString()))
                        .toArray(Transaction[]::new));
        state.openCurrentSnapshot().close();
    }

    private String createValue() {
        byte[] bytes = new byte[1000];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private void measureAllRanges() {
        await().atMost(TIMEOUT).until(() -> {
            sizes.measureChangedRanges(getLayout(), 0);
            return sizes.isFullyMeasured();
        });
    }

    private ShardSplitter createSplitter(long maxShardBytes) {
        return new ShardSplitter(state, cluster.nodes.get(NODE).getTime(), maxShardBytes, (urls, _) -> urls);
    }

    private long estimateLargestShardBytes() {
        return Collections.max(sizes.estimateShardBytes(getLayout()));
    }

    private TreeLayout getLayout() {
        return state.requireLayout(state.requireControl());
    }
}
