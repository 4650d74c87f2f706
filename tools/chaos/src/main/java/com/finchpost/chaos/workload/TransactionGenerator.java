package com.finchpost.chaos.workload;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.random.RandomGenerator;

/** One writer's transactions. Every value names its transaction, so that any value in an answer can be traced. */
final class TransactionGenerator {
    private final Companies companies;
    private final int writerIndex;
    private final RandomGenerator random;

    TransactionGenerator(Companies companies, int writerIndex, RandomGenerator random) {
        this.companies = companies;
        this.writerIndex = writerIndex;
        this.random = random;
    }

    /** Without {@code editsShops}, the transaction shares no key with another, so it can apply in any order. */
    Transaction generateTransaction(long sequence, boolean editsShops) {
        List<Operation> operations = new ArrayList<>(List.of(createLedgerPut(sequence)));
        if (editsShops) {
            addShopEdits(operations, sequence);
        }
        List<Precondition> preconditions = switch (random.nextInt(10)) {
            // A second application would be refused, and so contradict the first outcome.
            case 0 -> List.of(requireLedgerRecord(sequence, false));
            // Unmet now and met afterwards, so a repetition applies unless the refusal was stored.
            case 1 -> List.of(requireLedgerRecord(editsShops ? sequence + 1 : sequence, true));
            // Met only if the writer's transactions apply in order.
            case 2 -> editsShops ? List.of(requireLedgerRecord(sequence - 1, true)) : List.of();
            default -> List.of();
        };
        return new Transaction(null, preconditions, operations);
    }

    private void addShopEdits(List<Operation> operations, long sequence) {
        String id = companies.formatTransactionId(writerIndex, sequence);
        for (int shopIndex = 0; shopIndex < Companies.SHOPS_PER_WRITER; shopIndex++) {
            String shop = companies.formatShop(writerIndex, shopIndex);
            String reviewKey = Companies.formatReviewKey(random.nextInt(Companies.REVIEWS_PER_SHOP));
            operations.add(Operation.ofPut(shop, "score", id));
            int choice = random.nextInt(400);
            if (choice == 0) {
                operations.add(Operation.ofDeleteCompany(shop));
            } else if (choice < 100) {
                operations.add(Operation.ofDelete(shop, reviewKey));
            } else {
                // The rare large values make pages end at their byte budget.
                byte[] padding = new byte[choice < 104 ? 90_000 : random.nextInt(1_000)];
                random.nextBytes(padding);
                String text = id + " é " + Base64.getEncoder().encodeToString(padding);
                operations.add(Operation.ofPut(shop, reviewKey, ReviewValues.formatReview(text, padding.length)));
            }
        }
    }

    private Operation createLedgerPut(long sequence) {
        return Operation.ofPut(
                companies.registerLedger(writerIndex, sequence),
                "transaction/" + sequence,
                companies.formatTransactionId(writerIndex, sequence));
    }

    private Precondition requireLedgerRecord(long sequence, boolean present) {
        Operation put = createLedgerPut(sequence);
        return new Precondition(
                put.company(), requireNonNull(put.key()), present ? null : false, present ? put.value() : null);
    }
}
