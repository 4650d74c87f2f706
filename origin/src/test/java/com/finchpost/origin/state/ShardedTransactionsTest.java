package com.finchpost.origin.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardedTransactionsTest {
    private final LogEntry.Transactions batch = createBatch("token", 500, new Random(1));

    @ParameterizedTest
    @ValueSource(ints = {1, 16, TreeLayout.MAX_SHARD_COUNT})
    void entryIsSmallerAndDecodesToTheSameTransactions(int shardCount) throws VerificationException {
        byte[] encoded = ShardedTransactions.of(batch, shardCount).encode();

        assertThat(encoded.length).isLessThan(batch.encode().length / 2);
        assertThat((LogEntry.Batch) LogEntry.decode(encoded))
                .returns("token", LogEntry.Batch::tokenHash)
                .returns(batch.transactions(), LogEntry.Batch::transactions);
    }

    @Test
    void entryWhoseTransactionsDoNotMatchItsFragmentsIsRejected() {
        EncodedTransaction transaction =
                EncodedTransaction.of("id", Transaction.of(Operation.ofDeleteCompany("shop.example")));
        byte[] encoded = ShardedTransactions.of(new LogEntry.Transactions("token", List.of(transaction)), 2)
                .encode();
        encoded[encoded.length - 1] ^= 1;

        assertThatThrownBy(() -> LogEntry.decode(encoded)).hasMessageContaining("lacks mutation 0 of transaction id");
    }

    @Test
    void compressedEntryOfRelease030Decodes() throws VerificationException {
        Transaction put = Transaction.of(Operation.ofPut("shop.example", "score", "text ".repeat(200)));

        assertThat(LogEntry.decode(Base64.getDecoder()
                        .decode("AQMFdG9rZW4BawG3CGcotS/9YDcD7QIARAUBAmlkBqIHvcFvUBwBTquo+uWvB4DHhk0Gyo2SY6x3TOw0"
                                + "npUAAQAPWUY8YGxbDl09qB824/fBdawjDGDnXCFEzjt1IkdgfAVzY29yZegHdGV4dCABABR4VCUK")))
                .isEqualTo(new LogEntry.Transactions("token", List.of(EncodedTransaction.of("id", put))));
    }

    /** Some ids repeat, and some preconditions fail. */
    static LogEntry.Transactions createBatch(String tokenHash, int transactionCount, Random random) {
        List<EncodedTransaction> transactions = new ArrayList<>();
        while (transactions.size() < transactionCount) {
            List<Precondition> preconditions = random.nextInt(8) == 0
                    ? List.of(new Precondition("shop-0.example", "review/0", random.nextBoolean(), null))
                    : List.of();
            List<Operation> operations = Stream.generate(() -> createOperation(random))
                    .limit(random.nextInt(20) == 0 ? 200 : 3)
                    .toList();
            transactions.add(EncodedTransaction.of(
                    "id-" + random.nextInt(5_000), new Transaction(null, preconditions, operations)));
        }
        return new LogEntry.Transactions(tokenHash, transactions);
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
