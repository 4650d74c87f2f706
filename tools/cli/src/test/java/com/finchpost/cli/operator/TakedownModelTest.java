package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.formatRecord;
import static com.finchpost.protocol.write.Operation.ofDelete;
import static com.finchpost.protocol.write.Operation.ofDeleteCompany;
import static com.finchpost.protocol.write.Operation.ofPut;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.CommandResult;
import com.finchpost.client.write.WriteClient;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.archive.Archiver;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A job deletes, merges, converts, reconciles cut-off dumps and is reverted, while a moderator works between the planning and
 * the writing of each step. Many independent shops take random actions in the same versions. After every step:
 *
 * <ol>
 *   <li>A review is not visible if a takedown named it and found it gone or removed it, unless it was reinstated since.
 *   <li>A visible review has its last acknowledged text, and a step that was planned before a correction does not remove it.
 * </ol>
 */
@Tag("integration")
class TakedownModelTest {
    private static final long SEED = Long.getLong("finchpost.seed", 1);
    private static final int SHOP_COUNT = 150;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private enum Step {
        EDIT,
        REPEAT,
        DIFF,
        CUT_OFF_DIFF,
        REVERT
    }

    private static final List<Step> STEPS = List.of(
            Step.EDIT,
            Step.REVERT,
            Step.CUT_OFF_DIFF,
            Step.DIFF,
            Step.EDIT,
            Step.REPEAT,
            Step.EDIT,
            Step.DIFF,
            Step.REVERT,
            Step.CUT_OFF_DIFF,
            Step.EDIT,
            Step.REVERT,
            Step.DIFF);

    /** {@code company} and {@code key} are where the review was last visible. Its text starts with its name. */
    private static final class Review {
        final String name;
        String company;
        String key;
        String text;
        boolean isVisible = true;
        boolean isTakenDown;

        Review(String company, String key) {
            this.company = company;
            this.key = key;
            name = company + "/" + key;
            text = name + " imported";
        }
    }

    /** Two companies, of which a job may merge the first into the second. */
    private record Shop(String source, String target, List<Review> reviews, List<String> history) {}

    /** {@code onResult} gets whether the transaction was acknowledged. */
    private record Action(Transaction transaction, Consumer<Boolean> onResult) {}

    private final Random random = new Random(SEED);
    private final List<Shop> shops = IntStream.range(0, SHOP_COUNT)
            .mapToObj(TakedownModelTest::createShop)
            .toList();
    private final Set<String> aliases = new HashSet<>();
    private final Set<Review> correctedReviews = new HashSet<>();
    private final List<String> refusals = new ArrayList<>();

    @TempDir
    private Path directory;

    private OriginFixture origin;
    private EventLoops eventLoops;
    private long version;
    private long firstUnrevertedVersion;

    @Test
    void noStepUndoesATakedownOrACorrection() throws Exception {
        try (OriginFixture fixture = new OriginFixture(directory)) {
            origin = fixture.startNetwork(formatDump(false), "--allow-unordered-ids");
            origin.runSuccessfully("admin", "add-credential", "job", "--output", getJobFile());
            origin.runSuccessfully("alias", "add", "fixed-alias.test", "fixed-target.test");
            Path archiverFile = directory.resolve("archiver.json");
            origin.runSuccessfully(
                    "archive", "init", "--archive", directory.resolve("archive"), "--output", archiverFile);
            eventLoops = EventLoops.create(1);
            try (NodeRuntime runtime = NodeRuntime.create(eventLoops);
                    Archiver _ = Archiver.start(archiverFile, runtime)) {
                await().atMost(TIMEOUT).until(() -> runRevert(0, 0).errors().contains("has the edits from"));
                sendActions(origin.getConfigFile(), List.of(createAction(ofDelete("fixed.test", "review/removed"))));
                firstUnrevertedVersion = version + 1;
                runSteps();
            }
        }
        assertThat(String.join("\n", refusals))
                .contains("is not met", "would undo a takedown", "has no records", "target of an alias")
                .contains("with records that no page shows", "if_unchanged_since", "already used", "published under");
        List<Review> reviews =
                shops.stream().flatMap(shop -> shop.reviews().stream()).toList();
        assertThat(reviews).filteredOn(review -> review.isVisible).hasSizeGreaterThan(SHOP_COUNT / 2);
        assertThat(reviews).filteredOn(review -> review.isTakenDown).hasSizeGreaterThan(SHOP_COUNT / 2);
    }

