package com.finchpost.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.log.AnnotatedBatch;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.setup.LogReplay;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.store.StoreSnapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Compares a restored store with the store of a node that never failed. Every metadata row must be equal unless a list
 * below names its table, so a new table is compared until someone states why a restore cannot keep it.
 */
final class StoreComparison {
    /** Rows that describe the last seal or the Raft log, which every restore starts anew. */
    private static final List<String> POSITION_ROWS = List.of(
            "head",
            "manifest",
            "summary",
            "signed-root",
            "log-index/",
            "purge-index",
            "removal-index-version",
            "index-backfill");

    /** Rows that differ by design, and that are compared in decoded form, or by the tests of the log of roots. */
    private static final List<String> DECODED_ROWS =
            List.of("key-epoch/", "credential/", "invitation/", "mirror/", "sharding", "root-log/");

    /** Mirrors do not replicate these tables. {@code unrecorded-edits} makes the conditions that need them fail. */
    private static final List<String> UNREPLICATED_ROWS = List.of(
            "audit/",
            "company/",
            "seller/",
            "command-reply/",
            "retired-token/",
            "region/",
            "edit/",
            "company-edit/",
            "trailing-takedown/",
            "withdrawn/",
            "unrecorded-edits");

    /** A roll-forward rebuilds these tables from digests, in another form. The probes compare their effect. */
    private static final List<String> REBUILT_ROWS = List.of(
            "outcome/",
            "outcome-journal-minute",
            "removed/",
            "removed-digest/",
            "removed-company-keys/",
            "removal-index/");

    private record State(
            Hash dataRoot,
            TreeLayout layout,
            ControlState control,
            Map<String, Bytes> rows,
            List<String> probeOutcomes) {}

    private StoreComparison() {}

    /**
     * Fails unless the stores are equal apart from the intended differences. It changes neither.
     *
     * @param probes transactions that must have the same outcome in both
     */
    static void compareStores(
            Path restoredStore,
            Path referenceStore,
            List<EncodedTransaction> probes,
            boolean isRolledForward,
            boolean keepsCredentials)
            throws IOException {
        State restored = readState(restoredStore, probes);
        State reference = readState(referenceStore, probes);
        assertThat(restored.dataRoot()).isEqualTo(reference.dataRoot());
        assertThat(restored.layout()).isEqualTo(reference.layout());
        assertThat(restored.probeOutcomes()).isEqualTo(reference.probeOutcomes());
        compareControl(restored.control(), reference.control(), keepsCredentials);
        Iterable<String> ignoredPrefixes = isRolledForward
                ? Iterables.concat(POSITION_ROWS, DECODED_ROWS, UNREPLICATED_ROWS, REBUILT_ROWS)
                : Iterables.concat(POSITION_ROWS, DECODED_ROWS);
        for (String prefix : ignoredPrefixes) {
            List.of(restored, reference)
                    .forEach(state -> state.rows().keySet().removeIf(key -> key.startsWith(prefix)));
        }
        assertThat(Sets.union(restored.rows().keySet(), reference.rows().keySet()))
                .filteredOn(key -> !Objects.equals(
                        restored.rows().get(key), reference.rows().get(key)))
                .as("the keys of the rows that differ")
                .isEmpty();
    }

    /** A restore adds a key epoch and an operator's credential, and restarts each mirror's status period. */
    private static void compareControl(ControlState restored, ControlState reference, boolean keepsCredentials) {
        assertThat(restored.keyEpochs().stream().map(epoch -> epoch.trustRoot()))
                .hasSizeGreaterThan(reference.keyEpochs().size())
                .containsSequence(reference.keyEpochs().stream()
                        .map(epoch -> epoch.trustRoot())
                        .toList());
        assertThat(restored.listMirrorEntries()).isEqualTo(reference.listMirrorEntries());
        assertThat(restored.invitations()).isEqualTo(keepsCredentials ? reference.invitations() : Map.of());
        var credentials = Maps.difference(restored.credentials(), reference.credentials());
        assertThat(credentials.entriesInCommon()).isEqualTo(keepsCredentials ? reference.credentials() : Map.of());
        assertThat(restored.credentials()).hasSize(credentials.entriesInCommon().size() + 1);
    }

    private static State readState(Path storeDirectory, List<EncodedTransaction> probes) throws IOException {
        Path temporaryDirectory = Files.createTempDirectory(storeDirectory.getParent(), "comparison");
        Path copy = temporaryDirectory.resolve("store");
        try (StateStore store = StateStore.open(storeDirectory);
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            Map<String, Bytes> rows = new TreeMap<>();
            snapshot.scanMetadata(Bytes.EMPTY, Bytes.EMPTY, Integer.MAX_VALUE)
                    .forEach((key, value) -> rows.put(new String(key.array(), ISO_8859_1), value));
            store.createCheckpoint(copy);
            return new State(
                    snapshot.getTopTree(TreeId.DATA).getRootHash(),
                    store.readControlState().sharding().getLayout(store.initialLayout()),
                    store.readControlState(),
                    rows,
                    applyProbes(copy, probes));
        } finally {
            DurableFiles.deleteRecursively(temporaryDirectory);
        }
    }

    private static List<String> applyProbes(Path storeDirectory, List<EncodedTransaction> probes) throws IOException {
        List<String> outcomes = new ArrayList<>();
        try (LogReplay replay = new LogReplay(storeDirectory, Long.MAX_VALUE, _ -> {})) {
            String tokenHash =
                    replay.getControl().credentials().values().iterator().next().tokenHash();
            Outcome newOutcome = new Outcome(Outcome.Kind.APPLIED, replay.getVersion() + 1);
            for (EncodedTransaction probe : probes) {
                var batch = new AnnotatedBatch(new LogEntry.Transactions(tokenHash, List.of(probe)), List.of(probe));
                Outcome outcome = Outcome.decodeAll(replay.applyEntry(replay.getLastIndex() + 1, batch.encode()))
                        .getFirst();
                outcomes.add(probe.id().toUtf8() + ": " + (outcome.equals(newOutcome) ? "applied now" : outcome));
            }
        }
        return outcomes;
    }
}
