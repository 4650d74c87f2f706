package com.finchpost.store.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyRecord;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputRulesTest {
    private static final InputRules ASCENDING_IDS =
            new InputRules(false, false, false, false, false, /* ascendingIds= */ true);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            6958a0005e1f0a2b3c000001             | 69f6900a5e1f0a2b3c000001             | 2026-01-03          | 2026-05-03
            019b8000-0000-7abc-8def-0123456789ab | 019deb00-0000-7abc-8def-0123456789ab | 2026-01-03T09:00:00 | 2026-01-03 10:00
            R101                                 | R105                                 | 2026/1/3            | 2026/05/03
            6100000000001                        | 6100000000005                        | 20260103            | 20260503
            101                                  | 105                                  | 4.1.2026            | 03.05.2026
            101                                  | 105                                  | 01/14/2026          | 13/05/2026
            101                                  | 105                                  | 05/03/2025          | 01/02/2026
            101                                  | 105                                  | January 4, 2026     | Sun, 03 May 2026 10:00:00 GMT
            101                                  | 105                                  | 1767400000000       | 1777800000
            """)
    void idsThatAscendWithTheirDatesAreRefusedUntilConverted(
            String olderId, String newerId, String olderDate, String newerDate) throws IOException {
        List<CompanyRecord> records = List.of(createReview(olderId, olderDate), createReview(newerId, newerDate));

        assertThatThrownBy(() -> sortValues(records, InputRules.DEFAULT))
                .hasMessageContainingAll("line 2", "oldest first", "--ascending-ids");
        assertThat(sortValues(records, ASCENDING_IDS).getFirst()).contains(newerDate);
        assertThat(sortValues(
                        List.of(createReview(olderId, newerDate), createReview(newerId, olderDate)),
                        InputRules.DEFAULT))
                .hasSize(2);
    }

    @Test
    void ambiguousDatesAreNotCompared() throws IOException {
        assertThat(sortValues(
                        List.of(createReview("a", "01/05/2026"), createReview("b", "02/04/2026")), InputRules.DEFAULT))
                .hasSize(2);
    }

    @Test
    void randomIdsAreRefusedAlsoAfterAConversion() {
        Random random = new Random(1);
        for (int round = 0; round < 5; round++) {
            List<CompanyRecord> records = createDailyReviews(_ -> new UUID(random.nextLong(), 0).toString());

            assertThatThrownBy(() -> sortValues(records, InputRules.DEFAULT)).hasMessageContaining("random ids");
            assertThatThrownBy(() -> sortValues(records, ASCENDING_IDS)).hasMessageContaining("random ids");
        }
    }

    @Test
    void conversionOfDescendingIdsIsRefused() {
        assertThatThrownBy(() -> sortValues(createDailyReviews(day -> Integer.toString(999 - day)), ASCENDING_IDS))
                .hasMessageContaining("oldest first");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            score    | {"rating":"4.5"}                     | rating is "4.5"
            score    | {"rating":4,"review_count":"12"}     | review_count is "12"
            score    | {"rating":4,"covers_subdomains":1}   | true or false
            score    | {"rating":{"$numberDouble":"4.5"}}   | a number from 0 to 5
            review/a | {"rating":5,"date":1767400000000}    | date is 1767400000000
            review/a | {"Rating":5,"text":"a"}              | unknown member 'Rating'
            review/a | {}                                   | neither rating nor text
            review/a | [{"rating":5}]                       | one JSON object
            review/a | "{\\"rating\\":5}"                   | one JSON object
            review/a | {'rating': 5}                        | value of 'review/a'
            review/a | {"rating":5,"text":"cut              | value of 'review/a'
            """)
    void malformedValueIsRefused(String key, String value, String expectedMessage) {
        assertThatThrownBy(() -> sortValues(List.of(new CompanyRecord("shop.test", key, value)), InputRules.DEFAULT))
                .hasMessageContainingAll("line 1", expectedMessage, "--allow-any-value");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "17",
                "4,5 of 5",
                "shop.example",
                "[Update] Fine.",
                "{sic} Fine.",
                "\"Fine.\"",
                "It said {\"a\": 1}",
                "{\"rating\": 4.5}"
            })
    void plainTextAndTheDocumentedFormAreStoredUnchanged(String value) throws IOException {
        List<CompanyRecord> records = List.of(
                new CompanyRecord("shop.test", "score", value), new CompanyRecord("shop.test", "review/a", value));

        assertThat(sortValues(records, InputRules.DEFAULT)).containsExactly(value, value);
    }

    private static List<CompanyRecord> createDailyReviews(IntFunction<String> idByDay) {
        return IntStream.range(0, 200)
                .mapToObj(day -> createReview(
                        idByDay.apply(day), LocalDate.ofYearDay(2026, 1 + day).toString()))
                .toList();
    }

    private static CompanyRecord createReview(String id, String date) {
        return new CompanyRecord("shop.test", "review/" + id, "{\"rating\": 4, \"date\": \"" + date + "\"}");
    }

    private List<String> sortValues(List<CompanyRecord> records, InputRules rules) throws IOException {
        byte[] lines = records.stream()
                .map(Json::encodeLine)
                .collect(Collectors.joining("\n"))
                .getBytes(UTF_8);
        try (SortedInput input = SortedInput.sortRecords(
                new ByteArrayInputStream(lines), rules, Files.createTempDirectory(directory, null), _ -> {})) {
            return Lists.newArrayList(Iterators.transform(
                    input.iterateRecords(), record -> record.value().toUtf8()));
        }
    }
}