    private void runSteps() throws Exception {
        List<Transaction> planned = List.of();
        for (Step step : STEPS) {
            planned = switch (step) {
                case EDIT -> Lists.transform(shops, this::planEdit).stream().toList();
                case REPEAT -> planned;
                case DIFF, CUT_OFF_DIFF ->
                    parseLines(origin.runCommand(
                            "diff", "--allow-unordered-ids", origin.writeFile(formatDump(step == Step.CUT_OFF_DIFF))));
                case REVERT -> planRevert();
            };
            assertThat(planned).as("the transactions of %s", step).isNotEmpty();
            correctedReviews.clear();
            sendActions(
                    origin.getConfigFile(),
                    shops.stream().map(this::planModeration).toList());
            checkRecords("moderation before " + step);
            // A revert is the operator's edit, so that the next one does not undo it.
            sendActions(
                    step == Step.REVERT ? origin.getConfigFile() : getJobFile(),
                    Lists.transform(planned, transaction -> new Action(transaction, _ -> {})));
            checkRecords(step.name());
        }
    }

    private Transaction planEdit(Shop shop) {
        Review review = selectReview(shop);
        List<Operation> operations = new ArrayList<>();
        int choice = random.nextInt(6);
        if (choice <= 1 && !aliases.contains(shop.source())) {
            for (Review moved : shop.reviews()) {
                if (moved.company.equals(shop.source()) && moved.isVisible) {
                    operations.add(ofPut(shop.target(), moved.key, moved.text));
                    operations.add(choice == 0 ? ofDelete(shop.source(), moved.key) : ofDeleteCompany(shop.source()));
                }
            }
            if (operations.isEmpty() || random.nextInt(4) > 0) {
                operations.add(ofPut(shop.source(), "redirect", "alias " + shop.target()));
            }
        } else if (choice == 2 && review.isVisible) {
            operations.add(ofDelete(review.company, review.key));
            operations.add(ofPut(review.company, AscendingIds.complementKey(review.key), review.text));
        } else if (choice == 3) {
            operations.add(ofDeleteCompany(review.company));
        } else if (choice == 4 && !review.isVisible) {
            // A late event, which has only the default guard.
            shop.history().add("job puts " + review.name);
            return Transaction.of(ofPut(findLocation(shop, review), review.key, review.text));
        } else {
            operations.add(ofDelete(review.company, review.key));
        }
        shop.history().add("job plans " + operations);
        return new Transaction(null, null, operations, null, version);
    }

    private Action planModeration(Shop shop) {
        Review review = selectReview(shop);
        int choice = random.nextInt(20);
        Action action;
        if (choice < 5) {
            action = planTakedown(shop, review, ofDelete(review.company, review.key));
        } else if (choice == 5 || choice > 17) {
            String otherName = aliases.contains(shop.source()) ? shop.source() : review.company;
            action = planTakedown(shop, review, ofDelete(otherName, AscendingIds.complementKey(review.key)));
        } else if (choice == 6 && random.nextBoolean()) {
            action = new Action(addRefusal(ofDeleteCompany(review.company)), isAcknowledged -> {
                List<Review> own = shop.reviews().stream()
                        .filter(other -> other.company.equals(review.company))
                        .toList();
                // An alias has no reviews: those that it once had now belong to its target.
                if (!aliases.contains(review.company)
                        && (isAcknowledged || own.stream().noneMatch(other -> other.isVisible))) {
                    own.forEach(other -> other.isTakenDown = true);
                }
            });
        } else if (choice < 12 && review.isVisible) {
            String text = review.name + " corrected after " + version;
            action = new Action(Transaction.of(ofPut(review.company, review.key, text)), isAcknowledged -> {
                assertThat(isAcknowledged).isTrue();
                review.text = text;
                correctedReviews.add(review);
            });
        } else if (choice == 12 && !review.isVisible) {
            action = new Action(
                    new Transaction(
                            null,
                            null,
                            List.of(ofPut(findLocation(shop, review), review.key, review.text)),
                            null,
                            version),
                    isAcknowledged -> review.isTakenDown &= !isAcknowledged);
        } else {
            return createAction(ofPut("fixed.test", "score", "1"));
        }
        shop.history().add("moderator sends " + Json.encodeLine(action.transaction()));
        return action;
    }

    private Action planTakedown(Shop shop, Review review, Operation delete) {
        return new Action(addRefusal(delete), isAcknowledged -> {
            shop.history().add("acknowledged: " + isAcknowledged);
            review.isTakenDown |= isAcknowledged || !review.isVisible;
        });
    }

    /** Returns a transaction of {@code takedown}, which often has a cause for a refusal. */
    private Transaction addRefusal(Operation takedown) {
        Precondition unmet = new Precondition("fixed.test", "review/removed", true, null);
        return switch (random.nextInt(14)) {
            case 0 -> new Transaction(null, List.of(unmet), List.of(takedown));
            case 1 -> Transaction.of(takedown, ofPut("fixed.test", "review/removed", "text"));
            case 2 -> Transaction.of(takedown, ofDeleteCompany("misspelled.test"));
            case 3 -> Transaction.of(takedown, ofPut("chain.test", "redirect", "alias fixed-alias.test"));
            case 4 -> Transaction.of(takedown, ofPut("fixed-alias.test", "score", "1"));
            case 5 -> new Transaction(null, null, List.of(takedown), null, Long.MAX_VALUE);
            case 6 -> Transaction.of(takedown).withId("reused");
            default -> Transaction.of(takedown);
        };
    }

