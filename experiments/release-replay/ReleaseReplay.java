package com.finchpost.origin.state;

import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.log.AnnotatedBatch;
import com.finchpost.origin.moderation.RemovedKeys;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.apply.RecordingListener;
import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.control.*;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.tree.*;
import com.finchpost.protocol.trust.*;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.write.*;
import com.finchpost.store.*;
import com.finchpost.store.bulk.BulkImport;
import java.io.InputStream;
import java.nio.file.*;
import java.util.*;

/**
 * Applies seeded random logs of formats 2 to 4, and prints each reply and manifest hash. It compiles against either release.
 * Arguments: DIRECTORY SEED_COUNT PHASE, where phases 0 to 5 each end at a random entry, and -1 applies the whole log.
 */
public final class ReleaseReplay {
    private static final int ENTRY_COUNT = 300;
    private static final Credential WRITER = new Credential("writer", Credential.Role.MODERATOR, Tokens.hashToken("token"));
    private static final List<String> KEYS = List.of(
            "score", "review/7", "review/007", "review/99999999999999999992", "review/00000000000000000007", "review/8",
            "review/99999999999999999991", "review/50000000000000000001", "review/49999999999999999998", "review/R17",
            "review/0r96-Wwq", "review/0r96-", "review/\u00e4", "review/123456789012345678901", "other");

    public static void main(String[] arguments) throws Exception {
        Path root = Files.createDirectories(Path.of(arguments[0]));
        int phase = Integer.parseInt(arguments[2]);
        Path secretFile = root.resolveSibling("secret");
        if (!Files.exists(secretFile)) {
            ClusterSecret.generate().writeFile(secretFile);
        }
        ClusterSecret secret = ClusterSecret.readFile(secretFile);
        for (int seed = 0; seed < Integer.parseInt(arguments[1]); seed++) {
            Path directory = root.resolve("store-" + seed);
            Path checkpoint = root.resolve("checkpoint-" + seed);
            if (phase <= 0) {
                createStore(directory, secret, seed);
            }
            List<LogEntry> log = createLog(new Random(seed));
            int endIndex = phase < 0 || phase == 5 ? log.size() : phase * 50 + new Random(seed * 7L + phase).nextInt(50);
            RecordingListener listener = new RecordingListener(new ArrayList<>());
            try (OriginStateMachine machine = new OriginStateMachine(directory, secret, listener)) {
                if (Files.exists(checkpoint)) {
                    machine.verifyCheckpoint(checkpoint, () -> {});
                    machine.installCheckpoint(checkpoint);
                }
                for (int index = (int) machine.getLastApplied().orElseThrow().index(); index < endIndex; index++) {
                    byte[] reply = machine.apply(new LogPosition(1, index + 1L), log.get(index).encode());
                    System.out.println(seed + " " + index + " " + (log.get(index) instanceof LogEntry.Seal
                            ? listener.versions().getLast().manifest().computeHash()
                            : Outcome.decodeAll(reply).stream().map(Outcome::kind).toList()));
                }
                if (phase >= 0 && seed % 2 == 1) {
                    machine.makeDurable();
                    machine.createCheckpoint(checkpoint);
                }
            }
        }
    }

    private static List<LogEntry> createLog(Random random) {
        List<LogEntry> log = new ArrayList<>();
        int[] upgradeIndexes = {0, random.nextInt(40), random.nextInt(120)};
        int format = 1;
        while (log.size() < ENTRY_COUNT) {
            if (format < 4 && log.size() >= upgradeIndexes[format - 1]) {
                log.add(new LogEntry.FormatUpgrade(++format));
            } else if (random.nextInt(4) == 0) {
                log.add(new LogEntry.Seal(1_800_000_000_000L + log.size(), 0, VersionManifest.NO_PREVIOUS));
            } else {
                List<EncodedTransaction> plain = new ArrayList<>();
                List<EncodedTransaction> annotated = new ArrayList<>();
                for (int count = 1 + random.nextInt(6); count > 0; count--) {
                    Operation[] operations = new Operation[1 + random.nextInt(2)];
                    Arrays.setAll(operations, _ -> createOperation(random));
                    Transaction transaction = Transaction.of(operations);
                    plain.add(EncodedTransaction.of("id-" + random.nextInt(20_000), transaction));
                    Set<Guard> guards = format < 4 || random.nextInt(4) == 0 ? Set.of()
                            : random.nextBoolean() ? Set.of(Guard.TAKEDOWNS) : EnumSet.allOf(Guard.class);
                    annotated.add(plain.getLast().withAnnotation(Annotation.of(transaction).withGuards(guards)));
                }
                LogEntry.Transactions entry = new LogEntry.Transactions(WRITER.tokenHash(), plain);
                log.add(random.nextInt(10) == 0 ? entry : new AnnotatedBatch(entry, annotated));
            }
        }
        return log;
    }

    private static Operation createOperation(Random random) {
        String company = "shop-" + random.nextInt(16) + ".example";
        String key = KEYS.get(random.nextInt(KEYS.size()));
        int kind = random.nextInt(100);
        return kind < 1 ? Operation.ofDeleteCompany(company)
                : kind < 15 ? Operation.ofDelete(company, key) : Operation.ofPut(company, key, "value " + kind);
    }

    private static void createStore(Path directory, ClusterSecret secret, int seed) throws Exception {
        BulkImport.importRecords(InputStream.nullInputStream(), directory, _ -> 4, _ -> {});
        SigningKey offlineKey = createKey("offline");
        SigningKey onlineKey = createKey("online");
        TrustPolicy policy = new TrustPolicy("test", 1, false, 1, onlineKey.getVerifierKey(), List.of(offlineKey.getVerifierKey()));
        KeyEpoch epoch = KeyEpoch.of(TrustRoot.sign(policy, List.of(offlineKey)), onlineKey, secret);
        try (StateStore store = StateStore.adoptImport(directory, new TreeLayout(4, 16))) {
            store.writeInitialState(new ControlState(List.of(epoch), Map.of(WRITER.name(), WRITER), Map.of(), Map.of(), Map.of()), 0, 0);
            try (WriteTransaction transaction = store.records().beginTransaction()) {
                LogFormat.write(transaction, LogFormat.INITIAL);
                // A restore from mirrors leaves such rows. An empty key denotes a company.
                Random random = new Random(-seed);
                for (int count = seed % 3 * 10; count > 0; count--) {
                    String key = count % 10 == 0 ? "" : KEYS.get(random.nextInt(KEYS.size()));
                    RemovedKeys.recordDigest(transaction, RemovedKeys.digestKey(RecordKey.of("shop-" + random.nextInt(16) + ".example", key)));
                }
                transaction.commit(Durability.SYNC);
            }
        }
    }

    private static SigningKey createKey(String name) {
        return SigningKey.fromSeed(name, Hash.digest(name.getBytes(UTF_8)).toByteArray());
    }
}
