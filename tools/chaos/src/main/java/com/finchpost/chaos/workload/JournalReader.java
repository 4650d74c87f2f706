package com.finchpost.chaos.workload;

import com.finchpost.chaos.device.StolenKey;
import com.finchpost.chaos.driver.ClientDriver;
import com.finchpost.chaos.driver.JavaDriver;
import com.finchpost.chaos.driver.SimulatedClock;
import com.finchpost.checker.Event;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.VersionHeader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;

/**
 * Records the origin's outcome and removal journals (docs/formats/records.md), without which the checker cannot
 * recompute a data root.
 */
final class JournalReader {
    private static final List<String> PARTITION_PREFIXES = List.of("finchpost outcomes ", "finchpost removals ");
    private static final int PARTITION_COUNT = 1_500;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final WorkloadContext context;
    private final Set<String> recordedKeys = new HashSet<>();

    /** Before any write, with a margin for the error of cluster time. */
    private long nextMinute = Duration.ofMillis(System.currentTimeMillis()).toMinutes() - 1;

    JournalReader(WorkloadContext context) {
        this.context = context;
    }

    /** Returns the version up to which the history now has the whole journal, or 0 if a lookup failed. */
    synchronized long recordJournal() throws IOException, InterruptedException {
        var clock = new SimulatedClock(context.sleepMillis()::get);
        try (var client = new JavaDriver(
                new ClientDriver.Setup(context.network(), null, context.createTransport(), false, clock, 0, _ -> {}))) {
            VersionHeader header = lookupPage(client, PARTITION_PREFIXES.getFirst(), nextMinute, "")
                    .parseHeader();
            if (header.version() >= StolenKey.FIRST_FORGED_VERSION) {
                return 0;
            }
            long lastMinute = Duration.ofMillis(header.timestampMillis()).toMinutes();
            List<Event.JournalRecord> records = new ArrayList<>();
            for (long minute = nextMinute; minute <= lastMinute; minute++) {
                for (String prefix : PARTITION_PREFIXES) {
                    for (String low = ""; low != null; ) {
                        ClientDriver.AcceptedAnswer answer = lookupPage(client, prefix, minute, low);
                        if (answer.parseVersion() >= StolenKey.FIRST_FORGED_VERSION) {
                            return 0;
                        }
                        Event.Range page = answer.ranges().getFirst();
                        for (Event.Row row : page.rows()) {
                            records.add(new Event.JournalRecord(page.company(), minute, row.key(), row.value()));
                        }
                        low = page.cursor();
                    }
                }
            }
            records.removeIf(record -> !recordedKeys.add(record.partition() + "/" + record.key()));
            context.history().appendEvent(new Event.JournalRead(header.version(), records));
            nextMinute = Math.max(nextMinute, lastMinute);
            return header.version();
        } catch (ExecutionException _) {
            return 0;
        }
    }

    private static ClientDriver.AcceptedAnswer lookupPage(ClientDriver client, String prefix, long minute, String low)
            throws ExecutionException, InterruptedException {
        Event.Range range = Companies.createAuditRange(prefix + minute % PARTITION_COUNT, low);
        return client.lookupRanges(TreeId.DATA, List.of(range), TIMEOUT).get();
    }
}
