package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static com.finchpost.cli.operator.OriginFixture.formatRecord;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.cli.CommandResult;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The worker of docs/guides/database.md, with the ids and options that the guide's scripts pass to {@code write}. */
@Tag("integration")
class DocumentedWorkerTest {
    private static final String COMPANY = "shop.test";
    private static final String OTHER_COMPANY = "other.test";
    private static final String KEY = "review/17";
    private static final String APPROVED_TEXT = "Approved text";

    @TempDir
    private Path directory;

    private OriginFixture origin;

    /** The version that the worker stores for the review of {@link #COMPANY}. */
    private @Nullable Long deletedVersion;

    private record WriteCall(List<String> arguments, Transaction transaction) {
        WriteCall withSteps(List<Precondition> preconditions, Operation... operations) {
            return new WriteCall(arguments, transaction.withSteps(preconditions, List.of(operations)));
        }

        Operation getScore() {
            return transaction.operations().getLast();
        }
    }

    @BeforeEach
    void startOrigin() throws Exception {
        origin = new OriginFixture(directory);
        origin.startNetwork(
                formatRecord(COMPANY, KEY, "text") + formatRecord(OTHER_COMPANY, KEY, "text"), "--ascending-ids");
    }

    @AfterEach
    void stopOrigin() throws IOException {
        origin.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"third.test", "bücher.example"})
    void transactionAppliesForEachCompany(String thirdCompany) throws IOException {
        origin.runSuccessfully("review", "add", "--ascending-ids", thirdCompany, "--id=17", "--value=text");

        CommandResult result = sendCalls(
                createEvent(COMPANY, "42"), createEvent(OTHER_COMPANY, "42"), createEvent(thirdCompany, "42"));

        assertThat(result.exitCode()).as("%s", result).isZero();
        assertThat(origin.runSuccessfully("export")).doesNotContain("review/");
    }

    @Test
    void approvalLiftsTheWorkersDeleteAfterRepeatedRemovalEvents() throws IOException {
        deliverRemoval(41);
        deliverRemoval(41);
        deliverRemoval(42);

        assertThat(deliverApproval(43).exitCode()).isZero();
        assertThat(origin.runSuccessfully("export")).contains(APPROVED_TEXT);
        deliverRemoval(44);
        assertThat(origin.runSuccessfully("export")).doesNotContain(APPROVED_TEXT);
        assertThat(deliverApproval(45).exitCode()).isZero();
    }

    @Test
    void liftAppliesAfterARefusedEventOfTheSameRevision() throws IOException {
        deliverRemoval(41);
        assertFails(sendCalls(createApproval(COMPANY, 42)), "since a takedown");

        deliverApproval(42);

        assertThat(origin.runSuccessfully("export")).contains(APPROVED_TEXT);
    }

    @Test
    void repeatedApprovalLiftsNoLaterTakedown() throws IOException {
        deliverRemoval(41);
        WriteCall lift = createLift();
        assertThat(deliverApproval(42).exitCode()).isZero();
        assertThat(runTakedown(COMPANY).exitCode()).isZero();

        // Another id stands for a repeat after the origin has forgotten the first outcome.
        assertFails(
                sendCalls(new WriteCall(lift.arguments(), lift.transaction().withId("forgotten"))), "since a takedown");
        sendCalls(lift);
        assertFails(deliverApproval(43), "since a takedown");
        assertThat(origin.runSuccessfully("export")).doesNotContain(APPROVED_TEXT);
    }

    @Test
    void approvalInABatchLiftsNoTakedownOfAnotherLine() throws IOException {
        deliverRemoval(41);
        assertThat(runTakedown(OTHER_COMPANY).exitCode()).isZero();

        CommandResult result = sendCalls(createLift(), createApproval(COMPANY, 42), createApproval(OTHER_COMPANY, 42));

        assertFails(result, "line 3", "since a takedown");
        assertThat(origin.runSuccessfully("export").lines().filter(line -> line.contains("review/")))
                .singleElement()
                .asString()
                .contains(COMPANY, APPROVED_TEXT);
    }

    @Test
    void repeatedRemovalEventDoesNotLetAnApprovalLiftATakedown() throws IOException {
        deliverRemoval(41);
        assertFails(runTakedown(COMPANY), "has no");
        deliverRemoval(42);

        assertFails(deliverApproval(43), "since a takedown");
        assertThat(origin.runSuccessfully("export")).doesNotContain(APPROVED_TEXT);
    }

    @Test
    void approvalLiftsNoTakedownFromBeforeTheWorkersDelete() throws IOException {
        assertThat(runTakedown(COMPANY).exitCode()).isZero();
        deliverRemoval(41);

        assertFails(deliverApproval(42), "since a takedown");
        assertThat(origin.runSuccessfully("export")).doesNotContain(APPROVED_TEXT);
    }

    /** Expected failure (docs/known-issues.md): the worker cannot tell that removal from a moderator's takedown. */
    @Test
    void approvalPublishesAReviewThatDiffRemovedBeforeTheWorker() throws IOException {
        String edits = origin.runSuccessfully(
                "diff", "--ascending-ids", origin.writeFile(formatRecord(OTHER_COMPANY, KEY, "text")));
        origin.runSuccessfully("write", origin.writeFile(edits));
        deliverRemoval(41);

        CommandResult approval = deliverApproval(42);

        assertThrows(AssertionError.class, () -> assertThat(approval.exitCode()).isZero());
    }

    private void deliverRemoval(int revision) throws IOException {
        if (deletedVersion != null) {
            WriteCall event = createEvent(COMPANY, revision + "-absent");
            if (sendCalls(event.withSteps(readPreconditions("absent"), event.getScore()))
                            .exitCode()
                    == 0) {
                return;
            }
        }
        WriteCall event = createEvent(COMPANY, revision + "-published");
        CommandResult result = sendCalls(event.withSteps(
                readPreconditions("published"), event.transaction().operations().toArray(Operation[]::new)));
        if (result.exitCode() == 0) {
            deletedVersion =
                    Json.MAPPER.readTree(result.output()).get("version").longValue();
        } else {
            assertThat(sendCalls(createEvent(COMPANY, Integer.toString(revision)))
                            .exitCode())
                    .isZero();
        }
    }

    private CommandResult deliverApproval(int revision) throws IOException {
        if (deletedVersion != null) {
            sendCalls(createLift());
            deletedVersion = null;
        }
        return sendCalls(createApproval(COMPANY, revision));
    }

    private CommandResult runTakedown(String company) {
        return origin.runCommand("review", "takedown", "--ascending-ids", company, 17);
    }

    /** Sends {@code calls} in one run, which has the options of all of them. */
    private CommandResult sendCalls(WriteCall... calls) throws IOException {
        Set<String> arguments = new LinkedHashSet<>();
        StringBuilder lines = new StringBuilder();
        for (WriteCall call : calls) {
            arguments.addAll(call.arguments());
            lines.append(Json.encodeLine(call.transaction())).append('\n');
        }
        arguments.remove("-");
        arguments.add(origin.writeFile(lines.toString()).toString());
        return origin.runCommand(arguments.toArray());
    }

    private WriteCall createApproval(String company, int revision) throws IOException {
        WriteCall event = createEvent(company, Integer.toString(revision));
        return event.withSteps(List.of(), Operation.ofPut(company, KEY, APPROVED_TEXT), event.getScore());
    }

    private WriteCall createEvent(String company, String revision) throws IOException {
        return runScript(company, "revision=42", "revision=" + revision);
    }

    private WriteCall createLift() throws IOException {
        return runScript(COMPANY, "deleted_version=8120", "deleted_version=" + requireNonNull(deletedVersion));
    }

    /** Runs the guide's script that has {@code assignment}, and returns its call of {@code finchpost}. */
    private WriteCall runScript(String company, String assignment, String newAssignment) throws IOException {
        String guide = readGuide();
        int startIndex = guide.lastIndexOf("company=shop.example", guide.indexOf(assignment));
        String script = guide.substring(startIndex, guide.indexOf("```", startIndex))
                .replace(assignment, newAssignment)
                .replace("shop.example", company);
        Path scriptFile = origin.writeFile("finchpost() { echo \"$@\"; cat; }\n" + script);
        Process shell = new ProcessBuilder("sh", scriptFile.toString()).start();
        List<String> lines =
                new String(shell.getInputStream().readAllBytes(), UTF_8).lines().toList();
        return new WriteCall(
                List.of(lines.getFirst().split(" ", -1)),
                Json.decode(lines.getLast().getBytes(UTF_8), Transaction.class));
    }

    /** Returns the preconditions in the guide's table row of {@code form}. */
    private static List<Precondition> readPreconditions(String form) throws IOException {
        String row = readGuide()
                .lines()
                .filter(line -> line.startsWith("| `" + form + "`"))
                .findFirst()
                .orElseThrow();
        List<Precondition> preconditions = new ArrayList<>();
        for (boolean exists : List.of(false, true)) {
            if (row.contains("`\"exists\": " + exists + "`")) {
                preconditions.add(new Precondition(COMPANY, KEY, exists, null));
            }
        }
        return preconditions;
    }

    private static String readGuide() throws IOException {
        return Files.readString(Path.of("../../docs/guides/database.md"));
    }
}
