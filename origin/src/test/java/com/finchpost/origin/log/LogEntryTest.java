package com.finchpost.origin.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogEntryTest {
    /** Written by release 0.6.0, with 16 shards. */
    private final byte[] shardedEntry = Base64.getDecoder()
            .decode("AQQFdG9rZW4EuwhHJAIAhAMAD1lGPGBsWw5dPagfNuP3wXWsIwxg51whRM47dSJHYHwFc2NvcmXoB3RleHQgAQhyZXZpZXcv"
                    + "MQIAFGRcGDyqUgYAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACEhAunvsh90Dkh/UptEm7EZfEDzbkQ/q/2PABSg5exRqMWM"
                    + "AAAAcgFhTp+VdoeP7WSl3fMIwJSYEk8nuWRm5u/cinWH5eENEiYBD1lGPGBsWw5dPagfNuP3wXWsIwxg51whRM47dSJHYHwF"
                    + "c2NvcmUBAgAOAWLVTLj7mDSCyNqrjh6VnLzxLD9eaqCbYM+oeqA72gagoQABAA==");

    @Test
    void shardedEntryOfRelease060Decodes() throws VerificationException {
        Transaction first = new Transaction(
                null,
                List.of(new Precondition("shop.example", "score", true, null)),
                List.of(
                        Operation.ofPut("shop.example", "score", "text ".repeat(200)),
                        Operation.ofDeleteCompany("other.example")));
        Transaction second = Transaction.of(Operation.ofDelete("shop.example", "review/1"));

        assertThat(LogEntry.decode(shardedEntry))
                .isEqualTo(new LogEntry.Transactions(
                        "token", List.of(EncodedTransaction.of("a", first), EncodedTransaction.of("b", second))));
    }

    /** Release 0.6.0 wrote these entries. They have many mutations per shard, and fragments of several zstd blocks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 16, 1 << ShardedTransactions.MAX_SHARD_BITS})
    void largeShardedEntryOfRelease060Decodes(int shardCount) throws IOException, VerificationException {
        byte[] entry = Resources.toByteArray(
                Resources.getResource(LogEntryTest.class, "sharded-entry-" + shardCount + ".bin"));

        assertThat(LogEntry.decode(entry)).isEqualTo(createBatch());
    }

    @Test
    void shardedEntryWhoseTransactionsDoNotMatchItsFragmentsIsRejected() {
        shardedEntry[shardedEntry.length - 1] ^= 1;

        assertThatThrownBy(() -> LogEntry.decode(shardedEntry))
                .hasMessageContaining("lacks mutation 0 of transaction b");
    }

    @Test
    void largeBatchIsCompressedAndDecodesToTheSameTransactions() throws VerificationException {
        Transaction put = Transaction.of(Operation.ofPut("shop.example", "score", "x".repeat(100_000)));
        LogEntry batch = new LogEntry.Transactions("token", List.of(EncodedTransaction.of("id", put)));

        assertThat(batch.encode()).hasSizeLessThan(1_000);
        assertThat(LogEntry.decode(batch.encode())).isEqualTo(batch);
    }

    @Test
    void compressedEntryOfRelease030Decodes() throws VerificationException {
        Transaction put = Transaction.of(Operation.ofPut("shop.example", "score", "text ".repeat(200)));

        assertThat(LogEntry.decode(Base64.getDecoder()
                        .decode("AQMFdG9rZW4BawG3CGcotS/9YDcD7QIARAUBAmlkBqIHvcFvUBwBTquo+uWvB4DHhk0Gyo2SY6x3TOw0"
                                + "npUAAQAPWUY8YGxbDl09qB824/fBdawjDGDnXCFEzjt1IkdgfAVzY29yZegHdGV4dCABABR4VCUK")))
                .isEqualTo(new LogEntry.Transactions("token", List.of(EncodedTransaction.of("id", put))));
    }

    /** The stored entries encode this batch, so it must not change. */
    private static LogEntry.Transactions createBatch() {
        Random random = new Random(1);
        List<EncodedTransaction> transactions = new ArrayList<>();
        while (transactions.size() < 500) {
            List<Precondition> preconditions = random.nextInt(8) == 0
                    ? List.of(new Precondition("shop-0.example", "review/0", random.nextBoolean(), null))
                    : List.of();
            List<Operation> operations = Stream.generate(() -> createOperation(random))
                    .limit(random.nextInt(20) == 0 ? 200 : 3)
                    .toList();
            transactions.add(EncodedTransaction.of(
                    "id-" + random.nextInt(5_000), new Transaction(null, preconditions, operations)));
        }
        return new LogEntry.Transactions("token", transactions);
    }

    private static Operation createOperation(Random random) {
        String company = "shop-" + random.nextInt(100) + ".example";
        return switch (random.nextInt(8)) {
            case 0 -> Operation.ofDeleteCompany(company);
            case 1 -> Operation.ofDelete(company, "review/0");
            default -> Operation.ofPut(company, "review/" + random.nextInt(2), "text ".repeat(random.nextInt(400)));
        };
    }
}
