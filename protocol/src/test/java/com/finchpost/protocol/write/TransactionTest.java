package com.finchpost.protocol.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"operations": [                                                          | invalid JSON
            null                                                                      | expected a JSON object
            {}                                                                        | operations: required member is missing
            {"operation": []}                                                         | found ["operation"]
            {"operations": [{"op": "put", "compny": {"a": [1]}}, !                    | found ["op","compny"]
            {"operations": []} {}                                                     | text after the JSON value
            []                                                                        | expected an object
            {"operations": []}                                                        | operations is empty
            {"operations": [null]}                                                    | operations
            {"operations": [], "operation": 1}                                        | operation: unknown member
            {"operations": [], "operations": []}                                      | Duplicate
            {"operations": [{"op": "putt", "company": "a.example"}]}                  | operations[0].op: expected one of [put, delete, delete_company]
            {"operations": [{"op": "put", "company": null}]}                          | operations[0].company: must not be null
            {"operations": [{"op": "put", "company": "a.example", "key": "score"}]}   | operations[0]: put needs a value
            {"operations": [{"op": "put", "company": "a.example", "value": 4.50}]}    | operations[0].value: expected a string
            {"operations": [{"op": "delete", "company": "a b", "key": "score"}]}      | company "a b" is not a host name
            {"operations": [{"op": "delete", "company": "a.example", "key": "Score"}]}      | must be spelled 'score'
            {"operations": [{"op": "delete", "company": "a.example", "key": "\\ud800"}]}    | key is not valid Unicode
            {"operations": [{"op": "delete_company", "company": "a.example", "key": "k"}]}  | takes no key
            """)
    void invalidTransactionNamesTheCause(String json, String expectedMessage) {
        assertThatThrownBy(() -> decodeMutations(json))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void letterCaseAndPastedUrlGiveTheSameMutation() {
        assertThat(decodeMutations("""
                {"operations": [{"op": "PUT", "company": "https://WWW.Shop.Example/a", "key": "score", "value": "4"}]}"""))
                .containsExactly(new Mutation.Put(RecordKey.of("shop.example", "score"), Bytes.ofUtf8("4")));
    }

    @Test
    void sizeLimitsAreRefusedByName() {
        Operation largest = Operation.ofPut("a.example", "k".repeat(255), "v".repeat(Limits.MAX_VALUE_BYTES));
        assertThat(Transaction.of(largest).toMutations()).hasSize(1);

        assertThatThrownBy(Transaction.of(Operation.ofPut("a.example", "score", largest.value() + "v"))::toMutations)
                .hasMessageContaining("value has 131073 bytes");
        assertThatThrownBy(Transaction.of(Operation.ofDelete("a.example", "é".repeat(128)))::toMutations)
                .hasMessageContaining("key has 256 bytes");
        assertThatThrownBy(new Transaction(null, null, Collections.nCopies(64, largest))::toMutations)
                .hasMessageContaining("the limit is 8388608");
        assertThatThrownBy(new Transaction(null, null, Collections.nCopies(10_001, largest))::toMutations)
                .hasMessageContaining("the limit is 10000");
    }

    /** Expected failure: journal/contradictory-pages.md. */
    @Test
    void knownIssueIdMayContainSpaces() {
        Transaction transaction = Transaction.of(Operation.ofDelete("a.example", "score"));
        assertThat(transaction.withId("takedown-4711").toMutations()).hasSize(1);

        assertThatThrownBy(() -> assertThatCode(transaction.withId("takedown 4711")::toMutations)
                        .doesNotThrowAnyException())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("without spaces");
    }

    private static List<Mutation> decodeMutations(String json) {
        return Json.decode(json.getBytes(UTF_8), Transaction.class).toMutations();
    }
}
