package com.finchpost.origin.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.write.Operation;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditTrailTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    @TempDir
    Path directory;

    @Test
    void routineEntriesExpireAndDecisionsAppearOnceForEver() throws VerificationException {
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forOrigin(4))) {
            List<AuditEntry> written = new ArrayList<>();
            long previousMillis = 0;
            for (int day : new int[] {0, 1, 2, 20, 31, 32, 100}) {
                long nowMillis = START_MILLIS + TimeUnit.DAYS.toMillis(day);
                // Several chunks per version, and several pages in total.
                List<AuditEntry> entries = IntStream.range(0, 7000)
                        .mapToObj(index -> createEntry(day, index))
                        .toList();
                try (WriteTransaction transaction = store.beginTransaction()) {
                    AuditTrail.appendVersion(transaction, previousMillis, nowMillis, entries);
                    transaction.commit(Durability.BUFFERED);
                }
                previousMillis = nowMillis;
                written.addAll(entries);

                List<AuditEntry> expected = written.stream()
                        .filter(entry -> entry.version() >= day - 30 || Integer.parseInt(entry.id()) % 10 < 2)
                        .toList();
                assertThat(readTrail(store, null)).isEqualTo(expected);
                assertThat(readTrail(store, CompanyId.parse("shop3.test")))
                        .isEqualTo(expected.stream()
                                .filter(entry -> Integer.parseInt(entry.id()) % 7 == 3)
                                .toList());
            }
        }
    }

    private static AuditEntry createEntry(long version, int index) {
        Operation.Kind kind = index % 10 == 0 ? Operation.Kind.DELETE : Operation.Kind.PUT;
        return new AuditEntry(
                version,
                "",
                "writer",
                Integer.toString(index),
                index % 10 == 1 ? "a reason" : null,
                List.of(new Operation(kind, "shop" + index % 7 + ".test", "score", null)));
    }

    private static List<AuditEntry> readTrail(MerkleStore store, @Nullable CompanyId company)
            throws VerificationException {
        List<AuditEntry> entries = new ArrayList<>();
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            for (AuditTrail.Position next = new AuditTrail.Position(0, 0); next != null; ) {
                AuditTrail.Page page = AuditTrail.readPage(snapshot, next, company);
                entries.addAll(page.entries());
                next = page.next();
            }
        }
        return entries;
    }
}
