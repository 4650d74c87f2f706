package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static com.finchpost.cli.operator.OriginFixture.formatEdit;
import static com.finchpost.cli.operator.OriginFixture.formatRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.cli.CommandResult;
import com.finchpost.cli.terminal.CredentialFiles;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither {@code write} nor the database workflows undo a takedown, or mistake another change for one. */
@Tag("integration")
class TakedownTest {
    private static final String COMPANY = "shop.test";

    @TempDir
    private Path directory;

    private OriginFixture origin;

    @BeforeEach
    void createFixture() throws IOException {
        origin = new OriginFixture(directory);
    }

    @AfterEach
    void stopOrigin() throws IOException {
        origin.close();
    }

    @Test
    void takedownAfterTheChecksOfWriteIsNotUndone() throws Exception {
        origin.startNetwork(formatReviews(100, 300) + formatRecord(COMPANY, "review/abusive", "defamatory"));
        Path edits = origin.writeFile(
                formatDeletes(100, 300) + formatEdit(Operation.ofPut(COMPANY, "review/abusive", "edited")));
        Process writer = startOnTerminal("", "write", edits);
        assertThat(readPrompt(writer)).contains("200 records");

        origin.runSuccessfully("review", "takedown", COMPANY, "abusive");

        assertThat(answerPrompt(writer, "y")).contains("since a takedown");
        assertThat(origin.runSuccessfully("export")).isEmpty();
    }

    @Test
    void redirectedWriteAsksAboutTheSumOfAllRemovals() throws Exception {
        origin.startNetwork(formatReviews(100, 160) + formatReviews(100, 160).replace(COMPANY, "other.test"));
        Path edits = origin.writeFile(formatDeletes(100, 160) + formatEdit(Operation.ofDeleteCompany("other.test")));
        Process writer = startOnTerminal("<'" + edits + "' >/dev/null", "write", "-");

        assertThat(readPrompt(writer)).contains("120 records");
        assertThat(answerPrompt(writer, "n")).contains("not confirmed");
        assertThat(origin.runSuccessfully("export")).hasLineCount(120);
    }

    @Test
    void laterLineThatAlsoDeletesHidesNoTakedown() throws Exception {
        origin.startNetwork(formatReviews(1, 3));
        Operation put = Operation.ofPut(COMPANY, "review/1", "defamatory");
        Operation delete = Operation.ofDelete(COMPANY, "review/1");

        for (String edits : List.of(
                formatEdit(delete) + formatEdit(Operation.ofDeleteCompany(COMPANY), put),
                formatEdit(delete) + formatEdit(delete, put),
                formatEdit(put, delete) + formatEdit(put))) {
            assertFails(
                    origin.runCommand("write", origin.writeFile(edits)), "is put after line 1", "nothing was written");
        }
    }

    @Test
    void removedCompanyGetsNoRecordWithoutAFlag() throws Exception {
        origin.startNetwork(formatReviews(1, 3));
        origin.runSuccessfully("review", "takedown-company", COMPANY);
        Path event = origin.writeFile(
                formatEdit(Operation.ofDelete(COMPANY, "review/1"), Operation.ofPut(COMPANY, "score", "4")));

        assertFails(origin.runCommand("write", "--allow-missing", event), "'score' since a takedown");
        assertThat(origin.runSuccessfully("export")).isEmpty();
    }

    @Test
    void generatedIdDoesNotReviveARemovedCompany() throws Exception {
        origin.startNetwork(formatReviews(1, 3));
        origin.runSuccessfully("review", "takedown-company", COMPANY);

        assertFails(origin.runCommand("review", "add", COMPANY, "--value=Fraud."), "was taken down");
        origin.runSuccessfully("review", "add", COMPANY, "--value=Fine.", "--allow-reused-id");
    }

    @Test
    void deletedScoreIsAddedAgainUnlessItsCompanyIsTakenDown() throws Exception {
        String score = formatRecord(COMPANY, "score", "4");
        origin.startNetwork(score);
        for (int round = 0; round < 2; round++) {
            origin.runSuccessfully("write", origin.writeFile(formatEdit(Operation.ofDelete(COMPANY, "score"))));
            writeDifference(score);
            assertThat(origin.runSuccessfully("export")).isEqualTo(score);

            origin.runSuccessfully("review", "takedown-company", COMPANY);
            assertFails(origin.runCommand("diff", origin.writeFile(score)), "was taken down");
            origin.runSuccessfully(
                    "write", "--allow-reused-id", origin.writeFile(formatEdit(Operation.ofPut(COMPANY, "score", "4"))));
        }
    }

    @Test
    void missedCompanyDeleteAppliesNothingOfItsLine() throws Exception {
        origin.startNetwork("");
        Path edits = origin.writeFile(
                formatEdit(Operation.ofDeleteCompany("typo.test"), Operation.ofPut(COMPANY, "score", "4")));

        assertFails(origin.runCommand("write", edits), "typo.test had no records");
        assertThat(origin.runSuccessfully("export")).isEmpty();
        origin.runSuccessfully("review", "add", "typo.test", "--value=Fine.");
    }

