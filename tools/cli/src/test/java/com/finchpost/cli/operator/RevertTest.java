package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static com.finchpost.cli.operator.OriginFixture.formatEdit;
import static com.finchpost.cli.operator.OriginFixture.formatRecord;
import static com.finchpost.protocol.write.Operation.ofDelete;
import static com.finchpost.protocol.write.Operation.ofDeleteCompany;
import static com.finchpost.protocol.write.Operation.ofPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.cli.CommandResult;
import com.finchpost.origin.archive.Archiver;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.write.Operation;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin node and its archiver. The credential {@code worker} makes the mistakes. Each test has its own companies. */
@Tag("integration")
@Execution(ExecutionMode.SAME_THREAD)
class RevertTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int LARGE_REVIEW_COUNT = 4500;

    @TempDir
    static Path directory;

    private static OriginFixture origin;
    private static NodeRuntime runtime;
    private static Archiver archiver;

    @BeforeAll
    static void startNetwork() throws Exception {
        origin = new OriginFixture(directory)
                .startNetwork(IntStream.range(0, LARGE_REVIEW_COUNT)
                        .mapToObj(id -> formatRecord("large.test", "review/r" + id, "text " + id))
                        .collect(Collectors.joining()));
        origin.runSuccessfully("admin", "add-credential", "worker", "--output", directory.resolve("worker.json"));
        Path archiverFile = directory.resolve("archiver.json");
        origin.runSuccessfully("archive", "init", "--archive", directory.resolve("archive"), "--output", archiverFile);
        runtime = NodeRuntime.create(EventLoops.create(1));
        archiver = Archiver.start(archiverFile, runtime);
        await().atMost(TIMEOUT).until(() -> runRevert("worker", 0).errors().contains("has the edits from"));
    }

    @AfterAll
    static void stopNetwork() throws Exception {
        archiver.close();
        runtime.close();
        origin.close();
    }

    @Test
    void revertRestoresEveryKindOfEditAndAppliesOnce() throws IOException {
        writeAsOperator(
                ofPut("kinds.test", "score", "4"),
                ofPut("kinds.test", "review/a", "größer"),
                ofPut("kinds.test", "review/b", "b"),
                ofPut("converted.test", "review/R1", "text"));
        List<String> expected = exportRecords("");
        long firstVersion = writeAsWorker(
                formatEdit(ofPut("kinds.test", "score", "1"), ofPut("kinds.test", "review/new", "added")),
                formatEdit(ofPut("kinds.test", "score", "2"), ofDelete("kinds.test", "review/a")),
                formatEdit(
                        ofDelete("converted.test", "review/R1"),
                        ofPut("converted.test", AscendingIds.complementKey("review/R1"), "text")),
                formatEdit(ofPut("large.test", "review/r1", "changed"), ofDeleteCompany("large.test")));

        CommandResult revert = revertWorker(firstVersion);
        Path edits = origin.writeFile(revert.output());
        String outcomes = origin.runSuccessfully("write", edits);

        assertThat(revert.errors()).contains("undoing 5 transactions restores 4503 records and deletes 2; skipped 0");
        assertThat(exportRecords("")).isEqualTo(expected);
        assertThat(origin.runSuccessfully("write", edits)).isEqualTo(outcomes);
        CommandResult repeat = revertWorker(firstVersion);
        assertThat(repeat.output()).isEmpty();
        assertThat(repeat.errors()).contains("skipped 0");
        // A restored review is no longer taken down.
        origin.runSuccessfully("write", origin.writeFile(formatEdit(ofPut("large.test", "review/r2", "corrected"))));
    }

    @Test
    void revertRestoresTheIndexOfADeletedCompany() throws IOException {
        writeEdits(origin.getConfigFile(), FilterTest.formatPuts("indexed.test"));
        long firstVersion = writeAsWorker(formatEdit(ofDeleteCompany("indexed.test")));

        CommandResult revert = revertWorker(firstVersion);
        origin.runSuccessfully("write", origin.writeFile(revert.output()));
        origin.lookupCompany("indexed.test");
        // The other tests expect the deletion in waitForArchive to change nothing.
        writeAsOperator(ofDelete("barrier.test", "score"));

        assertThat(revert.errors()).contains("restores 30 records");
        String page = CommandResult.runSuccessfully(
                ObjectArrays.concat(origin.listLookupArguments("indexed.test"), "--rating=1"));
        assertThat(FilterTest.listIds(Json.MAPPER.readTree(page)))
                .containsExactly("100", "105", "110", "115", "120", "125");
    }

    @Test
    void editsOfOthersAndOutsideTheRangeStay() throws IOException {
        writeAsOperator(Stream.of("corrected", "removed", "removed-twice", "between", "17", "after-range")
                .map(id -> ofPut("others.test", "review/" + id, "original"))
                .toArray(Operation[]::new));
        writeAsOperator(ofPut("others-gone.test", "review/a", "original"));
        writeAsWorker(formatEdit(ofPut("others.test", "score", "3")));
        long firstVersion = writeAsWorker(formatEdit(
                ofPut("others.test", "score", "1"),
                ofPut("others.test", "review/corrected", "mistake"),
                ofPut("others.test", "review/removed", "mistake"),
                ofDelete("others.test", "review/removed-twice"),
                ofPut("others.test", "review/between", "mistake"),
                ofDelete("others.test", "review/17"),
                ofPut("others.test", "review/after-range", "mistake"),
                ofDeleteCompany("others-gone.test")));
        writeAsOperator(
                ofPut("others.test", "review/corrected", "correction"),
                ofDelete("others.test", "review/removed"),
                ofDelete("others.test", "review/removed-twice"),
                ofPut("others.test", "review/between", "correction"),
                ofDelete("others.test", AscendingIds.complementKey("review/17")),
                ofDeleteCompany("others-gone.test"));
        long lastVersion = writeAsWorker(formatEdit(ofPut("others.test", "review/between", "second mistake")));
        writeAsWorker(formatEdit(ofPut("others.test", "review/after-range", "later")));

        CommandResult revert = revertWorker(firstVersion, "--to-version", lastVersion);
        origin.runSuccessfully("write", origin.writeFile(revert.output()));

        assertThat(revert.errors())
                .contains("restores 2 records and deletes 0; skipped 6")
                .containsPattern("skipped 'review/removed-twice' of others.test: \\w+ removed it in version")
                .contains("skipped 'review/after-range' of others.test: worker edited it");
        assertThat(exportRecords("others"))
                .containsExactly(
                        formatRecord("others.test", "review/after-range", "later")
                                .strip(),
                        formatRecord("others.test", "review/between", "correction")
                                .strip(),
                        formatRecord("others.test", "review/corrected", "correction")
                                .strip(),
                        formatRecord("others.test", "score", "3").strip());
    }

    /** A new id stands for a repeat after the origin has forgotten the first outcome. */
    @Test
    void editsAfterTheOutputWasPrintedStay() throws IOException {
        List<String> companies = List.of("late-a.test", "late-b.test", "late-c.test", "late-d.test");
        writeAsOperator(companies.stream()
                .map(company -> ofPut(company, "review/a", "original"))
                .toArray(Operation[]::new));
        long firstVersion = writeAsWorker(formatEdit(
                companies.stream().map(company -> ofDelete(company, "review/a")).toArray(Operation[]::new)));
        String edits = revertWorker(firstVersion).output();
        writeAsOperator(
                ofDelete("late-a.test", "review/a"),
                ofDeleteCompany("late-b.test"),
                ofPut("late-c.test", "review/a", "correction"));

        assertFails(
                origin.runCommand("write", "--allow-reused-id", origin.writeFile(edits)),
                "late-a.test has no 'review/a' since a takedown",
                "late-b.test has no 'review/a' since a takedown",
                "already exists");
        assertThat(exportRecords("late-")).hasSize(2);

        origin.runSuccessfully("review", "takedown", "late-d.test", "a");
        assertFails(
                origin.runCommand("write", origin.writeFile(edits.replace("revert-", "repeat-"))),
                "late-d.test has no");
        assertThat(exportRecords("late-"))
                .containsExactly(
                        formatRecord("late-c.test", "review/a", "correction").strip());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void putOfTheSameValueAfterTheOutputWasPrintedStays(boolean isChangedBetween) throws IOException {
        String company = "same-value-" + isChangedBetween + ".test";
        Operation put = ofPut(company, "review/a", "text");
        Path edits =
                origin.writeFile(revertWorker(writeAsWorker(formatEdit(put))).output());
        if (isChangedBetween) {
            writeAsOperator(ofPut(company, "review/a", "other text"));
        }
        writeAsOperator(put);

        assertFails(origin.runCommand("write", edits), "operations[0] was edited after");

        assertThat(exportRecords(company)).hasSize(1);
    }

    @Test
    void takedownThatFailedBecauseOfTheMistakeStays() throws IOException {
        String company = "failed-takedown.test";
        writeAsOperator(ofPut(company, "review/a", "abuse"), ofPut(company, "review/b", "text"));
        long firstVersion = writeAsWorker(formatEdit(ofDelete(company, "review/a"), ofDelete(company, "review/b")));
        Path printedBefore = origin.writeFile(revertWorker(firstVersion).output());
        assertThat(origin.runCommand("review", "takedown", company, "a").exitCode())
                .isOne();

        assertFails(origin.runCommand("write", printedBefore), "has no 'review/a' since a takedown");
        CommandResult revert = revertWorker(firstVersion);
        origin.runSuccessfully("write", origin.writeFile(revert.output()));

        assertThat(revert.errors()).contains("skipped 'review/a' of " + company);
        assertThat(exportRecords(company))
                .containsExactly(formatRecord(company, "review/b", "text").strip());
    }

    @Test
    void takedownsThatWereRefusedForAnyReasonStay() throws IOException {
        String company = "refused-a.test";
        writeAsOperator(Stream.of("guard", "score", "corrected", "restored")
                .map(id -> ofPut(company, "review/" + id, "text"))
                .toArray(Operation[]::new));
        writeAsOperator(ofPut("refused-b.test", "review/a", "text"));
        long firstVersion = writeAsWorker(formatEdit(ofDeleteCompany(company), ofDelete("refused-b.test", "review/a")));
        Path event = origin.writeFile(formatEdit(ofDelete(company, "review/guard"), ofPut(company, "score", "4")));
        assertFails(origin.runCommand("write", "--allow-missing", event), "'score' since a takedown");
        assertFails(
                origin.runCommand(
                        "review", "takedown", company, "score", "--score={\"rating\": 1, \"review_count\": 3}"),
                "has no 'review/score'");
        assertFails(
                origin.runCommand("review", "correct", company, "corrected", "--value=Without the address."), "has no");
        assertFails(origin.runCommand("review", "takedown-company", "refused-b.test"), "had no score or review");

        origin.runSuccessfully(
                "write", origin.writeFile(revertWorker(firstVersion).output()));

        assertThat(exportRecords("refused-"))
                .containsExactly(
                        formatRecord(company, "review/restored", "text").strip());
    }

    @Test
    void takedownUnderAnAliasStays() throws IOException {
        writeAsOperator(
                ofPut("named-a.test", "redirect", "alias named-b.test"),
                ofPut("named-b.test", "review/acknowledged", "text"),
                ofPut("named-b.test", "review/refused", "text"));
        long firstVersion = writeAsWorker(formatEdit(ofDeleteCompany("named-b.test")));
        writeAsOperator(ofDelete("named-a.test", "review/acknowledged"));
        assertThat(origin.runCommand("review", "takedown", "named-a.test", "refused")
                        .exitCode())
                .isOne();

        assertThat(revertWorker(firstVersion).output()).isEmpty();
    }

    @Test
    void takedownAtTheSellerOfAnAliasTargetStays() throws IOException {
        writeAsOperator(
                ofPut("market-a.test~acme", "review/1", "text"), ofPut("market-b.test~acme", "review/1", "copy"));
        long firstVersion = writeAsWorker(formatEdit(
                ofDelete("market-a.test~acme", "review/1"), ofPut("market-a.test", "redirect", "alias market-b.test")));
        writeAsOperator(ofDelete("market-b.test~acme", "review/1"));

        assertThat(revertWorker(firstVersion).output()).contains("redirect").doesNotContain("review/1");
    }

    @Test
    void refusedRepeatOfTheMistakeCanBeIgnored() throws IOException {
        writeAsOperator(ofPut("repeated.test", "review/a", "text"));
        String mistake = formatEdit(ofDelete("repeated.test", "review/a"));
        long firstVersion = writeAsWorker(mistake);
        assertFails(origin.runCommand("write", origin.writeFile(mistake)), "has no");

        assertThat(revertWorker(firstVersion).errors()).contains("skipped 1");
        origin.runSuccessfully(
                "write",
                origin.writeFile(
                        revertWorker(firstVersion, "--ignore-refused=operator").output()));

        assertThat(exportRecords("repeated.")).hasSize(1);
    }

    @Test
    void takedownOfAMovedReviewStays() throws IOException {
        List<String> keys = List.of("review/before", "review/after", "review/restored");
        writeAsOperator(
                keys.stream().map(key -> ofPut("moved-a.test", key, "text")).toArray(Operation[]::new));
        long firstVersion = writeAsWorker(formatEdit(Stream.concat(
                        keys.stream()
                                .flatMap(key ->
                                        Stream.of(ofDelete("moved-a.test", key), ofPut("moved-b.test", key, "text"))),
                        Stream.of(ofPut("moved-a.test", "redirect", "alias moved-b.test")))
                .toArray(Operation[]::new)));
        origin.runSuccessfully("review", "takedown", "moved-b.test", "before");
        CommandResult revert = revertWorker(firstVersion);
        origin.runSuccessfully("review", "takedown", "moved-b.test", "after");

        assertThat(revert.errors()).contains("'review/before' of moved-a.test: operator removed it");
        assertThat(origin.runCommand("write", origin.writeFile(revert.output())).exitCode())
                .isOne();
        origin.runSuccessfully(
                "write", origin.writeFile(revertWorker(firstVersion).output()));
        assertThat(exportRecords("moved-"))
                .containsExactly(
                        formatRecord("moved-a.test", "review/restored", "text").strip());
    }

    @ParameterizedTest
    @CsvSource({"reversed-1a.test, reversed-1b.test", "reversed-1b.test, reversed-1a.test"})
    void reversedAliasIsRevertedInOneRun(String alias, String target) throws IOException {
        writeAsOperator(
                ofDeleteCompany(alias),
                ofDeleteCompany(target),
                ofPut(target, "score", "4"),
                ofPut(alias, "redirect", "alias " + target));
        List<String> expected = exportRecords("reversed-");
        long firstVersion = writeAsWorker(formatEdit(
                ofDelete(alias, "redirect"),
                ofPut(alias, "score", "4"),
                ofDelete(target, "score"),
                ofPut(target, "redirect", "alias " + alias)));

        origin.runSuccessfully(
                "write", origin.writeFile(revertWorker(firstVersion).output()));

        assertThat(exportRecords("reversed-")).isEqualTo(expected);
    }

    @Test
    void revertOfAReinstatementRestoresTheCompanysTakedown() throws IOException {
        String company = "lifted.test";
        writeAsOperator(ofPut(company, "score", "4"));
        origin.runSuccessfully("review", "takedown-company", company);
        long firstVersion = writeAsWorker(
                formatEdit(ofPut(company, "score", "4"), ofPut(company, "review/a", "text")),
                formatEdit(ofDelete(company, "review/a")));

        origin.runSuccessfully(
                "write", origin.writeFile(revertWorker(firstVersion).output()));

        assertThat(exportRecords(company)).isEmpty();
        assertFails(origin.runCommand("review", "add", company, "--value=Fraud."), "was taken down");
    }

    /** Expected failure (docs/known-issues.md): the line that removes the company again is refused on its own. */
    @Test
    void overtakenRevertOfSeveralMergesIntoARemovedCompanyLeavesNoDuplicate() throws IOException {
        String target = "several-target.test";
        writeAsOperator(
                ofDeleteCompany(target),
                ofPut("several-a.test", "review/a", "first"),
                ofPut("several-b.test", "review/b", "second"));
        long firstVersion = writeAsWorker(formatEdit(
                ofDelete("several-a.test", "review/a"),
                ofPut(target, "review/a", "first"),
                ofDelete("several-b.test", "review/b"),
                ofPut(target, "review/b", "second")));
        Path edits = origin.writeFile(revertWorker(firstVersion).output());
        origin.runSuccessfully("review", "takedown", target, "a");

        assertThat(origin.runCommand("write", edits).exitCode()).isOne();
        origin.runSuccessfully(
                "write", origin.writeFile(revertWorker(firstVersion).output()));

        List<String> records = exportRecords("several-");
        assertThat(records)
                .contains(formatRecord("several-b.test", "review/b", "second").strip());
        assertThrows(AssertionError.class, () -> assertThat(records).hasSize(1));
    }

    @Test
    void archiveThatLacksSomeOfTheEditsIsRefused() throws Exception {
        long firstVersion = waitForArchive();
        archiver.close();
        try {
            long lastVersion = writeAsWorker(formatEdit(ofPut("unarchived.test", "score", "1")));

            assertFails(runRevert("worker", firstVersion), "'worker' also edited version " + lastVersion);
        } finally {
            archiver = Archiver.start(directory.resolve("archiver.json"), runtime);
        }
    }

    @Test
    void rangeOutsideTheArchiveAndUnknownCredentialAreNamed() throws IOException {
        long version = waitForArchive();

        assertFails(runRevert("worker", 0), "the archive has the edits from version", "not those of version 0");
        assertFails(runRevert("worker", version, "--to-version", version + 1_000_000), "the archive ends at version");
        assertFails(runRevert("worker", version, "--to-version", version - 1), "is after the last");
        assertFails(runRevert("wroker", version), "'wroker' applied no transaction", "[worker]");
    }

    private static CommandResult revertWorker(long firstVersion, Object... options) throws IOException {
        waitForArchive();
        CommandResult result = runRevert("worker", firstVersion, options);
        assertThat(result.exitCode()).as(result.errors()).isZero();
        return result;
    }

    private static CommandResult runRevert(String credential, long firstVersion, Object... options) {
        Object[] arguments = {
            "revert",
            "--archive",
            directory.resolve("archive"),
            "--credential",
            credential,
            "--from-version",
            firstVersion
        };
        return origin.runCommand(ObjectArrays.concat(arguments, options, Object.class));
    }

    /** Returns a version that follows every earlier write, once the archive has it. Its edit changes nothing. */
    private static long waitForArchive() throws IOException {
        long version = writeAsWorker(formatEdit(ofDelete("barrier.test", "score")));
        await().atMost(TIMEOUT).until(() -> runRevert("worker", version).exitCode() == 0);
        return version;
    }

    private static void writeAsOperator(Operation... operations) throws IOException {
        writeEdits(origin.getConfigFile(), formatEdit(operations));
    }

    private static long writeAsWorker(String... lines) throws IOException {
        return writeEdits(directory.resolve("worker.json"), String.join("", lines));
    }

    /** Returns the version of the first line. */
    private static long writeEdits(Path configFile, String lines) throws IOException {
        String outcomes = CommandResult.runSuccessfully(
                "write",
                "--config",
                configFile,
                "--yes",
                "--allow-missing",
                "--allow-reused-id",
                "--allow-unordered-ids",
                origin.writeFile(lines));
        return Json.MAPPER
                .readTree(outcomes.lines().findFirst().orElseThrow())
                .get("version")
                .longValue();
    }

    private static List<String> exportRecords(String companyPrefix) {
        return origin.runSuccessfully("export")
                .lines()
                .filter(line -> line.contains("\"company\":\"" + companyPrefix))
                .toList();
    }
}
