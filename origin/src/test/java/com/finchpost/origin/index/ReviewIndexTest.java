package com.finchpost.origin.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.apply.RecordingListener;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.Tokens;
import com.finchpost.origin.log.AnnotatedBatch;
import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.index.ReviewFacets;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.store.Durability;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import com.finchpost.store.bulk.BulkImport;
import com.finchpost.store.bulk.InputRules;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the derived records of every version with a recomputation from a model, which parses no value. */
@Tag("integration")
class ReviewIndexTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int BUCKET_BITS = 4;
    private static final String SHOP = "shop.example";
    private static final Credential WRITER =
            new Credential("writer", Credential.Role.MODERATOR, Tokens.hashToken("token"));

    private final ClusterSecret secret = ClusterSecret.generate();
    private final Map<String, NavigableMap<String, Review>> reviewsByCompany = new TreeMap<>();
    private final Random random = new Random(1);
    private final List<Operation> pendingOperations = new ArrayList<>();
    private @Nullable OriginStateMachine machine;
    private long logIndex;
    private long entryCount;

    @TempDir
    private Path directory;

    /** Whether new reviews may have a quoted or wrapped rating, and a deprecated language code. */
    private boolean hasExportedForms;

    private Function<Review, List<ReviewFacets>> allowedFacets = review -> List.of(review.facets());

    /** {@code literalFacets} are those of log format 5. */
    private record Review(ReviewFacets facets, ReviewFacets literalFacets, String value) {}

    private enum IndexState {
        ABSENT,
        PARTIAL,
        COMPLETE
    }

    @AfterEach
    void closeMachine() {
        getMachine().close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyVersionAfterAnImportEqualsTheRecomputation(long seed) throws Exception {
        random.setSeed(seed);
        List<String> companies = listCompanies(8);
        for (int index = 0; index < 150; index++) {
            putReview(companies.get(random.nextInt(1 + random.nextInt(8))), drawKey(45), 100);
        }
        createNetwork(LogFormat.LATEST);
        Set<IndexState> states = EnumSet.noneOf(IndexState.class);
        for (int version = 0; version < 80; version++) {
            companies.forEach(company -> states.add(checkCompany(company, /* allowsPending= */ false)));
            editRandomly(companies, 45, random.nextInt(60));
            sealVersion();
            if (random.nextInt(20) == 0) {
                restartMachine();
            }
        }
        assertThat(states).containsExactly(IndexState.ABSENT, IndexState.COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void backfillUnderEditsRestartsAndARestoreEndsWithTheRecomputation(long seed) throws Exception {
        random.setSeed(seed);
        createNetwork(LogFormat.GUARDS);
        List<String> companies = listCompanies(6);
        for (int index = 0; index < 1500; index++) {
            putReview(companies.get(random.nextInt(1 + random.nextInt(6))), drawKey(3000), 30_000);
        }
        sealVersion();
        assertThat(companies).allMatch(company -> readDerivedRecords(company).isEmpty());

        applyEntry(new LogEntry.FormatUpgrade(LogFormat.REVIEW_INDEXES));
        Set<IndexState> states = EnumSet.noneOf(IndexState.class);
        for (int version = 0; getMachine().getBackfillProgress() < 1; version++) {
            assertThat(version).isLessThan(50);
            editRandomly(companies, 3000, 20);
            sealVersion();
            companies.forEach(company -> states.add(checkCompany(company, /* allowsPending= */ true)));
            if (version == 1) {
                restartMachine();
            } else if (version == 2) {
                restoreWithCompletedCursor();
            }
        }
        assertThat(states).isEqualTo(EnumSet.allOf(IndexState.class));
        companies.forEach(company -> checkCompany(company, /* allowsPending= */ false));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void reindexOfFormat5UnderEditsRestartsAndARestoreEndsWithTheRecomputation(long seed) throws Exception {
        random.setSeed(seed);
        hasExportedForms = true;
        allowedFacets = review -> List.of(review.literalFacets());
        createNetwork(LogFormat.GUARDS);
        List<String> companies = listCompanies(3);
        for (int index = 0; index < 1500; index++) {
            putReview(companies.get(random.nextInt(1 + random.nextInt(3))), drawKey(3000), 30_000);
        }
        sealVersion();
        applyEntry(new LogEntry.FormatUpgrade(LogFormat.REVIEW_INDEXES));
        // With the first seed, the next upgrade finds a partial index.
        for (int version = 0; version < (seed == 1 ? 2 : 8); version++) {
            editRandomly(companies, 3000, 20);
            sealVersion();
            companies.forEach(company -> checkCompany(company, /* allowsPending= */ true));
        }

        applyEntry(new LogEntry.FormatUpgrade(LogFormat.CANONICAL_FACETS));
        allowedFacets = review -> List.of(review.facets(), review.literalFacets());
        for (int version = 0; version == 0 || getMachine().getBackfillProgress() < 1; version++) {
            assertThat(version).isLessThan(20);
            editRandomly(companies, 3000, 20);
            sealVersion();
            companies.forEach(company -> checkCompany(company, /* allowsPending= */ seed == 1));
            if (version == 2 && seed == 3) {
                restoreWithCompletedCursor();
            } else {
                restartMachine();
            }
        }
        allowedFacets = review -> List.of(review.facets());
        companies.forEach(company -> checkCompany(company, /* allowsPending= */ false));
    }

    @Test
    void companiesBeyondTheLimitOfNewIndexesInOneVersionAreBackfilled() throws Exception {
        List<String> companies = listCompanies(2010);
        for (String company : companies) {
            IntStream.range(0, 19).forEach(index -> putReview(company, "review/" + index, 1));
        }
        createNetwork(LogFormat.LATEST);
        companies.forEach(company -> putReview(company, "review/new", 1));
        sealVersion();
        for (int version = 0; version < 5 && getMachine().getBackfillProgress() < 1; version++) {
            sealVersion();
        }
        assertThat(companies).allMatch(company -> checkCompany(company, false) == IndexState.COMPLETE);
    }

    @Test
    void guardsIgnoreTheDerivedRecordsOfReviewsThatTheSameVersionHasDeleted() throws Exception {
        IntStream.range(0, 30).forEach(index -> putReview(SHOP, "review/" + index, 1));
        createNetwork(LogFormat.LATEST);
        IntStream.range(0, 30).forEach(index -> deleteReview(SHOP, "review/" + index));
        applyPendingOperations();

        Transaction deletion = Transaction.of(Operation.ofDeleteCompany(SHOP));
        EncodedTransaction encoded = EncodedTransaction.of("deletion", deletion);
        byte[] reply = applyEntry(new AnnotatedBatch(
                new LogEntry.Transactions(WRITER.tokenHash(), List.of(encoded)),
                List.of(encoded.withAnnotation(Annotation.of(deletion).withGuards(Set.of(Guard.EMPTY_COMPANIES))))));
        sealVersion();

        assertThat(Outcome.decodeAll(reply)).containsExactly(new Outcome(Outcome.Kind.EMPTY_COMPANY, 0));
        assertThat(readDerivedRecords(SHOP)).isEmpty();
    }

    private IndexState checkCompany(String company, boolean allowsPending) {
        NavigableMap<String, Review> reviews = getReviews(company);
        Map<String, Bytes> derived = readDerivedRecords(company);
        Bytes encodedSummary = derived.remove("r\u00ffc");
        if (encodedSummary == null) {
            int valueBytes = reviews.values().stream()
                    .mapToInt(review -> review.value().length())
                    .sum();
            assertThat(derived).isEmpty();
            assertThat(allowsPending || (reviews.size() < 20 && valueBytes < 160 * 1024))
                    .as("%s needs no index", company)
                    .isTrue();
            return IndexState.ABSENT;
        }
        IndexSummary summary = decodeSummary(encodedSummary);
        Bytes backfillKey = summary.backfillKey();
        Set<String> expectedEntries = new HashSet<>();
        Multiset<ReviewFacets> expectedCounts = HashMultiset.create();
        (backfillKey == null ? reviews : reviews.headMap(backfillKey.toUtf8())).forEach((key, review) -> {
            ReviewFacets facets = allowedFacets.apply(review).stream()
                    .filter(allowed -> derived.keySet().containsAll(listEntries(allowed, key)))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError(key + " of " + company + " lacks an entry"));
            expectedCounts.add(facets);
            expectedEntries.addAll(listEntries(facets, key));
        });
        assertThat(reviews).isNotEmpty();
        assertThat(derived.keySet()).isEqualTo(expectedEntries);
        assertThat(summary.counts().facets().equals(expectedCounts))
                .as("%s equals %s", summary.counts(), expectedCounts)
                .isTrue();
        assertThat(allowsPending || backfillKey == null).isTrue();
        return backfillKey == null ? IndexState.COMPLETE : IndexState.PARTIAL;
    }

    private static List<String> listEntries(ReviewFacets review, String key) {
        char rating = (char) (int) Objects.requireNonNullElse(review.rating(), 0);
        String language = Objects.requireNonNullElse(review.language(), "\0\0");
        return Stream.of(rating + "\0\0", "\0" + language, rating + language)
                .filter(facets -> !facets.equals("\0\0\0"))
                .map(facets -> "r\u00ffi" + facets + key.substring("review/".length()))
                .toList();
    }

    private void editRandomly(List<String> companies, int keyCount, int editCount) {
        for (int index = 0; index < editCount; index++) {
            String company = companies.get(random.nextInt(companies.size()));
            List<String> storedKeys = List.copyOf(getReviews(company).keySet());
            String key = storedKeys.isEmpty() || random.nextInt(3) > 0
                    ? drawKey(keyCount)
                    : storedKeys.get(random.nextInt(storedKeys.size()));
            int choice = random.nextInt(200);
            if (choice == 0) {
                getReviews(company).clear();
                pendingOperations.add(Operation.ofDeleteCompany(company));
            } else if (choice == 1) {
                storedKeys.forEach(storedKey -> deleteReview(company, storedKey));
            } else if (choice < 12) {
                // These keys are adjacent to the derived ones.
                String otherKey = List.of("score", "r", "rz", "r\uffff", "s").get(random.nextInt(5));
                pendingOperations.add(Operation.ofPut(company, otherKey, "{\"rating\": 1}"));
            } else if (choice < 60) {
                deleteReview(company, key);
            } else {
                putReview(company, key, choice < 64 ? 120_000 : 300);
            }
            if (random.nextInt(5) == 0) {
                applyPendingOperations();
            }
        }
    }

    /** Includes the longest key. */
    private String drawKey(int keyCount) {
        int id = random.nextInt(keyCount);
        return "review/" + (id == 0 ? "5".repeat(248) : id);
    }

    private void putReview(String company, String key, int maxTextLength) {
        Integer rating = random.nextInt(6) == 0 ? null : Integer.valueOf(random.nextInt(1, 6));
        String language =
                random.nextInt(4) == 0 ? null : List.of("de", "en", "ar").get(random.nextInt(3));
        boolean isQuoted = hasExportedForms && random.nextInt(3) == 0;
        boolean isDeprecated = hasExportedForms && random.nextInt(3) == 0;
        ReviewFacets facets = new ReviewFacets(rating, isDeprecated ? "he" : language);
        language = isDeprecated ? "iw" : language;
        String value = "{\"rating\": %s, \"language\": %s, \"text\": \"t%s\"}"
                .formatted(
                        isQuoted ? "{\"N\": \"" + rating + "\"}" : rating,
                        language == null ? "\"unknown\"" : '"' + language + '"',
                        "t".repeat(random.nextInt(maxTextLength)));
        getReviews(company).put(key, new Review(facets, new ReviewFacets(isQuoted ? null : rating, language), value));
        pendingOperations.add(Operation.ofPut(company, key, value));
    }

    private void deleteReview(String company, String key) {
        getReviews(company).remove(key);
        pendingOperations.add(Operation.ofDelete(company, key));
    }

    /** Imports the pending puts. */
    private void createNetwork(int logFormat) throws IOException {
        String lines = pendingOperations.stream()
                .map(put -> Json.encodeLine(new CompanyRecord(
                        put.company(), Objects.requireNonNull(put.key()), Objects.requireNonNull(put.value()))))
                .collect(Collectors.joining("\n"));
        pendingOperations.clear();
        new BulkImport(new InputRules(true, true, true, true, true, false))
                .createStore(
                        new ByteArrayInputStream(lines.getBytes(UTF_8)),
                        getStoreDirectory(),
                        _ -> BUCKET_BITS,
                        _ -> {});
        SigningKey offlineKey = createKey("offline");
        SigningKey onlineKey = createKey("online");
        var policy =
                new TrustPolicy("test", 1, false, 1, onlineKey.getVerifierKey(), List.of(offlineKey.getVerifierKey()));
        KeyEpoch epoch = KeyEpoch.of(TrustRoot.sign(policy, List.of(offlineKey)), onlineKey, secret);
        try (StateStore store = StateStore.adoptImport(getStoreDirectory(), new TreeLayout(BUCKET_BITS, 16))) {
            store.writeInitialState(
                    new ControlState(List.of(epoch), Map.of(WRITER.name(), WRITER), Map.of(), Map.of(), Map.of()),
                    0,
                    0);
            if (logFormat < LogFormat.REVIEW_INDEXES) {
                try (WriteTransaction transaction = store.records().beginTransaction()) {
                    LogFormat.write(transaction, logFormat);
                    transaction.deleteMetadata(Bytes.ofUtf8("index-backfill"));
                    transaction.commit(Durability.SYNC);
                }
            }
        }
        restartMachine();
    }

    /** A restore from mirrors pairs the data with the metadata of another version, here the least favourable. */
    private void restoreWithCompletedCursor() throws IOException {
        getMachine().close();
        try (StateStore store = StateStore.open(getStoreDirectory())) {
            try (WriteTransaction transaction = store.records().beginTransaction()) {
                IndexBackfill.resetCursor(transaction, /* isComplete= */ true);
                transaction.commit(Durability.SYNC);
            }
            StateHead head = store.readHead();
            store.writeInitialState(store.readControlState(), head.version(), head.timestampMillis());
        }
        restartMachine();
    }

    private void restartMachine() throws IOException {
        if (machine != null) {
            machine.close();
        }
        machine = new OriginStateMachine(getStoreDirectory(), secret, new RecordingListener(new ArrayList<>()));
        logIndex = machine.getLastApplied().orElseThrow().index();
    }

    private void applyPendingOperations() {
        for (List<Operation> operations : Lists.partition(pendingOperations, 50)) {
            var transaction = new Transaction(null, null, List.copyOf(operations));
            byte[] reply = applyEntry(new LogEntry.Transactions(
                    WRITER.tokenHash(), List.of(EncodedTransaction.of("id-" + entryCount, transaction))));
            assertThat(Outcome.decodeAll(reply).getFirst().kind()).isEqualTo(Outcome.Kind.APPLIED);
        }
        pendingOperations.clear();
    }

    private void sealVersion() {
        applyPendingOperations();
        applyEntry(new LogEntry.Seal(START_MILLIS + entryCount, 0, VersionManifest.NO_PREVIOUS));
    }

    private byte[] applyEntry(LogEntry entry) {
        entryCount++;
        return getMachine().apply(new LogPosition(1, ++logIndex), entry.encode());
    }

    /** The keys have one character per byte. */
    private Map<String, Bytes> readDerivedRecords(String company) {
        Map<String, Bytes> records = new TreeMap<>();
        try (StoreSnapshot snapshot =
                getMachine().getStore().orElseThrow().records().openSnapshot()) {
            TrieNode partition = snapshot.findPartition(TreeId.DATA, RecordKey.hashPartition(company));
            if (partition != null) {
                TrieSearch.visitLeaves(partition, leaf -> {
                    if (IndexKeys.isDerived(leaf.key().sortKey())) {
                        records.put(
                                new String(leaf.key().sortKey().array(), ISO_8859_1),
                                snapshot.readValue(TreeId.DATA, leaf));
                    }
                });
            }
        }
        return records;
    }

    private NavigableMap<String, Review> getReviews(String company) {
        return reviewsByCompany.computeIfAbsent(company, _ -> new TreeMap<>());
    }

    private OriginStateMachine getMachine() {
        return Objects.requireNonNull(machine);
    }

    private Path getStoreDirectory() {
        return directory.resolve("store");
    }

    private static List<String> listCompanies(int count) {
        return IntStream.range(0, count).mapToObj(index -> index + SHOP).toList();
    }

    private static IndexSummary decodeSummary(Bytes encoded) {
        try {
            return IndexSummary.decode(encoded);
        } catch (VerificationException e) {
            throw new AssertionError(e);
        }
    }

    private static SigningKey createKey(String name) {
        return SigningKey.fromSeed(name, Hash.digest(name.getBytes(UTF_8)).toByteArray());
    }
}
