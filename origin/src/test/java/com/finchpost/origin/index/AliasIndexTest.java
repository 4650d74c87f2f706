package com.finchpost.origin.index;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.outcome.Outcome;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.write.Operation;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class AliasIndexTest {
    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    @Test
    void transactionIsRefusedExactlyIfItsResultBreaksAnInvariant() throws Exception {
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
                List<Mutation> mutations = List.copyOf(Lists.transform(operations, Operation::toMutation));

                Outcome refusal = index.findViolation(mutations, () -> transaction);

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
        return "shop" + random.nextInt(6) + ".example";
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

    private static boolean isValid(Table<String, String, String> model) {
        Map<String, String> aliases = findAliases(model);
        return aliases.entrySet().stream()
                .allMatch(entry -> !aliases.containsKey(entry.getValue())
                        && model.row(entry.getKey()).size() == 1);
    }
}