    @Test
    void repeatReturnsTheFirstOutcomeAfterFurtherTakedowns() throws Exception {
        origin.startNetwork(formatReviews(1, 3));
        origin.runSuccessfully("review", "takedown", COMPANY, 1);
        origin.runSuccessfully("review", "add", COMPANY, "--id=1", "--value=Fine.", "--allow-reused-id");
        Path edits = origin.writeFile(
                formatEdit(Operation.ofPut(COMPANY, "review/1", "a"), Operation.ofPut(COMPANY, "review/2", "b")));
        String outcome = origin.runSuccessfully("write", "--id-prefix=repeat", edits);
        origin.runSuccessfully("review", "takedown", COMPANY, 2);

        assertThat(origin.runSuccessfully("write", "--id-prefix=repeat", edits)).isEqualTo(outcome);
    }

    /** The {@code write} of release 0.6.0 refuses an integer id beside any listed review whose id has another length. */
    @Test
    void newReviewsRouteListsOnlyIntegerIdsByDefault() throws Exception {
        origin.startNetwork(formatRecord("integer.test", "review/17", "text")
                + formatRecord("text.test", "review/R17", "text")
                + formatRecord("generated.test", "review/8200460161794", "text"));
        AdminConfig config = CredentialFiles.readCredential(origin.getConfigFile());
        List<RecordApi.CompanyKey> keys = Stream.of("integer.test", "text.test", "generated.test")
                .map(company -> new RecordApi.CompanyKey(company, "review/16"))
                .toList();

        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(config.origins().getFirst() + "/v1/admin/new-reviews"))
                    .version(HttpClient.Version.HTTP_1_1)
                    .header("authorization", "Bearer " + config.token())
                    .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(Map.of("keys", keys))))
                    .build();
            String response =
                    client.send(request, HttpResponse.BodyHandlers.ofString()).body();

            assertThat(Json.MAPPER.readTree(response).findValuesAsString("key")).containsExactly("review/17");
        }
    }

    @Test
    void secondAdditionOfAReinstatedReviewIsNotReportedAsATakedown() throws Exception {
        origin.startNetwork(formatReviews(1, 4));
        origin.runSuccessfully("review", "takedown", COMPANY, 1);
        origin.runSuccessfully("review", "add", COMPANY, "--id=1", "--value=Fine.", "--allow-reused-id");

        assertFails(origin.runCommand("review", "add", COMPANY, "--id=1", "--value=Fine."), "already");
    }

    @Test
    void cutOffDumpRemovesNothingWithoutConfirmation() throws Exception {
        String dump = IntStream.range(0, 103)
                .mapToObj(index -> formatRecord("shop-" + index + ".test", "review/a", "text"))
                .collect(Collectors.joining());
        origin.startNetwork(dump);
        List<String> deletes = origin.runSuccessfully(
                        "diff", origin.writeFile(dump.lines().findFirst().orElseThrow()))
                .lines()
                .toList();

        assertFails(
                origin.runCommand("write", origin.writeFile(String.join("\n", deletes.subList(0, 101)))),
                "removes 101 records",
                "--yes");

        assertThat(origin.runSuccessfully("export")).hasLineCount(103);
        origin.runSuccessfully("write", origin.writeFile(String.join("\n", deletes.subList(0, 100))));
    }

    @Test
    void storedFormOfAnIdDoesNotCancelTheTakedownOfAnother() throws Exception {
        origin.startNetwork(formatReviews(1, 9), "--ascending-ids");
        origin.runSuccessfully("review", "add", COMPANY, "--id=1", "--value=Fine.");
        origin.runSuccessfully("review", "takedown", "--ascending-ids", COMPANY, 1);
        Path edits = origin.writeFile(formatEdit(Operation.ofPut(COMPANY, "review/1", "edited")));

        assertFails(origin.runCommand("write", "--ascending-ids", edits), "since a takedown");
        CommandResult difference = origin.runCommand("diff", "--ascending-ids", origin.writeFile(formatReviews(1, 9)));
        assertFails(difference, "was taken down");
        assertThat(difference.output()).isEmpty();
        origin.runSuccessfully("write", edits);
    }

    @ParameterizedTest
    @ValueSource(strings = {"review/10", "review/9000000000000000000", "review/R10", "review/610000000000"})
    void createOnlyPutsThatSortOldestFirstAreRefused(String keyPrefix) throws Exception {
        origin.startNetwork("");
        List<String> lines = IntStream.rangeClosed(1, 3)
                .mapToObj(month -> formatConditionalEdit(
                        keyPrefix + month, false, Operation.ofPut(COMPANY, keyPrefix + month, formatDatedValue(month))))
                .toList();

        assertFails(origin.runCommand("write", origin.writeFile(String.join("", lines))), "oldest first");
        origin.runSuccessfully("write", origin.writeFile(lines.getFirst()));
        assertFails(origin.runCommand("write", origin.writeFile(lines.getLast())), "oldest first");
    }

    @Test
    void convertedIdBesideUnconvertedOnesIsRefused() throws Exception {
        origin.startNetwork(formatReviews(11, 14));
        Path edits = origin.writeFile(formatEdit(Operation.ofPut(COMPANY, "review/99999999999999999985", "text")));

        assertFails(origin.runCommand("write", edits), "as text");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writeAcceptsTheDifferenceAfterALateApproval(boolean ascendingIds) throws Exception {
        String flag = "--ascending-ids=" + ascendingIds;
        String dump = IntStream.rangeClosed(2, 8)
                .mapToObj(month ->
                        formatRecord(COMPANY, "review/" + (ascendingIds ? month : 10 - month), formatDatedValue(month)))
                .collect(Collectors.joining());
        origin.startNetwork(dump, flag);

        writeDifference(
                dump + formatRecord(COMPANY, ascendingIds ? "review/1" : "review/9", formatDatedValue(11)), flag);

        assertThat(origin.runSuccessfully("export")).contains("11-01");
    }

    @Test
    void documentedDumpForRecordingTakedownsBlocksNoApproval() throws Exception {
        origin.startNetwork(formatReviews(16, 17));
        boolean omitsPendingRow = readManualPage("guides/moderator.md").contains("none that awaits approval");

        writeDifference(formatReviews(16, omitsPendingRow ? 18 : 19), "--record-takedowns");

        assertFails(origin.runCommand("review", "add", COMPANY, "--id=17", "--value=Removed."), "was taken down");
        origin.runSuccessfully("write", origin.writeFile(formatEdit(Operation.ofPut(COMPANY, "review/18", "text"))));
    }

    @Test
    void documentedWorkerHidesAReviewThatReturnsToModeration() throws Exception {
        origin.startNetwork(formatReviews(17, 18));

        if (readManualPage("guides/database.md")
                .contains("a `delete` if it was removed, rejected or returned to moderation")) {
            origin.runSuccessfully("write", "--allow-missing", origin.writeFile(formatDeletes(17, 18)));
        }

        assertThat(origin.runSuccessfully("export")).isEmpty();
        origin.runSuccessfully(
                "write",
                "--allow-reused-id",
                origin.writeFile(formatEdit(Operation.ofPut(COMPANY, "review/17", "text"))));
        assertThat(origin.runSuccessfully("export")).isEqualTo(formatReviews(17, 18));
    }

    @Test
    void largeReinstatedCompanyCanBeChanged() throws Exception {
        String dump = formatReviews(1000, 5500);
        origin.startNetwork(dump);
        origin.runSuccessfully("review", "takedown-company", COMPANY, "--yes");
        origin.runSuccessfully(
                "write",
                "--allow-reused-id",
                origin.writeFile(origin.runSuccessfully("diff", "--allow-reused-id", origin.writeFile(dump))));

        writeDifference(dump.replace("text", "changed"));

        assertThat(origin.runSuccessfully("export")).hasLineCount(4500).doesNotContain("text");
    }

    /** The conversion takes several transactions, and the longest id sorts after its converted form. */
    @ParameterizedTest
    @ValueSource(strings = {"17", "000017"})
    void idConversionKeepsEveryReviewAndEveryTakedown(String removedId) throws Exception {
        String dump = formatReviews(20, 5020)
                + formatRecord(COMPANY, "review/99999999999", "text")
                + formatRecord(COMPANY, "review/" + removedId, "defamatory");
        origin.startNetwork(dump, "--allow-unordered-ids");
        origin.runSuccessfully("review", "takedown", COMPANY, removedId);

        CommandResult difference = origin.runCommand("diff", "--ascending-ids", origin.writeFile(dump));
        assertFails(difference, "left out 1 records");
        origin.runSuccessfully("write", "--yes", origin.writeFile(difference.output()));

        assertFails(
                origin.runCommand(
                        "write",
                        "--ascending-ids",
                        origin.writeFile(formatEdit(Operation.ofPut(COMPANY, "review/17", "defamatory")))),
                "since a takedown");
        assertThat(origin.runSuccessfully("export").lines())
                .hasSize(5001)
                .allMatch(line -> line.matches(".*review/9[0-9]{19}\".*text.*"));
    }

    @Test
    void textIdConversionShowsTheNewestFirstAndKeepsEveryTakedown() throws Exception {
        String dump = IntStream.rangeClosed(1, 4)
                .mapToObj(month -> formatRecord(COMPANY, "review/R" + (97 + month), formatDatedValue(month)))
                .collect(Collectors.joining());
        origin.startNetwork(dump, "--allow-unordered-ids");
        origin.runSuccessfully("review", "takedown", COMPANY, "R99");
        Path addition = origin.writeFile(formatEdit(Operation.ofPut(COMPANY, "review/R102", "newest")));
        assertFails(origin.runCommand("write", "--ascending-ids", addition), "in the network would sort as text");

        CommandResult difference = origin.runCommand("diff", "--ascending-ids", origin.writeFile(dump));
        assertFails(difference, "left out 1 records");
        origin.runSuccessfully("write", origin.writeFile(difference.output()));

        Path latePut = origin.writeFile(formatEdit(Operation.ofPut(COMPANY, "review/R99", "defamatory")));
        assertFails(origin.runCommand("write", "--ascending-ids", latePut), "since a takedown");
        assertFails(origin.runCommand("write", addition), "in the network would sort as text");
        origin.runSuccessfully("review", "add", COMPANY, "--value=added");
        origin.runSuccessfully("write", "--ascending-ids", addition);
        assertThat(origin.lookupCompany(COMPANY).findValuesAsString("value"))
                .containsExactly("newest", "added", formatDatedValue(4), formatDatedValue(3), formatDatedValue(1));
    }

    /** The longest id sorts after its converted form. */
    @ParameterizedTest
    @CsvSource({"R20, false", "20, false", "20, true", "020, false", "99999999999, false"})
    void diffWithoutTheFlagAfterAnIdConversionDeletesNoReview(String id, boolean isImportConverted) throws Exception {
        String dump = formatRecord(COMPANY, "review/" + id, "text");
        origin.startNetwork(dump, "--ascending-ids=" + isImportConverted);
        if (!isImportConverted) {
            writeDifference(dump, "--ascending-ids");
        }

        CommandResult difference = origin.runCommand("diff", origin.writeFile(dump));

        assertThat(difference.output()).isEmpty();
        assertFails(difference, "pass --ascending-ids");
    }

    @Test
    void diffWithoutTheFlagPrintsNothingForAConvertedCompanyOfSeveralTransactions() throws Exception {
        String dump = formatReviews(10_000, 16_000);
        origin.startNetwork(dump, "--ascending-ids");

        for (String option : List.of("--record-takedowns=false", "--record-takedowns")) {
            CommandResult difference = origin.runCommand("diff", option, origin.writeFile(dump));

            assertThat(difference.output().length()).isZero();
            assertFails(difference, "pass --ascending-ids");
        }
    }

    @Test
    void reverseIdConversionStoresEachReviewOnceAfterEveryTransaction() throws Exception {
        String dump = formatRecord(COMPANY, "review/87000", "größer") + formatReviews(87_001, 91_500);
        origin.startNetwork(dump, "--ascending-ids");

        List<String> transactions = origin.runSuccessfully("diff", "--allow-reused-id", origin.writeFile(dump))
                .lines()
                .toList();

        assertThat(transactions.size()).isGreaterThan(1);
        for (String transaction : transactions) {
            origin.runSuccessfully("write", "--yes", "--allow-reused-id", origin.writeFile(transaction));
            assertThat(origin.runSuccessfully("export")
                            .lines()
                            .filter(line -> line.contains("review/"))
                            .count())
                    .isEqualTo(4_500);
        }
        assertThat(origin.runSuccessfully("diff", origin.writeFile(dump))).isEmpty();
        // The conversion is no takedown, so a correction needs no flag.
        writeDifference(formatRecord(COMPANY, "review/87000", "corrected") + formatReviews(87_001, 91_500));
    }

    /** The longest id sorts after its converted form. */
    @ParameterizedTest
    @ValueSource(strings = {"7", "007", "99999999999"})
    void secondIdConversionLeavesOutOnlyTakenDownReviews(String id) throws Exception {
        String dump = formatRecord(COMPANY, "review/" + id, "text") + formatRecord(COMPANY, "review/8", "defamatory");
        origin.startNetwork(dump, "--allow-unordered-ids");
        convertIdsAndRevert(dump);
        origin.runSuccessfully("review", "takedown", COMPANY, 8);

        CommandResult difference =
                origin.runCommand("diff", "--ascending-ids", origin.writeFile(dump.replace("text", "changed")));

        assertFails(
                difference, "'review/99999999999999999991' of " + COMPANY + " was taken down", "left out 1 records");
        assertThat(difference.errors()).doesNotContain("unconverted");
        origin.runSuccessfully("write", origin.writeFile(difference.output()));
        assertThat(origin.runSuccessfully("export"))
                .isEqualTo(formatRecord(COMPANY, AscendingIds.complementKey("review/" + id), "changed"));
    }

    @Test
    void secondIdConversionNeedsNoReuseFlag() throws Exception {
        String dump = formatReviews(7, 8);
        origin.startNetwork(dump);
        convertIdsAndRevert(dump);

        writeDifference(dump, "--ascending-ids");

        assertThat(origin.runSuccessfully("export")).contains("review/99999999999999999992");
    }

    /** Log format 5 left this state after converting back. The longest id sorts after its converted form. */
    @ParameterizedTest
    @CsvSource({"7, text", "7, other", "007, text", "007, other", "99999999999, text", "99999999999, other"})
    void reviewWhoseConvertedKeyWasTakenDownIsConvertedOnlyWithItsPublishedValue(String id, String dumpValue)
            throws Exception {
        origin.startNetwork(formatRecord(COMPANY, "review/" + id, "text") + formatReviews(8, 9), "--ascending-ids");
        origin.runSuccessfully("review", "takedown", "--ascending-ids", COMPANY, id);
        origin.runSuccessfully("review", "takedown", "--ascending-ids", COMPANY, 8);
        origin.runSuccessfully("review", "add", COMPANY, "--id=" + id, "--value=text", "--allow-reused-id");
        String dump = formatRecord(COMPANY, "review/" + id, dumpValue);

        if (!dumpValue.equals("text")) {
            CommandResult difference =
                    origin.runCommand("diff", "--ascending-ids", origin.writeFile(dump + formatReviews(8, 9)));
            assertFails(
                    difference,
                    "'review/" + id + "' of " + COMPANY + " is published, but stays unconverted",
                    "left 1 published reviews unconverted",
                    "left out 1 records that were taken down");
            assertThat(difference.errors().lines().filter(line -> line.endsWith(" was taken down")))
                    .singleElement()
                    .asString()
                    .contains("review/99999999999999999991");
            assertThat(difference.output()).isEmpty();
            CommandResult repeat = origin.runCommand("diff", "--ascending-ids", origin.writeFile(dump));
            assertFails(repeat, "left 1 published reviews unconverted");
            assertThat(repeat.errors()).doesNotContain("remove", "left out");
            // The procedure of docs/guides/database.md.
            writeDifference(dump);
        }

        writeDifference(dump, "--ascending-ids");
        assertThat(origin.runSuccessfully("export"))
                .isEqualTo(formatRecord(COMPANY, AscendingIds.complementKey("review/" + id), dumpValue));
    }

    /** A conversion before log format 6 also left the unconverted key taken down. */
    @Test
    void completeDumpRestoresAReviewWhoseOtherFormWasDeletedEarlier() throws Exception {
        origin.startNetwork(formatReviews(1, 3));
        origin.runSuccessfully("review", "takedown", COMPANY, 2);
        origin.runSuccessfully(
                "review", "add", "--ascending-ids", COMPANY, "--id=2", "--value=text", "--allow-reused-id");
        writeDifference(formatReviews(1, 2), "--ascending-ids");

        writeDifference(formatReviews(1, 3), "--ascending-ids");

        assertThat(origin.runSuccessfully("export")).hasLineCount(2);
    }

    @Test
    void secondMergeMovesReviewsWhoseFirstCompanyWasDeleted() throws Exception {
        startMergedNetwork();

        origin.runSuccessfully(
                "write",
                origin.writeFile(formatEdit(
                        Operation.ofDelete("second.test", "review/1"),
                        Operation.ofPut("third.test", "review/1", "text"),
                        Operation.ofPut(COMPANY, "redirect", "alias third.test"),
                        Operation.ofPut("second.test", "redirect", "alias third.test"))));

        assertThat(origin.runSuccessfully("export")).contains(formatRecord("third.test", "review/1", "text"));
    }

    /** Expected failure (docs/known-issues.md): the first merge's deletion counts as a takedown at the alias. */
    @Test
    void dumpMovesReviewsAfterTheAliasOfADeletedCompanyWasRetargeted() throws Exception {
        startMergedNetwork();
        origin.runSuccessfully("alias", "add", COMPANY, "third.test");

        CommandResult difference =
                origin.runCommand("diff", origin.writeFile(formatRecord("third.test", "review/1", "text")));

        assertThrows(
                AssertionError.class, () -> assertThat(difference.exitCode()).isZero());
    }

    /** Expected failure (docs/known-issues.md): the refused repeat of the move counts as a takedown. */
    @Test
    void moveBackNeedsNoReuseFlagAfterARepeatedMove() throws Exception {
        origin.startNetwork(formatReviews(1, 2));
        Path move = origin.writeFile(formatMoves(COMPANY, "target.test", 1));
        origin.runSuccessfully("write", move);
        assertFails(origin.runCommand("write", move), "has no");

        CommandResult moveBack = origin.runCommand("write", origin.writeFile(formatMoves("target.test", COMPANY, 1)));

        assertThrows(AssertionError.class, () -> assertThat(moveBack.exitCode()).isZero());
    }

    /** Expected failure (docs/known-issues.md): a takedown belongs to one company and id. */
    @ParameterizedTest
    @CsvSource({
        "17, other.test, 17",
        "17, shop.test, 0017",
        "1b9d6bcd-bbfd-4b2d-9b5d-ab8dfbbd4bed, shop.test, 8232600000-1b9d6bcd-bbfd-4b2d-9b5d-ab8dfbbd4bed"
    })
    void takedownHoldsWhenADumpListsTheReviewUnderAnotherKey(String id, String newCompany, String newId)
            throws Exception {
        origin.startNetwork(formatRecord(COMPANY, "review/" + id, "defamatory"), "--allow-unordered-ids");
        origin.runSuccessfully("review", "takedown", COMPANY, id);
        Path dump = origin.writeFile(formatRecord(newCompany, "review/" + newId, "defamatory"));

        String edits = origin.runCommand("diff", "--allow-unordered-ids", dump).output();
        origin.runSuccessfully("write", "--allow-unordered-ids", origin.writeFile(edits));

        String records = origin.runSuccessfully("export");
        assertThrows(AssertionError.class, () -> assertThat(records).isEmpty());
    }

    /** Expected failure (docs/known-issues.md): the option disables the guard for the whole run. */
    @Test
    void writeWithTheReuseFlagLiftsNoTakedownAfterItsStart() throws Exception {
        origin.startNetwork(formatReviews(100, 300) + formatRecord(COMPANY, "review/abusive", "defamatory"));
        Path edits = origin.writeFile(
                formatDeletes(100, 300) + formatEdit(Operation.ofPut(COMPANY, "review/abusive", "edited")));
        Process writer = startOnTerminal("", "write", "--allow-reused-id", edits);
        assertThat(readPrompt(writer)).contains("200 records");
        origin.runSuccessfully("review", "takedown", COMPANY, "abusive");

        writer.outputWriter().append("y\n").flush();
        assertThat(writer.inputReader().readAllAsString()).contains("acknowledged");
        writer.waitFor();

        String records = origin.runSuccessfully("export");
        assertThrows(AssertionError.class, () -> assertThat(records).isEmpty());
    }

    @Test
    void idConversionDoesNotOverwriteALaterCorrection() throws Exception {
        origin.startNetwork(formatReviews(17, 18));
        String edits = origin.runSuccessfully("diff", "--ascending-ids", origin.writeFile(formatReviews(17, 18)));
        origin.runSuccessfully("review", "correct", COMPANY, 17, "--value=corrected");

        assertFails(origin.runCommand("write", origin.writeFile(edits)), "was edited after");
        assertThat(origin.runSuccessfully("export")).isEqualTo(formatRecord(COMPANY, "review/17", "corrected"));
    }

    @Test
    void completeDumpRestoresWhatACutOffOneRemovedUnlessItWasTakenDownSince() throws Exception {
        String otherCompany = formatRecord("other.test", "score", "4");
        origin.startNetwork(formatReviews(1, 4) + otherCompany);
        writeDifference(formatReviews(1, 2));
        assertFails(origin.runCommand("review", "takedown", COMPANY, 2), "has no");
        assertFails(origin.runCommand("review", "takedown-company", "other.test"), "had no score or review");
        origin.runSuccessfully("review", "correct", COMPANY, 1, "--value=text");
        assertFails(origin.runCommand("review", "add", COMPANY, "--id=3", "--value=A late event."), "was taken down");

        CommandResult difference = origin.runCommand("diff", origin.writeFile(formatReviews(1, 4) + otherCompany));
        origin.runSuccessfully("write", origin.writeFile(difference.output()));

        assertFails(difference, "left out 2 records");
        assertThat(origin.runSuccessfully("export")).isEqualTo(formatReviews(1, 2) + formatReviews(3, 4));
    }

    @Test
    void differenceWithTheReuseFlagLiftsNoLaterTakedown() throws Exception {
        origin.startNetwork(formatReviews(1, 2));
        origin.runSuccessfully("review", "takedown", COMPANY, 1);
        String edits = origin.runSuccessfully("diff", "--allow-reused-id", origin.writeFile(formatReviews(1, 2)));
        origin.runSuccessfully("review", "add", COMPANY, "--id=1", "--value=text", "--allow-reused-id");
        origin.runSuccessfully("review", "takedown", COMPANY, 1);

        assertFails(origin.runCommand("write", "--allow-reused-id", origin.writeFile(edits)), "since a takedown");
    }

    @Test
    void takedownsFollowAMerge() throws Exception {
        String dump = formatReviews(1, 4);
        origin.startNetwork(dump);
        origin.runSuccessfully("review", "takedown", COMPANY, 1);
        assertFails(
                origin.runCommand(
                        "write", "--allow-missing", origin.writeFile(formatMoves(COMPANY, "target.test", 1, 2, 3))),
                "target.test has no 'review/1' since a takedown");
        origin.runSuccessfully("write", origin.writeFile(formatMoves(COMPANY, "target.test", 2, 3)));
        origin.runSuccessfully("review", "takedown", "target.test", 2);
        Path lateDelete = origin.writeFile(formatDeletes(3, 4));
        assertFails(origin.runCommand("write", "--allow-missing", lateDelete), "is published under");
        assertFails(origin.runCommand("diff", origin.writeFile(dump)), "'review/2' of " + COMPANY + " was taken down");
        origin.runSuccessfully("alias", "add", COMPANY, "target.test");

        CommandResult difference = origin.runCommand("diff", origin.writeFile(dump));
        assertFails(difference, "is an alias of target.test");
        assertThat(difference.output()).isEmpty();
        assertFails(origin.runCommand("review", "add", "target.test", "--id=1", "--value=text"), "was taken down");
        assertFails(origin.runCommand("write", "--allow-missing", lateDelete), "is published under");
    }

    @Test
    void moveBackNeedsNoReuseFlag() throws Exception {
        origin.startNetwork(formatReviews(1, 2));

        origin.runSuccessfully("write", origin.writeFile(formatMoves(COMPANY, "target.test", 1)));
        origin.runSuccessfully("write", origin.writeFile(formatMoves("target.test", COMPANY, 1)));

        assertThat(origin.runSuccessfully("export")).isEqualTo(formatReviews(1, 2));
    }

    @Test
    void takedownOfAnotherFormOfAStoredIdIsNotAcknowledged() throws Exception {
        origin.startNetwork(formatReviews(17, 18), "--ascending-ids");

        assertFails(
                origin.runCommand("write", "--allow-missing", origin.writeFile(formatDeletes(17, 18))),
                "is published under");
    }

    @Test
    void removedAliasLeavesTheCompanyTakenDown() throws Exception {
        origin.startNetwork(formatReviews(1, 2));
        origin.runSuccessfully("review", "takedown-company", COMPANY);
        origin.runSuccessfully("alias", "add", COMPANY, "target.test", "--allow-reused-id");
        origin.runSuccessfully("alias", "remove", COMPANY);

        assertFails(origin.runCommand("review", "add", COMPANY, "--value=Fraud."), "was taken down");
    }

    /** The other reviews fill a transaction between the old keys of id 7 and its new one. */
    @Test
    void idThatIsStoredWithAndWithoutLeadingZerosIsConvertedInOneTransaction() throws Exception {
        String dump = formatReviews(7, 2100);
        origin.startNetwork(dump + formatRecord(COMPANY, "review/007", "text"), "--allow-unordered-ids");

        writeDifference(dump, "--ascending-ids");

        assertThat(origin.runSuccessfully("diff", "--ascending-ids", origin.writeFile(dump)))
                .isEmpty();
    }

    @Test
    void exportWithConvertedIdsIsAcceptedWhateverItsDates() throws Exception {
        origin.startNetwork(
                formatRecord(COMPANY, "review/101", formatDatedValue(2))
                        + formatRecord(COMPANY, "review/102", formatDatedValue(1)),
                "--ascending-ids");
        Path export = origin.writeFile(origin.runSuccessfully("export"));

        assertThat(origin.runSuccessfully("diff", export)).isEmpty();
        try (OriginFixture copy = new OriginFixture(Files.createDirectory(directory.resolve("copy")))) {
            assertThat(copy.createNetwork(export).exitCode()).isZero();
        }
    }

    @Test
    void recordingTakedownsMarksNoReviewThatIsStoredUnconverted() throws Exception {
        String stored = formatReviews(1, 20) + formatRecord(COMPANY, "review/99999999999", "text");
        origin.startNetwork(stored, "--allow-unordered-ids");

        assertThat(origin.runSuccessfully(
                        "diff",
                        "--record-takedowns",
                        "--ascending-ids",
                        origin.writeFile(stored + formatReviews(20, 21))))
                .containsOnlyOnce("delete")
                .contains("review/99999999999999999979");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writeAcceptsTheDifferenceAfterDatesChange(boolean ascendingIds) throws Exception {
        String flag = "--ascending-ids=" + ascendingIds;
        String dump = IntStream.rangeClosed(1, 9)
                .mapToObj(month ->
                        formatRecord(COMPANY, "review/" + (ascendingIds ? month : 10 - month), formatDatedValue(month)))
                .collect(Collectors.joining());
        origin.startNetwork(dump, flag);

        writeDifference(dump.replace("03-01", "11-01").replace("07-01", "07-02"), flag);

        assertThat(origin.runSuccessfully("export")).contains("11-01", "07-02");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingReviewIsPublishedOnApprovalUnlessItWasRejected(boolean isRejected) throws Exception {
        origin.startNetwork("");
        Operation score = Operation.ofPut(COMPANY, "score", "4");
        origin.runSuccessfully(
                "write",
                "--ascending-ids",
                "--allow-missing",
                origin.writeFile(
                        isRejected ? formatEdit(Operation.ofDelete(COMPANY, "review/18"), score) : formatEdit(score)));

        CommandResult approval = origin.runCommand(
                "write",
                "--ascending-ids",
                "--allow-missing",
                origin.writeFile(formatEdit(Operation.ofPut(COMPANY, "review/18", "text"), score)));

        assertThat(approval.exitCode()).isEqualTo(isRejected ? 1 : 0);
        assertThat(origin.runSuccessfully("export")).hasLineCount(isRejected ? 1 : 2);
    }

    /** The journal lists the keys of the first company, and has one wildcard for those of the second. */
    @ParameterizedTest
    @CsvSource({"1000000, 0", "2000001, 1"})
    void largeCompanyIsTakenDownInASmallHeap(int reviewCount, int newIdExitCode) throws Exception {
        Path records = directory.resolve("records.jsonl");
        Files.write(
                records,
                Iterables.transform(
                        ContiguousSet.closedOpen(0, reviewCount),
                        id -> formatRecord(COMPANY, "review/r" + id, "a").strip()));
        assertThat(origin.createNetwork(records).exitCode()).isZero();
        ProcessBuilder builder =
                OriginFixture.createProcess("origin", "run", "--config", directory.resolve("network/a/origin.json"));
        builder.environment().put("JAVA_TOOL_OPTIONS", "-Xmx192m -XX:+ExitOnOutOfMemoryError");
        Process node = builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("origin.log").toFile())
                .start();
        try {
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> origin.runCommand("origin", "status").exitCode() == 0);

            origin.runSuccessfully(
                    "write",
                    "--yes",
                    "--retry-seconds=90",
                    origin.writeFile(formatEdit(Operation.ofDeleteCompany(COMPANY))));

            assertThat(origin.runSuccessfully("export")).isEmpty();
            origin.runSuccessfully("review", "add", COMPANY, "--value=Fine.", "--allow-reused-id");
            assertFails(origin.runCommand("review", "add", COMPANY, "--id=r654321", "--value=Fine."), "was taken down");
            assertThat(origin.runCommand("review", "add", COMPANY, "--id=new", "--value=Fine.")
                            .exitCode())
                    .isEqualTo(newIdExitCode);
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    private void startMergedNetwork() throws Exception {
        origin.startNetwork(formatReviews(1, 2));
        origin.runSuccessfully(
                "write",
                origin.writeFile(formatEdit(
                        Operation.ofDeleteCompany(COMPANY),
                        Operation.ofPut("second.test", "review/1", "text"),
                        Operation.ofPut(COMPANY, "redirect", "alias second.test"))));
    }

    private void writeDifference(String dump, Object... flags) throws IOException {
        String edits = origin.runSuccessfully(
                ObjectArrays.concat(new Object[] {"diff", origin.writeFile(dump)}, flags, Object.class));
        origin.runSuccessfully("write", "--yes", origin.writeFile(edits));
    }

    private void convertIdsAndRevert(String dump) throws IOException {
        writeDifference(dump, "--ascending-ids");
        String edits =
                origin.runSuccessfully("diff", "--allow-reused-id", "--allow-unordered-ids", origin.writeFile(dump));
        origin.runSuccessfully("write", "--allow-reused-id", "--allow-unordered-ids", origin.writeFile(edits));
    }

    /** Starts a command on a pseudo-terminal, which the returned process's streams write and read. */
    private Process startOnTerminal(String redirections, Object... arguments) throws IOException {
        String commandLine =
                OriginFixture.createProcess(ObjectArrays.concat(arguments, origin.getConfigOption())).command().stream()
                        .collect(Collectors.joining("' '", "'", "' " + redirections));
        return new ProcessBuilder("script", "--quiet", "--return", "--command", commandLine, "/dev/null").start();
    }

    private static String readPrompt(Process process) throws IOException {
        StringBuilder output = new StringBuilder();
        for (int character;
                output.indexOf("[y/N]") < 0
                        && (character = process.inputReader().read()) >= 0; ) {
            output.append((char) character);
        }
        return output.toString();
    }

    /** Returns the remaining output of a command that must fail. */
    private static String answerPrompt(Process process, String answer) throws IOException, InterruptedException {
        process.outputWriter().append(answer).append('\n').flush();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isOne();
        return output;
    }

    private static String readManualPage(String fileName) throws IOException {
        return Files.readString(Path.of("../../docs", fileName)).replaceAll("\\s+", " ");
    }

    private static String formatConditionalEdit(String key, boolean exists, Operation... operations) {
        return Json.encodeLine(new Transaction(
                        null, List.of(new Precondition(COMPANY, key, exists, null)), List.of(operations)))
                + "\n";
    }

    private static String formatDatedValue(int month) {
        return "{\"rating\": 4, \"date\": \"2026-%02d-01\"}".formatted(month);
    }

    private static String formatReviews(int startId, int endId) {
        return IntStream.range(startId, endId)
                .mapToObj(id -> formatRecord(COMPANY, "review/" + id, "text"))
                .collect(Collectors.joining());
    }

    private static String formatMoves(String source, String target, int... ids) {
        return formatEdit(IntStream.of(ids)
                .boxed()
                .flatMap(id -> Stream.of(
                        Operation.ofDelete(source, "review/" + id), Operation.ofPut(target, "review/" + id, "text")))
                .toArray(Operation[]::new));
    }

    private static String formatDeletes(int startId, int endId) {
        return formatEdit(IntStream.range(startId, endId)
                .mapToObj(id -> Operation.ofDelete(COMPANY, "review/" + id))
                .toArray(Operation[]::new));
    }
}