    private List<Transaction> planRevert() throws Exception {
        sendActions(getJobFile(), List.of(createAction(ofDelete("fixed.test", "unused"))));
        CommandResult revert = await().atMost(TIMEOUT)
                .until(() -> runRevert(firstUnrevertedVersion, version), result -> result.exitCode() == 0);
        firstUnrevertedVersion = version + 1;
        return parseLines(revert);
    }

    private CommandResult runRevert(long firstVersion, long lastVersion) {
        return origin.runCommand(
                "revert",
                "--archive",
                directory.resolve("archive"),
                "--credential=job",
                "--from-version",
                firstVersion,
                "--to-version",
                lastVersion);
    }

    /** Ends with an acknowledged transaction, so that {@link #version} follows every refusal. */
    private void sendActions(Path credentialFile, List<Action> actions) throws Exception {
        List<Transaction> transactions = new ArrayList<>(Lists.transform(actions, Action::transaction));
        transactions.add(Transaction.of(ofPut("barrier.test", "score", "1")));
        AdminConfig config = Json.decode(Files.readAllBytes(credentialFile), AdminConfig.class);
        try (WriteClient client = WriteClient.create(config, eventLoops, TIMEOUT, EnumSet.allOf(Guard.class))) {
            List<WriteResult> results = client.writeTransactions(transactions);
            version = requireNonNull(results.getLast().version());
            for (int index = 0; index < actions.size(); index++) {
                WriteResult result = results.get(index);
                assertThat(result.outcome()).isNotEqualTo(WriteResult.Outcome.UNKNOWN);
                refusals.add(String.valueOf(result.reason()));
                actions.get(index).onResult().accept(result.outcome() == WriteResult.Outcome.ACKNOWLEDGED);
            }
        }
    }

    private void checkRecords(String stepName) {
        ListMultimap<String, RecordApi.ExportedRecord> recordsByName = ArrayListMultimap.create();
        aliases.clear();
        for (String line : origin.runSuccessfully("export").lines().toList()) {
            var record = Json.decode(line.getBytes(UTF_8), RecordApi.ExportedRecord.class);
            if (record.key().equals("redirect")) {
                aliases.add(requireNonNull(record.company()));
            } else if (record.key().startsWith("review/")) {
                recordsByName.put(record.value().substring(0, record.value().indexOf(' ')), record);
            }
        }
        for (Shop shop : shops) {
            for (Review review : shop.reviews()) {
                List<RecordApi.ExportedRecord> copies = recordsByName.get(review.name);
                String description = "%s after %s of seed %s: %s"
                        .formatted(review.name, stepName, SEED, String.join("\n", shop.history()));
                assertThat(copies).as(description).hasSizeLessThan(2);
                review.isVisible = !copies.isEmpty();
                if (copies.isEmpty()) {
                    assertThat(correctedReviews).as("lost " + description).doesNotContain(review);
                    continue;
                }
                RecordApi.ExportedRecord record = copies.getFirst();
                assertThat(review.isTakenDown).as("republished " + description).isFalse();
                assertThat(record.value()).as(description).isEqualTo(review.text);
                review.company = requireNonNull(record.company());
                review.key = record.key();
            }
            shop.history()
                    .add("after " + stepName + ": "
                            + shop.reviews().stream()
                                    .filter(review -> review.isVisible)
                                    .map(review -> review.company + "/" + review.key)
                                    .toList());
        }
    }

    /** The database follows moves and corrections, but knows no takedown. */
    private String formatDump(boolean isCutOff) {
        return shops.stream()
                .flatMap(shop -> shop.reviews().stream()
                        .filter(_ -> !isCutOff || random.nextBoolean())
                        .map(review -> formatRecord(findLocation(shop, review), review.key, review.text)))
                .collect(Collectors.joining());
    }

    private String findLocation(Shop shop, Review review) {
        return aliases.contains(review.company) ? shop.target() : review.company;
    }

    private Review selectReview(Shop shop) {
        return shop.reviews().get(random.nextInt(shop.reviews().size()));
    }

    private Path getJobFile() {
        return directory.resolve("job.json");
    }

    private static Action createAction(Operation operation) {
        return new Action(Transaction.of(operation), _ -> {});
    }

    private static List<Transaction> parseLines(CommandResult result) {
        return result.output()
                .lines()
                .map(line -> Json.decode(line.getBytes(UTF_8), Transaction.class))
                .toList();
    }

    private static Shop createShop(int index) {
        String source = "source-" + index + ".test";
        String target = "target-" + index + ".test";
        return new Shop(
                source,
                target,
                List.of(
                        new Review(source, "review/1"),
                        new Review(source, "review/R2"),
                        new Review(source, "review/3"),
                        new Review(target, "review/4")),
                new ArrayList<>());
    }
}
