package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static com.finchpost.cli.operator.OriginFixture.formatEdit;
import static com.finchpost.cli.operator.OriginFixture.formatRecord;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.CommandResult;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.write.Operation;
import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ObjectArrays;
import java.io.File;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a moderator meant is what happens, or the command fails and says why. Each test has its own companies. */
@Tag("integration")
class ModeratorIntentTest {
    @TempDir
    static Path directory;

    private static OriginFixture origin;

    @BeforeAll
    static void startOrigin() throws Exception {
        origin = new OriginFixture(directory).startNetwork("");
    }

    @AfterAll
    static void stopOrigin() throws IOException {
        origin.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"17", "reviews/17", "review/17 ", "review/18"})
    void deleteThatMatchesNothingFailsAndChangesNothing(String key) throws IOException {
        writeEdits(Operation.ofPut("miss.test", "review/17", "stays"));
        Path edits = origin.writeFile(
                "\n" + formatEdit(Operation.ofDelete("miss.test", key), Operation.ofPut("miss.test", "score", "0")));

        assertFails(origin.runCommand("write", edits), "line 2", "miss.test has no '" + key + "'");
        assertThat(origin.lookupCompany("miss.test").get("score").isNull()).isTrue();
    }

    @Test
    void allowMissingAcceptsOnlyKeysThatCouldHaveExisted() throws IOException {
        origin.runSuccessfully(
                "write",
                "--allow-missing",
                origin.writeFile(formatEdit(
                        Operation.ofDelete("absent.test", "review/1"), Operation.ofDeleteCompany("absent.test"))));
        assertFails(
                origin.runCommand(
                        "write",
                        "--allow-missing",
                        origin.writeFile(formatEdit(Operation.ofDelete("absent.test", "1")))),
                "review/ID");
    }

    @Test
    void deleteOfAnEmptyCompanyFailsButARepeatWithTheSameIdsSucceeds() throws IOException {
        writeEdits(Operation.ofPut("repeat.test", "score", "1"), Operation.ofPut("repeat.test", "review/1", "a"));
        Path edits = origin.writeFile(formatEdit(Operation.ofDelete("repeat.test", "review/1"))
                + formatEdit(Operation.ofDeleteCompany("repeat.test")));

        String outcomes = origin.runSuccessfully("write", "--id-prefix=repeat", edits);

        assertThat(origin.runSuccessfully("write", "--id-prefix=repeat", edits)).isEqualTo(outcomes);
        assertThat(origin.runSuccessfully("write", "--id-prefix=repeat", "--allow-missing", edits))
                .isEqualTo(outcomes);
        assertFails(origin.runCommand("write", edits), "line 1", "line 2: repeat.test had no records");
    }

    @Test
    void writeAndImportListEveryMistakenLineInOneRun(@TempDir Path importDirectory) throws IOException {
        List<Operation> puts = List.of(
                Operation.ofPut("listed.test", "score", "1"),
                Operation.ofPut("listed.test", "reviews/1", "a"),
                Operation.ofPut("listed.test", "3", "a"),
                Operation.ofPut("listed.test", "review/4\u00A0", "a"),
                Operation.ofPut("listed.test", "review/", "a"),
                Operation.ofPut("htps:/listed.test/page", "review/1", "a"),
                Operation.ofPut("www.listed.test", "score", "2"),
                Operation.ofPut("market.test", "score", "3"),
                Operation.ofPut("https://market.test/sellers/a", "score", "4"));
        Path edits =
                origin.writeFile(puts.stream().map(OriginFixture::formatEdit).collect(Collectors.joining()));
        Path records = origin.writeFile(puts.stream()
                .map(put -> formatRecord(put.company(), requireNonNull(put.key()), requireNonNull(put.value())))
                .collect(Collectors.joining()));
        String[] expectedFragments = {
            "line 2: key 'reviews/1'",
            "line 3: key '3'",
            "line 4: key",
            "line 5: key",
            "line 6: company 'htps'",
            "line 7: 'www.listed.test' and 'listed.test' on line 1",
            "line 9: company 'https://market.test/sellers/a' has a path",
            "7 invalid line(s); nothing was written"
        };
        Object[] flags = {"--allow-any-key", "--allow-dotless-company", "--allow-merged-companies"};

        assertFails(origin.runCommand("write", edits), expectedFragments);
        assertThat(origin.lookupCompany("listed.test").get("score").isNull()).isTrue();
        origin.runSuccessfully(ObjectArrays.concat(new Object[] {"write", edits}, flags, Object.class));
        // Records that are stored under such keys need no flag to be deleted.
        writeEdits(
                Operation.ofDelete("listed.test", "reviews/1"),
                Operation.ofDelete("listed.test", "review/4\u00A0"),
                Operation.ofDelete("htps", "review/1"));

        try (OriginFixture imported = new OriginFixture(importDirectory)) {
            assertFails(imported.createNetwork(records), expectedFragments);
            assertThat(imported.createNetwork(records, flags).output()).contains("Imported 7 records");
        }
    }

    @Test
    void databaseIdsAreShownNewestFirstOnceConverted(@TempDir Path importDirectory) throws Exception {
        String records = Stream.of("7", "10", "9")
                .map(id -> formatRecord("ids.test", "review/" + id, id))
                .collect(Collectors.joining());
        try (OriginFixture plain = new OriginFixture(importDirectory.resolve("plain"));
                OriginFixture converted = new OriginFixture(importDirectory.resolve("converted"))) {
            Path dump = origin.writeFile(records + formatRecord("other-ids.test", "review/123", "a"));
            String[] expectedFragments = {
                "line 1: 'review/7' and 'review/10' on line 2", "--ascending-ids", "1 invalid line"
            };
            assertFails(plain.createNetwork(dump), expectedFragments);
            assertFails(origin.runCommand("diff", dump), expectedFragments);
            assertThat(plain.createNetwork(dump, "--allow-unordered-ids").output())
                    .contains("Imported 4 records");

            converted.startNetwork(records, "--ascending-ids");
            converted.runSuccessfully(
                    "write",
                    "--ascending-ids",
                    origin.writeFile(formatEdit(Operation.ofPut("ids.test", "review/100", "100"))));
            assertFails(
                    converted.runCommand("review", "takedown", "ids.test", 9), "has no 'review/9'", "--ascending-ids");
            converted.runSuccessfully("review", "takedown", "--ascending-ids", "ids.test", 9);
            assertThat(converted
                            .runCommand("review", "takedown", "--ascending-ids", "ids.test", 9)
                            .errors())
                    .contains("has no 'review/99999999999999999990'")
                    .doesNotContain("--ascending-ids");

            assertThat(converted.lookupCompany("ids.test").findValuesAsString("value"))
                    .containsExactly("100", "10", "7");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"10", "0", "5000000000", "9999999999999", "00a3f1c2-7d4e-4b1a-9c0d-5e6f7a8b9c0d", "-Xk9"})
    void addedReviewsComeFirstAndNeverReuseAnId(String existingId) throws IOException {
        String company = "id" + existingId + ".test";
        writeEdits(Operation.ofPut(company, "review/" + existingId, "existing"));
        origin.runSuccessfully("review", "add", company, "--value=removed");
        String removedKey =
                origin.lookupCompany(company).findValuesAsString("key").getFirst();
        origin.runSuccessfully("review", "takedown", company, removedKey);

        origin.runSuccessfully("review", "add", company, "--value=second");
        origin.runSuccessfully("review", "add", company, "--value=third");

        assertFails(origin.runCommand("review", "takedown", company, removedKey), "has no");
        assertThat(origin.lookupCompany(company).findValuesAsString("value"))
                .containsExactly("third", "second", "existing");
    }

    @Test
    void writeUndoesNoTakedownWithoutAFlag() throws IOException {
        Path put = origin.writeFile(formatEdit(Operation.ofPut("WWW.reuse.test", "review/1", "defamatory")));
        String outcome = origin.runSuccessfully("write", "--id-prefix=reuse", put);
        origin.runSuccessfully("review", "takedown", "reuse.test", 1);

        assertFails(origin.runCommand("write", put), "line 1", "reuse.test has no 'review/1'", "--allow-reused-id");
        assertThat(origin.runSuccessfully("write", "--id-prefix=reuse", put)).isEqualTo(outcome);
        assertThat(origin.lookupCompany("reuse.test").get("reviews")).isEmpty();

        origin.runSuccessfully("write", "--allow-reused-id", put);
        // A reinstated review can be replaced without the flag.
        writeEdits(Operation.ofPut("reuse.test", "review/1", "corrected"));
        assertThat(origin.lookupCompany("reuse.test").findValuesAsString("value"))
                .containsExactly("corrected");
    }

    @Test
    void writeRefusesAnIdThatAnEarlierLineDeletes() throws IOException {
        Operation put = Operation.ofPut("same-input.test", "review/1", "other author");
        Operation delete = Operation.ofDelete("www.same-input.test", "review/1");
        Operation otherPut = Operation.ofPut("same-input-2.test", "review/1", "a");
        writeEdits(put, otherPut);
        Path edits = origin.writeFile(formatEdit(put)
                + formatEdit(delete)
                + formatEdit(put)
                + formatEdit(Operation.ofDeleteCompany("same-input-2.test"))
                + formatEdit(otherPut));

        assertFails(
                origin.runCommand("write", edits),
                "line 3: 'review/1' is put after line 2",
                "line 5: 'review/1' is put after line 4",
                "2 invalid line(s)");
        origin.runSuccessfully("write", "--allow-reused-id", edits);
        origin.runSuccessfully("write", origin.writeFile(formatEdit(delete, put) + formatEdit(put)));
    }

    @Test
    void idsOfARemovedCompanyStayRemovedOnceItHasNewRecords() throws IOException {
        writeEdits(Operation.ofPut("returns.test", "review/5", "defamatory"));
        origin.runSuccessfully("review", "takedown-company", "returns.test");
        origin.runSuccessfully(
                "write",
                "--allow-reused-id",
                origin.writeFile(formatEdit(Operation.ofPut("returns.test", "score", "1"))));

        assertFails(origin.runCommand("review", "add", "returns.test", "--id=5", "--value=Fine."), "was taken down");
        origin.runSuccessfully("review", "add", "returns.test", "--id=4", "--value=Fine.");
    }

    @Test
    void takedownsThatLeftNoRecordAreSuppliedFromAnOldDump() throws IOException {
        writeEdits(
                Operation.ofPut("old.test", "review/1", "corrected"), Operation.ofPut("old.test", "review/3", "later"));
        Path dump = origin.writeFile(
                formatRecord("old.test", "review/1", "first") + formatRecord("old.test", "review/2", "defamatory"));

        origin.runSuccessfully("write", origin.writeFile(origin.runSuccessfully("diff", "--record-takedowns", dump)));

        assertFails(origin.runCommand("review", "add", "old.test", "--id=2", "--value=Fine."), "was taken down");
        assertThat(origin.runSuccessfully("diff", "--record-takedowns", dump)).isEmpty();
        assertThat(origin.lookupCompany("old.test").findValuesAsString("value")).containsExactly("corrected", "later");
    }

    @Test
    void sellerUrlChangesItsMarketplaceOnlyWithAFlag() throws IOException {
        String seller = "https://lone-market.test/sellers/a";
        writeEdits(Operation.ofPut("https://www.lone-market.test/", "score", "4.8"));

        for (Object[] arguments : List.of(
                new Object[] {"write", origin.writeFile(formatEdit(Operation.ofPut(seller, "score", "1")))},
                new Object[] {"write", origin.writeFile(formatEdit(Operation.ofDeleteCompany(seller)))},
                new Object[] {"diff", origin.writeFile(formatRecord(seller, "score", "1"))},
                new Object[] {"review", "add", seller, "--value=Bad.", "--score=1"},
                new Object[] {"review", "takedown-company", "lone-market.test/?seller=a"})) {
            assertFails(origin.runCommand(arguments), "has a path", "write 'lone-market.test'");
        }
        assertThat(origin.lookupCompany("lone-market.test").get("score").stringValue())
                .isEqualTo("4.8");
        origin.runSuccessfully("review", "takedown-company", seller, "--allow-merged-companies");
    }

    @ParameterizedTest
    @CsvSource({"101, 102, oldest first", "9, 10, as text"})
    void databaseIdsAreRefusedInOneInputAndBesideStoredOnes(int olderId, int newerId, String expectedMessage)
            throws IOException {
        String company = "order-" + olderId + ".test";
        String olderValue = "{\"date\": \"2026-01-05\", \"text\": \"a\"}";
        String newerValue = olderValue.replace("-01-", "-02-");
        Operation older = Operation.ofPut(company, "review/" + olderId, olderValue);
        Operation newer = Operation.ofPut(company, "review/" + newerId, newerValue);
        Path dump = origin.writeFile(formatRecord(company, "review/" + olderId, olderValue)
                + formatRecord(company, "review/" + newerId, newerValue));

        assertFails(origin.runCommand("diff", dump), expectedMessage, "--ascending-ids");
        assertFails(
                origin.runCommand("write", origin.writeFile(formatEdit(older) + formatEdit(newer))), expectedMessage);
        writeEdits(older);
        Path addition = origin.writeFile(formatEdit(newer));
        assertFails(origin.runCommand("write", addition), "in the network would sort " + expectedMessage);
        assertFails(origin.runCommand("write", addition, "--ascending-ids"), "in the network would sort as text");

        origin.runSuccessfully("write", addition, "--allow-unordered-ids");
        // A correction changes no order.
        writeEdits(newer);
    }

    @Test
    void concurrentAndOutdatedScoreUpdatesAreRefused() throws IOException {
        writeEdits(
                Operation.ofPut("count.test", "score", "{\"rating\":4,\"review_count\":3}"),
                Operation.ofPut("count.test", "review/1", "a"),
                Operation.ofPut("count.test", "review/2", "b"),
                Operation.ofPut("count.test", "review/3", "c"));
        String score = "--score={\"rating\":4,\"review_count\":2}";

        assertThat(IntStream.of(1, 2)
                        .mapToObj(id -> CompletableFuture.supplyAsync(
                                () -> origin.runCommand("review", "takedown", "count.test", id, score),
                                Thread.ofPlatform()::start))
                        .toList())
                .map(result -> result.join().exitCode())
                .containsExactlyInAnyOrder(0, 1);
        assertFails(origin.runCommand("review", "takedown", "count.test", 3, score), "review_count 2", "leads to 1");
        assertFails(
                origin.runCommand("review", "takedown", "count.test", 3, "--score=3", "--expected-score=4"),
                "expected value");

        assertThat(origin.lookupCompany("count.test").get("reviews")).hasSize(2);
        origin.runSuccessfully("review", "takedown", "count.test", 3, score, "--overwrite-score");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "{\"BOOL\":true}", "false,\"covers_subdomains\":1"})
    void scoreUpdateKeepsEveryFormOfSubdomainCoverage(String flag) throws IOException {
        String score = "{\"rating\":4,\"covers_subdomains\":" + flag + "}";
        origin.runSuccessfully(
                "write",
                "--allow-any-value",
                origin.writeFile(formatEdit(Operation.ofPut("forms.test", "score", score))));

        assertFails(
                origin.runCommand("review", "add", "forms.test", "--value=Fine.", "--score=good", "--allow-any-value"),
                "cannot keep [covers_subdomains]");
        origin.runSuccessfully("review", "add", "forms.test", "--value=Fine.", "--score=3");

        assertThat(origin.lookupCompany("forms.test").get("score").stringValue())
                .isEqualTo("{\"rating\":3,\"covers_subdomains\":" + (flag.endsWith("1") ? "1" : flag) + "}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "R2"})
    void addedFirstReviewsSortAfterALaterConvertedId(String id) throws IOException {
        String company = "first-" + id + ".test";
        origin.runSuccessfully("review", "add", company, "--value=First");
        origin.runSuccessfully("review", "add", company, "--value=Second");
        origin.runSuccessfully(
                "write",
                "--ascending-ids",
                origin.writeFile(formatEdit(Operation.ofPut(company, "review/" + id, "Third"))));

        assertThat(origin.lookupCompany(company).get("reviews").findValuesAsString("value"))
                .containsExactly("Third", "Second", "First");
    }

    @Test
    void scoreUpdateKeepsSubdomainCoverageUnlessItStatesIt() throws IOException {
        writeEdits(Operation.ofPut("covers.test", "score", "{\"rating\":4,\"covers_subdomains\":true}"));
        Map<String, String> storedByGiven = ImmutableMap.of(
                "{\"rating\": 3.5}", "{\"rating\":3.5,\"covers_subdomains\":true}",
                "4.25", "{\"rating\":4.25,\"covers_subdomains\":true}",
                "04.5", "{\"rating\":4.5,\"covers_subdomains\":true}",
                "{\"rating\":2,\"covers_subdomains\":false}", "{\"rating\":2,\"covers_subdomains\":false}",
                "1", "1");
        for (Map.Entry<String, String> entry : storedByGiven.entrySet()) {
            origin.runSuccessfully("review", "add", "covers.test", "--value=Fine.", "--score=" + entry.getKey());
            assertThat(origin.lookupCompany("covers.test").get("score").stringValue())
                    .isEqualTo(entry.getValue());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Fine.                          | 4,3                                      | 4,3
            Fine.                          | 43                                       | from 0 to 5
            Fine.                          | {"rating":4,"covers_subdomains":"true"}  | true or false
            Fine.                          | {"rating":4,"review_count":-1}           | at least 0
            Fine.                          | {"name":"Shop"}                          | no rating
            {"rating":55,"text":"a"}       | 4                                        | rating is 55
            {"rating":"5","text":"a"}      | 4                                        | a number
            [{"rating":5,"text":"a"}]      | 4                                        | one JSON object
            ```json {"rating":5}```        | 4                                        | one JSON object
            {"rating":5,"body":"a"}        | 4                                        | unknown member
            {"author":"A"}                 | 4                                        | neither rating nor text
            review.json                    | 4                                        | --file
            """)
    void malformedValueNeedsAFlag(String review, String score, String expectedMessage) {
        Object[] arguments = {"review", "add", "values.test", "--value=" + review, "--score=" + score};

        assertFails(origin.runCommand(arguments), expectedMessage, "nothing was changed");
        origin.runSuccessfully(ObjectArrays.concat(arguments, "--allow-any-value"));
    }

    @ParameterizedTest
    @CsvSource({
        "Shop.test, shop.test",
        "http://shop.test/, https://shop.test",
        "münchen.test, xn--mnchen-3ya.test",
        "other.test, seller@market.test"
    })
    void conflictingHostSpellingsAreRefused(String first, String second) throws IOException {
        Path dump = origin.writeFile(formatRecord(first, "score", "4.8") + formatRecord(second, "score", "1.2"));
        Path edits = origin.writeFile(formatEdit(Operation.ofPut(first, "score", "4.8"))
                + formatEdit(Operation.ofPut(second, "score", "1.2")));

        assertFails(origin.runCommand("diff", dump), "line 2", "--allow-merged-companies");
        assertFails(origin.runCommand("write", edits), "line 2", "--allow-merged-companies");
    }

    @ParameterizedTest
    @CsvSource({"decimal, 4.0, 5", "string, '\"4\"', 2", "absent, null, 2"})
    void reviewCountIsCheckedWhateverItsStoredForm(String label, String storedCount, int expectedCount)
            throws IOException {
        String company = label + "-count.test";
        String scoreFormat = "{\"rating\":4,\"review_count\":%s}";
        origin.runSuccessfully(
                "write",
                "--allow-any-value",
                origin.writeFile(formatEdit(
                        Operation.ofPut(company, "score", scoreFormat.formatted(storedCount)),
                        Operation.ofPut(company, "review/a", "a"))));

        assertFails(
                origin.runCommand("review", "add", company, "--value=Fine.", "--score", scoreFormat.formatted(4)),
                "leads to " + expectedCount);
        origin.runSuccessfully(
                "review", "add", company, "--value=Fine.", "--score", scoreFormat.formatted(expectedCount));
    }

    @Test
    void bulkCommandsListMalformedValuesAndWriteNothing(@TempDir Path importDirectory) throws IOException {
        Operation valid = Operation.ofPut("bulk-values.test", "review/a", "Fine.");
        Operation quoted = Operation.ofPut("bulk-values.test", "score", "{\"rating\":\"4.5\"}");
        Path edits = origin.writeFile(formatEdit(valid) + formatEdit(quoted));
        Path dump = origin.writeFile(formatRecord("bulk-values.test", "review/a", "Fine.")
                + formatRecord("bulk-values.test", "score", requireNonNull(quoted.value())));
        String[] expectedFragments = {
            "line 2: value of 'score': rating is \"4.5\"", "--allow-any-value", "1 invalid line"
        };

        assertFails(origin.runCommand("write", edits), expectedFragments);
        assertFails(origin.runCommand("diff", dump), expectedFragments);
        assertThat(origin.lookupCompany("bulk-values.test").get("reviews")).isEmpty();
        origin.runSuccessfully("write", "--allow-any-value", edits);
        try (OriginFixture imported = new OriginFixture(importDirectory)) {
            assertFails(imported.createNetwork(dump), expectedFragments);
            assertThat(imported.createNetwork(dump, "--allow-any-value").output())
                    .contains("Imported 2 records");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "gzip, 1f8b0800000000000003",
        "bzip2, 425a6839314159265359",
        "xz, fd377a585a000004e6d6",
        "zstd, 28b52ffd0458"
    })
    void compressedFileNamesItsCompression(String compression, String signature) throws IOException {
        Path file = Files.write(origin.writeFile(""), HexFormat.of().parseHex(signature));

        for (String command : List.of("diff", "write")) {
            CommandResult result = origin.runCommand(command, file);
            assertFails(result, "compressed with " + compression);
            assertThat(result.errors()).hasLineCount(1);
        }
    }

    @Test
    void clientConfigInPlaceOfACredentialIsNamed() {
        assertFails(
                CommandResult.runCommand("audit", "--config", directory.resolve("network/client.json")),
                "needs a credential");
    }

    @Test
    void nullMemberKeepsSubdomainCoverage() throws IOException {
        String score = "{\"rating\":4,\"covers_subdomains\":true}";
        writeEdits(Operation.ofPut("null.test", "score", score));

        origin.runSuccessfully("review", "add", "null.test", "--value=Fine.", "--score", score.replace("true", "null"));

        assertThat(origin.lookupCompany("null.test").get("score").stringValue()).isEqualTo(score);
    }

    @Test
    void addedReviewSortsBetweenEarlierAndLaterDatabaseReviews() throws IOException {
        for (String value : List.of("a", "1", "b", "c", "2")) {
            Object[] arguments = {"review", "add", "between.test", "--ascending-ids", "--value=" + value};
            origin.runSuccessfully(
                    value.matches("[0-9]") ? ObjectArrays.concat(arguments, "--id=" + value) : arguments);
        }

        assertThat(origin.lookupCompany("between.test").findValuesAsString("value"))
                .containsExactly("2", "c", "b", "1", "a");
    }

    @Test
    void convertedIdIsNotConvertedAgain() throws IOException {
        Path edits = origin.writeFile(formatEdit(Operation.ofPut("twice.test", "review/99999999999999999996", "a")));

        assertFails(origin.runCommand("write", "--ascending-ids", edits), "already converted");
    }

    @Test
    void reasonLimitCountsCodePoints() {
        origin.runSuccessfully("review", "add", "emoji.test", "--value=Fine.", "--reason", "😀".repeat(1000));
        assertFails(
                origin.runCommand("review", "add", "emoji.test", "--value=Fine.", "--reason", "😀".repeat(1001)),
                "limit of 1000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"finchpost removals 0", "finchpost outcomes 1499"})
    void hashOfAJournalPartitionIsRefused(String partitionKey) throws IOException {
        String hash = new CompanyId(RecordKey.hashPartition(partitionKey), null).formatHash();

        assertFails(
                origin.runCommand("write", origin.writeFile(formatEdit(Operation.ofPut(hash, "score", "4")))),
                "reserved");
        assertFails(origin.runCommand("diff", origin.writeFile(formatRecord(hash, "score", "4"))), "reserved");
    }

    @Test
    void companyAndCompanyHashOfALineMustAgree() throws IOException {
        String hash = CompanyId.parse("both.test").formatHash();
        for (List<String> members : Collections2.permutations(List.of(
                "\"company\": \"both.test\"",
                "\"company_hash\": \"" + hash + "\"",
                "\"key\": \"score\", \"value\": \"4\""))) {
            String record = "{" + String.join(", ", members) + "}";
            String edit = "{\"operations\": [" + record.replace("{", "{\"op\": \"put\", ") + "]}";

            origin.runSuccessfully("write", origin.writeFile(edit));
            assertFails(
                    origin.runCommand("write", origin.writeFile(edit.replace("both", "other"))), "different companies");
            assertFails(
                    origin.runCommand("diff", origin.writeFile(record.replace("both", "other"))),
                    "different companies");
        }
    }

    @Test
    void reviewOfAMistypedUrlIsRefused() {
        assertFails(origin.runCommand("review", "add", "htps:/shop.test/page", "--value=Fine."), "'htps' has no dot");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-16", "x-UTF-16LE-BOM"})
    void utf16FileNamesItsEncoding(String charset, @TempDir Path importDirectory) throws IOException {
        Path file =
                Files.writeString(importDirectory.resolve("input"), "{\"text\": \"a\"}\r\n", Charset.forName(charset));

        assertFails(origin.runCommand("review", "add", "utf.test", "--file", file), "UTF-16");
        assertFails(origin.runCommand("write", file), "UTF-16");
        try (OriginFixture imported = new OriginFixture(importDirectory)) {
            assertFails(imported.createNetwork(file), "UTF-16");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s\r%1$s\r", "[%s]", "%s,\n%1$s", "```json\n%s\n```"})
    void fileThatIsNotJsonLinesNamesTheFormat(String template) throws IOException {
        String edit = formatEdit(Operation.ofPut("lines.test", "score", "1")).strip();

        assertFails(origin.runCommand("write", origin.writeFile(template.formatted(edit))), "one JSON object per line");
    }

    @Test
    void largeTakedownShowsItsCountAndNeedsConfirmation() throws IOException {
        writeEdits(IntStream.range(100, 400)
                .mapToObj(id -> Operation.ofPut("large.test", "review/" + id, "a"))
                .toArray(Operation[]::new));

        assertFails(
                origin.runCommand("review", "takedown-company", "https://large.test/"),
                "large.test (300 reviews",
                "--yes");
        assertFails(
                origin.runCommand("write", origin.writeFile(formatEdit(Operation.ofDeleteCompany("large.test")))),
                "300 records",
                "--yes");

        assertThat(origin.runSuccessfully("review", "takedown-company", "large.test", "--yes"))
                .contains("300 reviews");
        assertThat(origin.lookupCompany("large.test").get("reviews")).isEmpty();
    }

    @Test
    void lostOutputFailsEveryCommand() throws Exception {
        String config = origin.getConfigOption();
        Path edits = origin.writeFile(formatEdit(Operation.ofPut("output.test", "score", "1")));
        for (Object[] arguments : List.of(
                new Object[] {"admin", "invite", "--operator=volunteer", config},
                new Object[] {"admin", "client-config", config},
                new Object[] {"write", edits, config},
                new Object[] {"--version"},
                origin.listLookupArguments("output.test"))) {
            Process process = OriginFixture.createProcess(arguments)
                    .redirectOutput(new File("/dev/full"))
                    .start();

            assertThat(process.errorReader().readAllAsString()).containsOnlyOnce("cannot write to standard output");
            assertThat(process.waitFor()).isOne();
        }
    }

    @Test
    void interruptedWriteNamesThePrefixForASafeRepeat() throws Exception {
        Path edits = origin.writeFile(IntStream.range(0, 25_000)
                .mapToObj(index -> formatEdit(Operation.ofPut("signal" + index + ".test", "score", "1")))
                .collect(Collectors.joining()));
        Process process = OriginFixture.createProcess("write", edits, origin.getConfigOption())
                .start();
        String firstOutcome = process.inputReader().readLine();

        process.toHandle().destroy();

        long printedCount = 1 + process.inputReader().lines().count();
        String lastError = process.errorReader().readAllLines().getLast();
        assertThat(process.waitFor()).isNotZero();
        assertThat(lastError).contains((25_000 - printedCount) + " of 25000 outcomes are unknown", "--id-prefix");
        assertThat(origin.runSuccessfully("write", edits, "--id-prefix", lastError.replaceFirst(".* ", "")))
                .startsWith(firstOutcome)
                .hasLineCount(25_000);
    }

    @Test
    void killedImportCanBeRepeated(@TempDir Path importDirectory) throws Exception {
        try (OriginFixture imported = new OriginFixture(importDirectory)) {
            String records = formatRecord("killed.test", "score", "1");
            Process process = OriginFixture.createProcess(imported.listCreateArguments("-"))
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            // This exceeds the pipe's buffer, so it returns only once the import is reading.
            process.outputWriter().append(records.repeat(20_000)).flush();
            process.destroyForcibly().waitFor();

            assertThat(imported.createNetwork(imported.writeFile(records)).output())
                    .contains("Imported 1 records");
        }
    }

    private static void writeEdits(Operation... operations) throws IOException {
        origin.runSuccessfully("write", origin.writeFile(formatEdit(operations)));
    }
}
