package com.finchpost.origin.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.control.RegisterMirror;
import com.finchpost.origin.control.SplitCommand;
import com.finchpost.origin.control.Tokens;
import com.finchpost.origin.journal.OutcomeJournal;
import com.finchpost.origin.log.AnnotatedBatch;
import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.moderation.AuditEntry;
import com.finchpost.origin.moderation.AuditTrail;
import com.finchpost.origin.moderation.RemovalIndex;
import com.finchpost.origin.moderation.RemovedKeys;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.outcome.OutcomeTable;
import com.finchpost.origin.state.SealedVersion;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.replica.enrolment.MirrorStatement;
import com.finchpost.store.Durability;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import com.finchpost.store.bulk.BulkImport;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class OriginStateMachineTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final SigningKey OFFLINE_KEY = createKey("offline");

    private static final Credential WRITER =
            new Credential("writer", Credential.Role.MODERATOR, Tokens.hashToken("token"));

    private final ClusterSecret secret = ClusterSecret.generate();

    @TempDir
    private Path directory;

    @Test
    void annotationsChangeNoSignedByteAndReplayToTheSameAuditTrail() throws IOException, VerificationException {
        List<LogEntry> log = List.of(
                createAnnotatedEntry("a", Operation.ofPut("shop.example", "review/1", "text")),
                createSeal(1_000),
                createAnnotatedEntry("b", Operation.ofDelete("shop.example", "review/1")),
                createAnnotatedEntry("a", Operation.ofPut("shop.example", "review/1", "text")),
                createSeal(2_000));
        List<LogEntry> plainLog =
                Lists.transform(log, entry -> entry instanceof AnnotatedBatch batch ? batch.plain() : entry);

        assertThat(applyLog("annotated", log).getLast().manifest().computeHash())
                .isEqualTo(applyLog("plain", plainLog).getLast().manifest().computeHash());
        applyLog("restarted", log.subList(0, 3));
        applyLog("restarted", log);

        assertThat(readAuditTrail("annotated")).map(AuditEntry::id).containsExactly("a", "b");
        assertThat(readAuditTrail("restarted")).isEqualTo(readAuditTrail("annotated"));
        assertThat(readAuditTrail("plain")).isEmpty();
    }

    @Test
    void replayFromAnyRestartPointSignsTheSameBytes() throws IOException {
        List<LogEntry> log = createLog();
        List<SealedVersion> expected = applyLog("reference", log);
        assertThat(expected)
                .extracting(version -> version.root().header().keyEpoch())
                .containsExactly(1L, 1L, 2L, 2L);
        for (int restartIndex = 0; restartIndex < log.size(); restartIndex++) {
            List<SealedVersion> actual = applyLog("restart-" + restartIndex, log.subList(0, restartIndex));
            actual.addAll(applyLog("restart-" + restartIndex, log));
            assertThat(Lists.transform(actual, SealedVersion::manifest))
                    .isEqualTo(Lists.transform(expected, SealedVersion::manifest));
            assertThat(Lists.transform(actual, SealedVersion::root))
                    .isEqualTo(Lists.transform(expected, SealedVersion::root));
        }
    }

    @Test
    void splitWithinAVersionKeepsItsMutationsAndReplaysFromAnyRestartPoint() throws IOException, VerificationException {
        List<LogEntry> log = new ArrayList<>(createLog());
        // The later enrolment and assignment were planned for 16 shards.
        log.addAll(
                1,
                List.of(
                        new LogEntry.Control(null, new SplitCommand.RequestSplit(32, START_MILLIS)),
                        new LogEntry.Control(null, new SplitCommand.ExecuteSplit(32))));

        List<SealedVersion> versions = applyLog("reference", log, 6);

        List<List<Mutation>> deltas = new ArrayList<>();
        for (Bytes delta : versions.getFirst().deltas()) {
            deltas.add(ShardDelta.decode(delta.array()).mutations());
        }
        assertThat(deltas).hasSize(32);
        assertThat(Iterables.concat(deltas))
                .hasSize(3)
                .allMatch(mutation ->
                        deltas.get(mutation.partitionHash().getBucketIndex(5)).contains(mutation));
        assertThat(versions.getLast().control().listMirrorEntries().getFirst().shards())
                .containsExactly(6, 7);
        for (int restartIndex = 1; restartIndex <= 6; restartIndex++) {
            applyLog("restart-" + restartIndex, log.subList(0, restartIndex), 6);
            assertThat(applyLog("restart-" + restartIndex, log, 6).getLast().manifest())
                    .isEqualTo(versions.getLast().manifest());
        }
    }

    /** Releases that disagree here would sign two roots for one version during a rolling upgrade. */
    @Test
    void fixedLogYieldsThePinnedManifestOfFormat1() throws IOException {
        assertThat(applyLog("node", createLog()).getLast().manifest().computeHash())
                .hasToString("382d52716e8d44cf604757e17f07806da03291c8b85e5cfa8dfb567cc4f22a19");
    }

    @Test
    void earlierSealTimestampDoesNotMoveTimeBackward() throws IOException {
        assertThat(applyLog("node", List.of(createSeal(0), createSeal(-600_000))))
                .extracting(version -> version.root().header().timestampMillis())
                .containsExactly(START_MILLIS, START_MILLIS + 1);
    }

    @Test
    void sealWithoutAManifestStopsNoNode() throws IOException {
        LogEntry seal = LogEntry.Seal.withoutManifest(START_MILLIS);

        assertThat(applyLog("node", List.of(seal, seal))).hasSize(2);
    }

    @Test
    void outcomeIsKeptForOneToTwoRetentionPeriods() throws IOException {
        long periodMillis = OutcomeTable.RETENTION.toMillis();
        LogEntry put = createEntry("id", Operation.ofPut("shop.example", "score", "1"));
        List<SealedVersion> versions = applyLog(
                "node",
                List.of(
                        createSeal(0),
                        put,
                        createSeal(periodMillis),
                        put,
                        createSeal(2 * periodMillis),
                        put,
                        createSeal(2 * periodMillis)));
        assertThat(versions).extracting(OriginStateMachineTest::countMutations).containsExactly(0, 1, 0, 1);
    }

    @Test
    void outcomeJournalYieldsThePinnedManifestFromAnyRestartPoint() throws IOException {
        List<LogEntry> log = new ArrayList<>(createLog());
        log.addFirst(new LogEntry.FormatUpgrade(2));
        for (int restartIndex = 0; restartIndex < log.size(); restartIndex++) {
            applyLog("restart-" + restartIndex, log.subList(0, restartIndex));

            assertThat(applyLog("restart-" + restartIndex, log)
                            .getLast()
                            .manifest()
                            .computeHash())
                    .hasToString("b4ada356a6f2985daf906de6fd96a41aac62ed49d9e16a22cf9a3d340816f05f");
        }
    }

    /** Release 0.5.0 yields the manifest of format 3. The deleted keys fill a version. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void companyDeletionYieldsThePinnedManifest(int logFormat) throws IOException {
        List<LogEntry> log = new ArrayList<>(List.of(new LogEntry.FormatUpgrade(logFormat)));
        log.addAll(createLog());
        for (int start = 0; start < 70_000; start += 10_000) {
            log.add(createEntry(
                    "put-" + start,
                    IntStream.range(start, start + 10_000)
                            .mapToObj(id -> Operation.ofPut("large.example", "review/%0240d".formatted(id), "a"))
                            .toArray(Operation[]::new)));
        }
        log.add(createEntry("takedown", Operation.ofDeleteCompany("large.example")));
        log.add(createEntry("later", Operation.ofPut("large.example", "score", "1")));
        log.add(createSeal(60_000));

        assertThat(applyLog("node", log).getLast().manifest().computeHash())
                .hasToString("f4848f236b9139f79120315d0114e22e4fd95a84deb7497ee5661ec05e213bfa");
    }

    /** The release of log format 5 yields this manifest, which covers every outcome through the journal. */
    @Test
    void randomGuardedLogOfFormat5YieldsThePinnedManifest() throws IOException {
        Random random = new Random(5);
        List<LogEntry> log = new ArrayList<>(List.of(new LogEntry.FormatUpgrade(5)));
        List<String> keys = Stream.of("review/7", "review/R1", "review/8")
                .flatMap(key -> AscendingIds.listForms(key).stream())
                .toList();
        for (int version = 1; version <= 60; version++) {
            for (int count = 0; count < 50; count++) {
                int shop = random.nextInt(20);
                List<Operation> operations = new ArrayList<>();
                do {
                    String company = "shop-" + (shop + random.nextInt(2)) + ".example";
                    String key = keys.get(random.nextInt(keys.size()));
                    operations.add(
                            switch (random.nextInt(16)) {
                                case 0 -> Operation.ofDeleteCompany(company);
                                case 1 -> Operation.ofPut(company, "redirect", "alias shop-" + shop + ".example");
                                case 2 -> Operation.ofPut(company, "redirect", "sellers /{seller}");
                                case 3 -> Operation.ofDelete(company, "redirect");
                                case 4 -> Operation.ofPut(company, "score", "4");
                                case 5, 6, 7, 8, 9 -> Operation.ofDelete(company, key);
                                default -> Operation.ofPut(company, key, "text");
                            });
                } while (random.nextBoolean());
                var condition = new Precondition(
                        operations.getFirst().company(), keys.get(random.nextInt(keys.size())), true, null);
                Transaction transaction = new Transaction(
                        null,
                        random.nextInt(5) == 0 ? List.of(condition) : null,
                        operations,
                        null,
                        random.nextInt(3) == 0 ? version + 1L - random.nextInt(6) : null);
                EncodedTransaction encoded = EncodedTransaction.of("id-" + random.nextInt(20_000), transaction);
                Set<Guard> guards = random.nextInt(3) == 0 ? Set.of() : Set.of(Guard.values());
                log.add(new AnnotatedBatch(
                        new LogEntry.Transactions(WRITER.tokenHash(), List.of(encoded)),
                        List.of(encoded.withAnnotation(
                                Annotation.of(transaction).withGuards(guards)))));
            }
            log.add(createSeal(1_000L * version));
        }

        assertThat(applyLog("node", log).getLast().manifest().computeHash())
                .hasToString("a3b7184c4f2af6ad723637dc618c18f5273d00f5bb63788ba8fb7823f8d8fa01");
    }

    @Test
    void takedownHoldsAgainstALaterPutInTheSameEntry() throws IOException {
        List<EncodedTransaction> transactions = Stream.of(
                        Operation.ofDelete("shop.example", "review/07"),
                        Operation.ofPut("shop.example", AscendingIds.complementKey("review/7"), "text"),
                        Operation.ofDeleteCompany("gone.example"),
                        Operation.ofPut("gone.example", "score", "4"),
                        Operation.ofPut("shop.example", "review/8", "text"))
                .map(Transaction::of)
                .map(transaction -> EncodedTransaction.of("id-" + Hash.digest(Json.encode(transaction)), transaction)
                        .withAnnotation(Annotation.of(transaction).withGuards(Guard.DEFAULTS)))
                .toList();

        applyLog(
                "node",
                List.of(
                        new LogEntry.FormatUpgrade(LogFormat.GUARDS),
                        new AnnotatedBatch(new LogEntry.Transactions(WRITER.tokenHash(), transactions), transactions),
                        createSeal(1_000)));

        try (StateStore store = StateStore.open(directory.resolve("node"));
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            assertThat(transactions)
                    .flatMap(EncodedTransaction::mutations)
                    .filteredOn(mutation ->
                            mutation instanceof Mutation.Put put && snapshot.findLeaf(TreeId.DATA, put.key()) != null)
                    .containsExactlyElementsOf(transactions.getLast().mutations());
        }
    }

    @ParameterizedTest
    @CsvSource({"review, 3, false", "company, 3, false", "none, 3, true", "review, 4, true", "company, 4, true"})
    void conditionLiftsNoTakedownThatFollowsADeleteWithinItsVersion(
            String takedown, long unchangedSince, boolean isLifted) throws IOException {
        Operation put = Operation.ofPut("shop.example", "review/1", "abuse");
        Operation delete = Operation.ofDelete("shop.example", "review/1");
        Operation laterEdit = switch (takedown) {
            case "review" -> delete;
            case "company" -> Operation.ofDeleteCompany("shop.example");
            default -> Operation.ofDelete("shop.example", "review/2");
        };

        applyLog(
                "node",
                List.of(
                        new LogEntry.FormatUpgrade(LogFormat.TAKEDOWN_RECORDS),
                        createSeal(0),
                        createEntry("put", put),
                        createSeal(1_000),
                        createEntry("delete", delete),
                        createEntry("takedown", laterEdit),
                        createSeal(2_000),
                        createSeal(3_000),
                        createAnnotatedEntry("lift", new Transaction(null, null, List.of(put), null, unchangedSince)),
                        createSeal(4_000)));

        assertThat(isStored("review/1")).isEqualTo(isLifted);
    }

    @Test
    void putThatWasPlannedBeforeATakedownInFormat4IsRefused() throws IOException {
        Operation put = Operation.ofPut("shop.example", "review/1", "abuse");
        applyLog(
                "node",
                List.of(
                        new LogEntry.FormatUpgrade(LogFormat.EDIT_VERSIONS - 1),
                        createEntry("put", put),
                        createSeal(0),
                        createEntry("takedown", Operation.ofDelete("shop.example", "review/1")),
                        new LogEntry.FormatUpgrade(LogFormat.EDIT_VERSIONS),
                        createAnnotatedEntry("planned", new Transaction(null, null, List.of(put), null, 1L)),
                        createSeal(1_000)));

        assertThat(isStored("review/1")).isFalse();
    }

    /** An expected failure for docs/known-issues.md: it passes only while its last assertion fails. */
    @Test
    void aliasThatWasWrittenInFormat4GetsNoReview() throws IOException {
        applyLog(
                "node",
                List.of(
                        new LogEntry.FormatUpgrade(LogFormat.ALIASES - 1),
                        createEntry("alias", Operation.ofPut("shop.example", "redirect", "alias other.example")),
                        new LogEntry.FormatUpgrade(LogFormat.ALIASES),
                        createSeal(0),
                        createEntry("review", Operation.ofPut("shop.example", "review/1", "hidden")),
                        createSeal(1_000)));

        assertThat(isStored("redirect")).isTrue();
        boolean isReviewStored = isStored("review/1");
        assertThrows(AssertionError.class, () -> assertThat(isReviewStored).isFalse());
    }

    private boolean isStored(String key) throws IOException {
        try (StateStore store = StateStore.open(directory.resolve("node"));
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            return snapshot.findLeaf(TreeId.DATA, RecordKey.of("shop.example", key)) != null;
        }
    }

    /** Release 0.6.0 leaves a store without the index, and a restore from mirrors adds only digests. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalIndexRulesOutOnlyKeysThatWereNeverTakenDown(boolean isIndexLost) throws IOException {
        List<LogEntry> log = new ArrayList<>(List.of(new LogEntry.FormatUpgrade(LogFormat.LATEST)));
        log.add(createEntry("put", Operation.ofPut("unannotated.example", "review/1", "text")));
        log.add(createEntry("unannotated", Operation.ofDeleteCompany("unannotated.example")));
        log.add(createAnnotatedEntry("company", Operation.ofDeleteCompany("gone.example")));
        for (String key : List.of("review/007", "review/R1", AscendingIds.complementKey("review/8"))) {
            log.add(createAnnotatedEntry(key, Operation.ofDelete("shop.example", key)));
        }
        log.add(createSeal(0));
        applyLog("node", log);
        List<RecordKey> keys = Stream.of("shop.example", "gone.example", "unannotated.example", "restored.example")
                .flatMap(company -> Stream.of(
                                "score", "review/007", "review/8", "review/09", "review/10", "review/R1", "review/R2")
                        .flatMap(key -> AscendingIds.listForms(key).stream())
                        .map(key -> RecordKey.of(company, key)))
                .toList();

        try (StateStore store = StateStore.open(directory.resolve("node"))) {
            try (WriteTransaction transaction = store.records().beginTransaction()) {
                if (isIndexLost) {
                    transaction.deleteMetadataPrefix(Bytes.ofUtf8("removal-index/"));
                    RemovalIndex.recordVersion(transaction, 0);
                }
                RemovedKeys.recordDigest(transaction, RemovedKeys.digestKey(RecordKey.of("shop.example", "review/09")));
                RemovedKeys.recordDigest(transaction, RemovedKeys.digestKey(RecordKey.of("restored.example", "")));
                transaction.commit(Durability.BUFFERED);
            }
            RemovalIndex index = RemovalIndex.open(store.records());
            try (StoreSnapshot snapshot = store.records().openSnapshot()) {
                index.prefetchRows(snapshot, keys);
                assertThat(keys)
                        .filteredOn(key -> !RemovedKeys.wasRemoved(snapshot, key))
                        .hasSize(5)
                        .noneMatch(index::mightBeTakenDown);
                assertThat(keys)
                        .filteredOn(key -> RemovedKeys.wasRemoved(snapshot, key))
                        .allMatch(index::mightBeTakenDown);
            }
        }
    }

    @Test
    void takedownGuardDoesNotScanTheKeysOfADeletedCompany() throws IOException {
        assertThat(measureGuardCpuNanos(40_000)).isLessThan(10 * measureGuardCpuNanos(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 40_000})
    void companyDeletionInFormat3TakesDownEveryKey(int reviewCount) throws IOException {
        List<LogEntry> log = createReinstatementLog(3, reviewCount);
        log.add(createSeal(0));
        applyLog("node", log);

        try (StateStore store = StateStore.open(directory.resolve("node"));
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            assertThat(IntStream.rangeClosed(0, reviewCount)
                            .filter(id ->
                                    !RemovedKeys.wasRemoved(snapshot, RecordKey.of("shop.example", "review/" + id))))
                    .containsExactly(reviewCount);
        }
    }

    @Test
    void outcomeJournalRestoresTheIdsOfTheLast25Hours() throws IOException, VerificationException {
        Transaction put = Transaction.of(Operation.ofPut("shop.example", "score", "1"));
        LogEntry expired =
                new LogEntry.Transactions(WRITER.tokenHash(), List.of(EncodedTransaction.of("expired", put)));
        // More ids than one record holds.
        LogEntry retained = new LogEntry.Transactions(
                WRITER.tokenHash(),
                IntStream.range(0, 7_000)
                        .mapToObj(index -> EncodedTransaction.of("id-" + index, put))
                        .toList());
        long endMillis = Duration.ofHours(25).toMillis();
        applyLog(
                "node",
                List.of(new LogEntry.FormatUpgrade(2), expired, createSeal(0), retained, createSeal(endMillis)));

        try (StateStore store = StateStore.open(directory.resolve("node"))) {
            // As after a roll-forward: the records of version 2, with the head and the outcomes of version 0.
            try (WriteTransaction transaction = store.records().beginTransaction()) {
                transaction.deleteMetadataPrefix(Bytes.ofUtf8("outcome/"));
                transaction.commit(Durability.SYNC);
            }
            store.writeInitialState(store.readControlState(), 0, START_MILLIS + endMillis);
            OutcomeJournal.importOutcomes(store, START_MILLIS + endMillis);
        }

        try (OriginStateMachine machine =
                new OriginStateMachine(directory.resolve("node"), secret, new RecordingListener(new ArrayList<>()))) {
            assertThat(Outcome.decodeAll(machine.apply(new LogPosition(1, 1), retained.encode())))
                    .hasSize(7_000)
                    .containsOnly(new Outcome(Outcome.Kind.APPLIED, 2));
            assertThat(Outcome.decodeAll(machine.apply(new LogPosition(1, 2), expired.encode())))
                    .as("applied again, for the next version")
                    .containsExactly(new Outcome(Outcome.Kind.APPLIED, 1));
        }
    }

    @Test
    void parallelAndSerialApplicationYieldTheSameRoot() throws IOException {
        Random random = new Random(1);
        List<Operation> operations = IntStream.range(0, 6_000)
                .mapToObj(index -> {
                    String company = "shop-" + random.nextInt(2_000) + ".example";
                    return switch (random.nextInt(8)) {
                        case 0 -> Operation.ofDeleteCompany(company);
                        case 1 -> Operation.ofDelete(company, "review/0");
                        default -> Operation.ofPut(company, "review/" + random.nextInt(2), "value " + index);
                    };
                })
                .toList();
        List<LogEntry> smallVersions = new ArrayList<>();
        Lists.partition(operations, 100)
                .forEach(batch -> smallVersions.addAll(List.of(
                        createEntry("id-" + smallVersions.size(), batch.toArray(Operation[]::new)), createSeal(0))));
        List<LogEntry> oneVersion = List.of(createEntry("id", operations.toArray(Operation[]::new)), createSeal(0));

        assertThat(applyLog("parallel", oneVersion, 12)
                        .getLast()
                        .root()
                        .header()
                        .dataRoot())
                .isEqualTo(applyLog("serial", smallVersions, 12)
                        .getLast()
                        .root()
                        .header()
                        .dataRoot());
    }

    @Test
    void versionIsSealedEarlyAtTheSizeLimit() throws IOException {
        assertThat(applyLog("node", List.of(createFullVersion("id")))).hasSize(1);
    }

    /** Every release yields this manifest. */
    @Test
    void fullVersionsYieldThePinnedManifestFromAnyRestartPoint() throws IOException {
        List<LogEntry> log = createLogWithFullVersions();
        for (int restartIndex = 0; restartIndex < log.size(); restartIndex++) {
            applyLog("restart-" + restartIndex, log.subList(0, restartIndex));

            assertThat(applyLog("restart-" + restartIndex, log)
                            .getLast()
                            .manifest()
                            .computeHash())
                    .hasToString("6a2b278baee6eb49744fc17fcb813911b8cbfa9f424f9205cd2f96fb5754e7e7");
        }
    }

    @Test
    void checkpointBetweenAnyTwoEntriesHoldsExactlyOneSignedVersion() throws IOException {
        List<LogEntry> log = createLogWithFullVersions();
        applyLog("node", List.of());
        RecordingListener listener = new RecordingListener(new ArrayList<>());
        try (OriginStateMachine machine = new OriginStateMachine(directory.resolve("node"), secret, listener)) {
            StateStore store = machine.getStore().orElseThrow();
            for (int index = 0; index < log.size(); index++) {
                machine.apply(new LogPosition(1, index + 1L), log.get(index).encode());
                VersionHeader expected = listener.versions().getLast().root().header();
                assertThat(machine.getLastApplied()).hasValue(machine.makeDurable());
                assertThat(store.readHead().version()).isEqualTo(expected.version());
                try (StoreSnapshot snapshot = store.records().openSnapshot()) {
                    assertThat(snapshot.getTopTree(TreeId.DATA).getRootHash()).isEqualTo(expected.dataRoot());
                }
                machine.createCheckpoint(directory.resolve("copy-" + index));
            }
        }
        for (int index = 0; index < log.size() - 1; index++) {
            assertThat(applyLog("copy-" + index, log).getLast().manifest())
                    .isEqualTo(listener.versions().getLast().manifest());
        }
    }

    /** Has repeated ids, preconditions and a key rotation between versions that are sealed for their size. */
    private List<LogEntry> createLogWithFullVersions() {
        List<LogEntry> log = new ArrayList<>(List.of(createSeal(0), createFullVersion("first")));
        log.addAll(createLog());
        log.add(createFullVersion("second"));
        for (int score : List.of(1, 3, 2, 3, 1)) {
            Transaction increment = new Transaction(
                    null,
                    List.of(new Precondition("shop.example", "score", null, Integer.toString(score))),
                    List.of(Operation.ofPut("shop.example", "score", Integer.toString(score + 1))));
            log.add(new LogEntry.Transactions(
                    WRITER.tokenHash(), List.of(EncodedTransaction.of("from-" + score, increment))));
            log.add(createSeal(4_000));
        }
        log.add(createSeal(60_000));
        return log;
    }

    /** Returns the minimum thread CPU time of a round of new ids, which excludes warm-up and other processes. */
    private long measureGuardCpuNanos(int deletedCount) throws IOException {
        List<LogEntry> log = createReinstatementLog(4, deletedCount);
        log.add(createSeal(0));
        String nodeName = "node-" + deletedCount;
        applyLog(nodeName, log);
        List<RecordKey> keys = IntStream.range(200_000, 200_020)
                .mapToObj(id -> RecordKey.of("shop.example", AscendingIds.complementKey("review/" + id)))
                .toList();
        long minNanos = Long.MAX_VALUE;
        try (StateStore store = StateStore.open(directory.resolve(nodeName));
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            for (int round = 0; round < 50; round++) {
                long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                assertThat(keys).noneMatch(key -> RemovedKeys.wasRemoved(snapshot, key));
                minNanos =
                        Math.min(minNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
            }
            assertThat(IntStream.range(0, deletedCount))
                    .allMatch(id -> RemovedKeys.wasRemoved(snapshot, RecordKey.of("shop.example", "review/" + id)));
        }
        return minNanos;
    }

    /** Returns an unsealed log in which repeated deletions of a company remove {@code reviewCount} reviews, and it then gets a score. */
    private static List<LogEntry> createReinstatementLog(int logFormat, int reviewCount) {
        List<LogEntry> log = new ArrayList<>(List.of(new LogEntry.FormatUpgrade(logFormat)));
        List<Operation> puts = IntStream.range(0, reviewCount)
                .mapToObj(id -> Operation.ofPut("shop.example", "review/" + id, "a"))
                .toList();
        for (List<Operation> batch : Lists.partition(puts, 4_000)) {
            log.add(createEntry("put-" + log.size(), batch.toArray(Operation[]::new)));
            log.add(createEntry("takedown-" + log.size(), Operation.ofDeleteCompany("shop.example")));
        }
        log.add(createEntry("reinstatement", Operation.ofPut("shop.example", "score", "1")));
        return log;
    }

    private List<LogEntry> createLog() {
        MirrorStatement statement = new MirrorStatement(
                "mirror",
                createKey("mirror").getVerifierKey().toString(),
                "https://mirror.example",
                "europe",
                1 << 30,
                40,
                1,
                null);
        String invitationHash = Tokens.hashToken("invitation");
        return List.of(
                createEntry(
                        "a",
                        Operation.ofPut("shop.example", "score", "1"),
                        Operation.ofPut("shop.example", "review/1", "text"),
                        Operation.ofPut("other.example", "score", "2")),
                new LogEntry.Control(
                        null,
                        new OperatorCommand.AddInvitation(
                                new InvitationRecord("volunteer", invitationHash, 1, START_MILLIS + 1))),
                createSeal(0),
                new LogEntry.Control(null, new RegisterMirror(statement, invitationHash, 16, List.of(3), START_MILLIS)),
                new LogEntry.Control(
                        null,
                        new ControlCommand.SetOrigins(
                                List.of(new NodeAddress("origin", "https://origin.example", "europe", 1)))),
                createEntry("b", Operation.ofDelete("shop.example", "review/1")),
                createSeal(1_000),
                new LogEntry.Control(null, new ControlCommand.RotateKey(createEpoch(2))),
                new LogEntry.Control(null, new ControlCommand.AssignShards(Map.of("mirror", List.of(4)), null)),
                createEntry("c", Operation.ofDeleteCompany("other.example")),
                createSeal(2_000),
                createEntry("b", Operation.ofPut("shop.example", "score", "reused id")),
                createSeal(3_000));
    }

    private List<SealedVersion> applyLog(String nodeName, List<LogEntry> log) throws IOException {
        return applyLog(nodeName, log, 4);
    }

    /** Starts the node, applies the entries after its stored position, stops it, and returns what it signed. */
    private List<SealedVersion> applyLog(String nodeName, List<LogEntry> log, int bucketBits) throws IOException {
        Path storeDirectory = directory.resolve(nodeName);
        if (!Files.exists(storeDirectory)) {
            BulkImport.importRecords(InputStream.nullInputStream(), storeDirectory, _ -> bucketBits, _ -> {});
            try (StateStore store = StateStore.adoptImport(storeDirectory, new TreeLayout(bucketBits, 16))) {
                store.writeInitialState(
                        new ControlState(
                                List.of(createEpoch(1)), Map.of(WRITER.name(), WRITER), Map.of(), Map.of(), Map.of()),
                        0,
                        0);
                // Like a store of release 0.4.0, until the log upgrades it.
                try (WriteTransaction transaction = store.records().beginTransaction()) {
                    LogFormat.write(transaction, LogFormat.INITIAL);
                    transaction.commit(Durability.SYNC);
                }
            }
        }
        RecordingListener listener = new RecordingListener(new ArrayList<>());
        try (OriginStateMachine machine = new OriginStateMachine(storeDirectory, secret, listener)) {
            for (int index = (int) machine.getLastApplied().orElseThrow().index(); index < log.size(); index++) {
                machine.apply(new LogPosition(1, index + 1L), log.get(index).encode());
            }
        }
        return listener.versions();
    }

    private KeyEpoch createEpoch(long keyEpoch) {
        SigningKey onlineKey = createKey("online-" + keyEpoch);
        TrustPolicy policy = new TrustPolicy(
                "test", keyEpoch, false, 1, onlineKey.getVerifierKey(), List.of(OFFLINE_KEY.getVerifierKey()));
        return KeyEpoch.of(TrustRoot.sign(policy, List.of(OFFLINE_KEY)), onlineKey, secret);
    }

    private static int countMutations(SealedVersion version) throws VerificationException {
        int mutationCount = 0;
        for (Bytes delta : version.deltas()) {
            mutationCount += ShardDelta.decode(delta.array()).mutations().size();
        }
        return mutationCount;
    }

    private static SigningKey createKey(String name) {
        return SigningKey.fromSeed(name, Hash.digest(name.getBytes(UTF_8)).toByteArray());
    }

    private static LogEntry createEntry(String id, Operation... operations) {
        return new LogEntry.Transactions(
                WRITER.tokenHash(), List.of(EncodedTransaction.of(id, Transaction.of(operations))));
    }

    private static LogEntry createAnnotatedEntry(String id, Operation operation) {
        return createAnnotatedEntry(id, Transaction.of(operation).withDefaultReason("a reason"));
    }

    private static LogEntry createAnnotatedEntry(String id, Transaction transaction) {
        EncodedTransaction encoded = EncodedTransaction.of(id, transaction);
        return new AnnotatedBatch(
                new LogEntry.Transactions(WRITER.tokenHash(), List.of(encoded)),
                List.of(encoded.withAnnotation(Annotation.of(transaction))));
    }

    private List<AuditEntry> readAuditTrail(String nodeName) throws IOException, VerificationException {
        try (StateStore store = StateStore.open(directory.resolve(nodeName));
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            return AuditTrail.readPage(snapshot, new AuditTrail.Position(START_MILLIS + 1_000, 0), null)
                    .entries();
        }
    }

    private static LogEntry createFullVersion(String idPrefix) {
        Transaction put = Transaction.of(Operation.ofPut("large.example", "score", "x".repeat(Limits.MAX_VALUE_BYTES)));
        return new LogEntry.Transactions(
                WRITER.tokenHash(),
                IntStream.range(0, OriginStateMachine.MAX_VERSION_BYTES / Limits.MAX_VALUE_BYTES)
                        .mapToObj(index -> EncodedTransaction.of(idPrefix + index, put))
                        .toList());
    }

    private static LogEntry createSeal(long elapsedMillis) {
        return new LogEntry.Seal(START_MILLIS + elapsedMillis, 0, VersionManifest.NO_PREVIOUS);
    }
}
