package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static com.finchpost.cli.operator.OriginFixture.formatEdit;
import static com.finchpost.cli.operator.OriginFixture.formatRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.CommandResult;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.write.Operation;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Each test has its own company, with the reviews of {@link #formatReviews}. */
@Tag("integration")
@Execution(ExecutionMode.SAME_THREAD)
class FilterTest {
    @TempDir
    static Path directory;

    private static OriginFixture origin;

    /** Returns the reviews 100 to 129. Those whose id ends in 0 or 5 have one star, and the even ones are German. */
    private static String formatReviews(String company) {
        return IntStream.range(100, 130)
                .mapToObj(id -> formatRecord(company, "review/" + id, formatReview(id)))
                .collect(Collectors.joining());
    }

    /** Returns records whose reviews, summary and score are each too long to be inlined in their leaves. */
    private static String formatMultilingualRecords(String company) {
        String text = "t".repeat(200);
        return IntStream.range(100, 150)
                        .mapToObj(id -> formatRecord(
                                company,
                                "review/" + id,
                                "{\"rating\": %d, \"language\": \"a%c\", \"text\": \"%s\"}"
                                        .formatted(1 + id % 5, 'a' + id / 5 % 10, text)))
                        .collect(Collectors.joining())
                + formatRecord(company, "score", "{\"rating\": 3, \"warning\": \"%s\"}".formatted(text));
    }

    /** Returns the reviews of {@link #formatReviews} as one transaction. */
    static String formatPuts(String company) {
        return formatEdit(IntStream.range(100, 130)
                .mapToObj(id -> Operation.ofPut(company, "review/" + id, formatReview(id)))
                .toArray(Operation[]::new));
    }

    /** Takes down a second review of indexed.test in the network {@code restored}, after review 105 before the restore. */
    static void checkRestoredIndex(Path directory, String clientConfigName) {
        CommandResult takedown = CommandResult.runInDirectory(
                directory, "review takedown indexed.test 110 --config @restored/admin.json");
        assertThat(takedown.exitCode()).as(takedown.errors()).isZero();
        String lookup = "lookup --state @filter-state --json --rating 1 indexed.test --config @" + clientConfigName;
        JsonNode page = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> Json.MAPPER.readTree(
                                CommandResult.runInDirectory(directory, lookup).output()),
                        result -> result.at("/counts/total").asInt(0) == 28);
        assertThat(listIds(page)).containsExactly("100", "115", "120", "125");
        assertThat(page.at("/counts/ratings")).hasToString("[4,6,6,6,6]");
    }

    private static String formatReview(int id) {
        return "{\"rating\": %d, \"language\": \"%s\"}".formatted(1 + id % 5, id % 2 == 0 ? "de" : "en-GB");
    }

    static List<String> listIds(JsonNode page) {
        return page.get("reviews")
                .valueStream()
                .map(review -> review.get("key").asString().substring("review/".length()))
                .toList();
    }

    @BeforeAll
    static void startNetwork() throws Exception {
        origin = new OriginFixture(directory)
                .startNetwork(formatReviews("read.test")
                        + formatReviews("edit.test")
                        + formatReviews("warn.test")
                        + formatMultilingualRecords("languages.test"));
    }

    @AfterAll
    static void stopNetwork() throws IOException {
        origin.close();
    }

    @Test
    void lookupFiltersPagesAndCounts() {
        JsonNode page = lookupPage("read.test", "--rating=1", "--language=DE", "--reviews=2");

        assertThat(listIds(page)).containsExactly("100", "110");
        assertThat(page.get("counts"))
                .hasToString(
                        "{\"total\":30,\"matching\":3,\"ratings\":[6,6,6,6,6],\"languages\":{\"de\":15,\"en\":15}}");
        assertThat(listIds(lookupPage("read.test", "--rating=1", "--after=review/110")))
                .containsExactly("115", "120", "125");
        assertThat(listIds(lookupPage("read.test", "--language=fr"))).isEmpty();
        assertThat(lookupPage("absent.test", "--counts").at("/counts/total").intValue())
                .isZero();
        assertFails(runLookup("read.test", "--rating=6"), "rating is 6; expected 1 to 5");
        assertFails(runLookup("read.test", "--language=German"), "two-letter code");
        assertFails(runLookup("read.test", "--rating=1", "--reviews=64"), "expected 0 to 63");
    }

    @Test
    void correctionsAndTakedownsChangeTheIndex() throws IOException {
        origin.runSuccessfully("review", "takedown", "edit.test", "105");
        origin.runSuccessfully("review", "correct", "edit.test", "110", "--value", "{\"rating\": 5}");
        origin.lookupCompany("edit.test");
        JsonNode page = lookupPage("edit.test", "--rating=1");

        assertThat(listIds(page)).containsExactly("100", "115", "120", "125");
        assertThat(page.at("/counts/ratings")).hasToString("[4,6,6,6,7]");

        // The entries would take the count over the limit for a deletion without a confirmation.
        assertThat(origin.runSuccessfully("review", "takedown-company", "edit.test"))
                .contains("29 reviews");
        origin.lookupCompany("edit.test");
        assertThat(lookupPage("edit.test", "--rating=1").at("/counts/total").intValue())
                .isZero();
    }

    @Test
    void newScoreKeepsTheModeratorsWarning() throws IOException {
        String score = "{\"rating\": 2, \"warning\": \"under review\"}";
        origin.runSuccessfully("review", "add", "score.test", "--value", "first review", "--score", score);
        origin.runSuccessfully("review", "add", "score.test", "--value", "second review", "--score", "3");

        assertThat(origin.lookupCompany("score.test").get("score").asString())
                .isEqualTo("{\"rating\":3,\"warning\":\"under review\"}");
    }

    @Test
    void exportAndDiffOmitDerivedRecords() throws IOException {
        String export = origin.runSuccessfully("export");

        assertThat(export.lines().filter(line -> line.contains("read.test")))
                .containsExactlyElementsOf(formatReviews("read.test").lines().toList());
        assertThat(origin.runSuccessfully("diff", "--allow-any-value", origin.writeFile(export)))
                .isEmpty();
    }

    @Test
    void exportReadsTheValuesOnBothSidesOfALargeSummary() {
        assertThat(origin.runSuccessfully("export").lines().filter(line -> line.contains("languages.test")))
                .containsExactlyElementsOf(
                        formatMultilingualRecords("languages.test").lines().toList());
    }

    @Test
    void reviewThatCannotBeIndexedIsStoredAndItsWriterIsTold() throws IOException {
        String value = "{\"rating\": \"one\", \"text\": \"spelled\"}";
        CommandResult result = origin.runCommand(
                "write",
                "--allow-any-value",
                origin.writeFile(formatEdit(Operation.ofPut("warn.test", "review/099", value))));

        assertThat(result.exitCode()).isZero();
        assertThat(result.errors())
                .contains("'review/099' of warn.test is stored, but a filter can miss it: its rating is not a number");
        assertThat(listIds(origin.lookupCompany("warn.test"))).startsWith("099");
        JsonNode filtered = lookupPage("warn.test", "--rating=1");
        assertThat(listIds(filtered)).startsWith("100");
        assertThat(filtered.at("/counts/total").intValue()).isEqualTo(31);
    }

    private static JsonNode lookupPage(String company, Object... options) {
        CommandResult result = runLookup(company, options);
        assertThat(result.exitCode()).as(result.errors()).isZero();
        return Json.MAPPER.readTree(result.output());
    }

    private static CommandResult runLookup(String company, Object... options) {
        return CommandResult.runCommand(
                ObjectArrays.concat(origin.listLookupArguments(company), options, Object.class));
    }
}
