package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.COMPANY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.google.common.base.Stopwatch;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class WriteBurstTest {
    @Test
    void bulkRequestsToAFollowerAreSealedBetweenTimedSeals(@TempDir Path directory) throws Exception {
        int intervalMillis = 10_000;
        NetworkSpec spec = OriginCluster.createSpec(3, new OriginSettings(intervalMillis, 0, 0, null), true);
        try (OriginCluster cluster = OriginCluster.start(directory, spec)) {
            String follower = cluster.findNode(false);
            Operation largePut = Operation.ofPut("large.example", "score", "x".repeat(Limits.MAX_VALUE_BYTES));
            Transaction bulk = new Transaction(null, null, Collections.nCopies(33, largePut));
            Stopwatch stopwatch = Stopwatch.createStarted();
            List<Long> versions = IntStream.range(0, 6)
                    .mapToObj(index -> requireNonNull(cluster.writeTransactions(follower, bulk.withId("bulk-" + index))
                            .getFirst()
                            .version()))
                    .toList();

            long maxTimedSealCount = stopwatch.elapsed().toMillis() / intervalMillis + 1;
            assertThat(versions).doesNotHaveDuplicates().hasSizeGreaterThan((int) maxTimedSealCount);
        }
    }

    /** The long interval lets the first writes fill a version. No seal follows the last one. */
    @Test
    void writeAcknowledgedAfterAFullVersionBecomesReadableWithoutAQuorum(@TempDir Path directory) throws Exception {
        NetworkSpec spec = OriginCluster.createSpec(3, new OriginSettings(3_000, 100, 0, null), true);
        try (OriginCluster cluster = OriginCluster.start(directory, spec)) {
            String leader = cluster.findNode(true);
            Operation largePut = Operation.ofPut("large.example", "score", "x".repeat(Limits.MAX_VALUE_BYTES));
            List<WriteResult> results = cluster.writeTransactions(
                    leader,
                    IntStream.range(0, 260)
                            .mapToObj(index -> Transaction.of(
                                            largePut, Operation.ofPut(COMPANY, "score", Integer.toString(index)))
                                    .withId("put-" + index))
                            .toArray(Transaction[]::new));
            for (NodeSpec node : spec.origins()) {
                if (!node.id().equals(leader)) {
                    cluster.stopNode(node.id());
                }
            }

            assertThat(cluster.readCompany(leader, results.getLast().version())).containsEntry("score", "259");
        }
    }
}
