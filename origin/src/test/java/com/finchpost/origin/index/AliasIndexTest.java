package com.finchpost.origin.index;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.redirect.AliasKeys;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("integration")
class AliasIndexTest {
    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    private boolean hasSellers;
    private int logFormat;

    @ParameterizedTest
    @CsvSource({"false, 5", "true, 5", "true, 6"})
    void transactionIsRefusedExactlyIfItsResultBreaksAnInvariant(boolean hasSellers, int logFormat) throws Exception {
        this.hasSellers = hasSellers;
        this.logFormat = logFormat;
        Table<String, String, String> model = HashBasedTable.create();
        Multiset<Outcome.Kind> outcomes = HashMultiset.create();
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forOrigin(2));
                WriteTransaction transaction = store.beginTransaction()) {
            AliasIndex index = new AliasIndex(transaction);
            for (int step = 0; step < 5000; step++) {
                List<Operation> operations = Stream.generate(this::drawOperation)
                        .limit(random.nextInt(1, 6))
                        .toList();
                Table<String, String, String> next = applyOperations(model, operations);
                EncodedTransaction candidate = encodeTransaction(operations, model.rowKeySet());
                List<Mutation> mutations = candidate.mutations();

                AliasGuard guard = new AliasGuard(index, () -> transaction, () -> transaction);
                guard.recordNames(candidate, logFormat);
                Outcome refusal = guard.checkTransaction(candidate, logFormat);

                assertThat(refusal == null).as("%s after %s", operations, model).isEqualTo(isValid(next));
                outcomes.add(refusal == null ? Outcome.Kind.APPLIED : refusal.kind());
                if (refusal == null) {
                    model = next;
                    for (Mutation mutation : mutations) {
                        transaction.apply(TreeId.DATA, mutation);
                        Mutation entry = index.addMutation(mutation);
                        if (entry != null) {
                            transaction.apply(TreeId.DATA, entry);
                        }
                    }
                    checkStoredList(transaction, model);
                }
                if (random.nextInt(50) == 0) {
                    index = new AliasIndex(transaction);
                }
            }
        }
        assertThat(outcomes.entrySet()).hasSize(3).allMatch(entry -> entry.getCount() > 300);
    }

    @Test
    void backfillListsOrSuspendsTheAliasesThatRelease060Stored() throws Exception {
        List<Operation> puts = List.of(
                Operation.ofPut("valid.example", "redirect", "alias shop.example"),
                Operation.ofPut("hiding.example", "redirect", "alias shop.example"),
                Operation.ofPut("hiding.example", "review/1", "text"),
                Operation.ofPut("chain.example", "redirect", "alias valid.example"),
                Operation.ofPut("self.example", "redirect", "alias self.example"),
                Operation.ofPut("market.example", "redirect", "sellers /{seller}"));
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forOrigin(2));
                WriteTransaction transaction = store.beginTransaction()) {
            puts.forEach(put -> transaction.apply(TreeId.DATA, put.toMutation()));
            AliasIndex index = new AliasIndex(transaction);
            IndexBackfill backfill = new IndexBackfill(transaction, index);
            assertThat(backfill.deriveMutations(transaction, transaction, LogFormat.ALIASES))
                    .isEmpty();

            backfill.restart();

            assertThat(backfill.deriveMutations(transaction, transaction, LogFormat.ALIAS_SELLERS))
                    .containsExactlyInAnyOrder(
                            AliasKeys.createEntry(
                                    RecordKey.hashPartition("valid.example"), RecordKey.hashPartition("shop.example")),
                            Operation.ofPut("hiding.example", "redirect", "suspended alias shop.example")
                                    .toMutation(),
                            Operation.ofPut("chain.example", "redirect", "suspended alias valid.example")
                                    .toMutation(),
                            Operation.ofPut("self.example", "redirect", "suspended alias self.example")
                                    .toMutation());
            assertThat(index.listAliases(RecordKey.hashPartition("shop.example")))
                    .containsExactly(RecordKey.hashPartition("valid.example"));
        }
    }

    /** Gives some of the {@code storedCompanies}, whose names the origin knows, only by their hash. */
    private EncodedTransaction encodeTransaction(List<Operation> operations, Set<String> storedCompanies) {
        Transaction transaction = new Transaction(
                null,
                null,
                operations.stream()
                        .map(given -> hasSellers && storedCompanies.contains(given.company()) && random.nextBoolean()
                                ? new Operation(
                                        given.op(),
                                        CompanyId.parse(given.company()).formatHash(),
                                        given.key(),
                                        given.value())
                                : given)
                        .toList());
        return EncodedTransaction.of("id", transaction).withAnnotation(Annotation.of(transaction));
    }

    private static void checkStoredList(WriteTransaction store, Table<String, String, String> model) {
        Map<Hash, Hash> expected = new HashMap<>();
        findAliases(model)
                .forEach((alias, target) ->
                        expected.put(RecordKey.hashPartition(alias), RecordKey.hashPartition(target)));
        Map<Hash, Hash> stored = new HashMap<>();
        AliasIndex.visitAliases(store, stored::put);
        assertThat(stored).isEqualTo(expected);
    }

    private Operation drawOperation() {
        String company = drawCompany();
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> Operation.ofPut(company, "redirect", "alias " + drawCompany());
            case 3 -> Operation.ofPut(company, "redirect", random.nextBoolean() ? "sellers /{seller}" : "other text");
            case 4 -> Operation.ofDelete(company, "redirect");
            case 5 -> Operation.ofPut(company, "review/" + random.nextInt(2), "text");
            case 6, 7 -> Operation.ofDelete(company, "review/" + random.nextInt(2));
            default -> Operation.ofDeleteCompany(company);
        };
    }

    private String drawCompany() {
        return "shop" + random.nextInt(hasSellers ? 3 : 6) + ".example"
                + (hasSellers && random.nextBoolean() ? "~seller" : "");
    }

    private static Table<String, String, String> applyOperations(
            Table<String, String, String> model, List<Operation> operations) {
        Table<String, String, String> next = HashBasedTable.create(model);
        for (Operation operation : operations) {
            switch (operation.op()) {
                case PUT ->
                    next.put(operation.company(), requireNonNull(operation.key()), requireNonNull(operation.value()));
                case DELETE -> next.remove(operation.company(), operation.key());
                case DELETE_COMPANY -> next.row(operation.company()).clear();
            }
        }
        return next;
    }

    private static Map<String, String> findAliases(Table<String, String, String> model) {
        Map<String, String> aliases = new HashMap<>();
        model.column("redirect").forEach((company, value) -> {
            if (value.startsWith("alias ")) {
                aliases.put(company, value.substring("alias ".length()));
            }
        });
        return aliases;
    }

    private boolean isValid(Table<String, String, String> model) {
        Map<String, String> aliases = findAliases(model);
        return aliases.entrySet().stream()
                .allMatch(entry -> !aliases.containsKey(entry.getValue())
                        && model.row(entry.getKey()).size() == 1
                        && (logFormat < LogFormat.ALIAS_SELLERS || !model.containsRow(entry.getKey() + "~seller")));
    }
}
