package com.finchpost.benchmark.restore;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.finchpost.benchmark.store.ImportBenchmark;
import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogPosition;
import com.finchpost.files.DurableFiles;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.data.DatasetWriter;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.ArchiveWriter;
import com.finchpost.origin.archive.Base;
import com.finchpost.origin.archive.LogBatch;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.log.AnnotatedBatch;
import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.origin.setup.LogReplay;
import com.finchpost.origin.setup.NetworkCreator;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.origin.setup.NetworkRestorer;
import com.finchpost.origin.setup.RestoreOptions;
import com.finchpost.origin.setup.RestorePlan;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.LoopbackPorts;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;

/**
 * Times a restore from a generated archive: a base of {@code dataset}, and {@code versionCount} seconds of its edit stream
 * as guarded transactions. No mirror is asked.
 *
 * @param directory keeps the archive, which a later run reuses
 */
public record RestoreBenchmark(Dataset dataset, int versionCount, Path directory) {
    private static final int ENTRIES_PER_VERSION = 30;
    private static final int EDITS_PER_ENTRY = 10;

    /** {@code finishSeconds} is the time after the last entry, in which the store is synced and the network written. */
    public record Result(
            long recordCount,
            long editCount,
            double baseSeconds,
            double replaySeconds,
            double finishSeconds,
            double totalSeconds,
            double editsPerSecond) {}

    public Result run() throws IOException, InterruptedException {
        NetworkSpec spec = createSpec();
        NetworkFiles network = new NetworkFiles(directory.resolve("network"));
        Path archiveDirectory = directory.resolve("archive");
        Path keyFile = network.getOfflineDirectory().resolve(ArchiveKey.FILE_NAME);
        if (!Files.exists(keyFile)) {
            createArchive(spec, network, archiveDirectory).writeFile(keyFile);
        }
        List<SigningKey> offlineKeys =
                List.of(KeyFiles.readKey(network.getOfflineKeyFile(1)), KeyFiles.readKey(network.getOfflineKeyFile(2)));
        Path restoredDirectory = directory.resolve("restored");
        AtomicLong firstEntryNanos = new AtomicLong();
        AtomicLong lastEntryNanos = new AtomicLong();
        long startNanos = System.nanoTime();
        ArchiveReader archive = ArchiveReader.open(archiveDirectory, ArchiveKey.readFile(keyFile));
        RestorePlan plan = new NetworkRestorer(
                        new RestoreOptions(null, archive, spec, List.of(), true, null, null, null, false, null),
                        current -> NextEpoch.generate(current, offlineKeys, false))
                .restoreNetwork(restoredDirectory, _ -> true, (_, _) -> {
                    lastEntryNanos.set(System.nanoTime());
                    firstEntryNanos.compareAndSet(0, lastEntryNanos.get());
                });
        long endNanos = System.nanoTime();
        DurableFiles.deleteRecursively(restoredDirectory);
        checkState(plan.version() == versionCount, "restored version %s, expected %s", plan.version(), versionCount);
        long editCount = (long) versionCount * ENTRIES_PER_VERSION * EDITS_PER_ENTRY;
        double replaySeconds = (lastEntryNanos.get() - firstEntryNanos.get()) / 1e9;
        return new Result(
                dataset.recordCount(),
                editCount,
                (firstEntryNanos.get() - startNanos) / 1e9,
                replaySeconds,
                (endNanos - lastEntryNanos.get()) / 1e9,
                (endNanos - startNanos) / 1e9,
                editCount / replaySeconds);
    }

    private ArchiveKey createArchive(NetworkSpec spec, NetworkFiles network, Path archiveDirectory) throws IOException {
        try (InputStream records = DatasetWriter.openStream(dataset)) {
            NetworkCreator.createNetwork(spec, network.directory(), records, _ -> {});
        }
        Path storeDirectory =
                network.getNodeFiles(spec.origins().getFirst().id()).getStoreDirectory();
        StateHead head;
        try (StateStore store = StateStore.open(storeDirectory)) {
            head = store.readHead();
        }
        ArchiveKey key = ArchiveKey.generate();
        try (ArchiveWriter writer = ArchiveWriter.open(archiveDirectory, key)) {
            writer.startTimeline(UUID.randomUUID(), head.position().index() + 1);
            writer.addBase(writer.listTimelines().getLast(), storeDirectory, head, new Base.Cutoff(0, 0));
            appendVersions(writer, storeDirectory, head);
        }
        DurableFiles.deleteRecursively(storeDirectory);
        return key;
    }

    /** Applies the entries too, because each seal has the manifest hash of the previous version. */
    private void appendVersions(ArchiveWriter writer, Path storeDirectory, StateHead head) throws IOException {
        AtomicReference<Hash> manifestHash = new AtomicReference<>(head.manifestHash());
        long startMillis = System.currentTimeMillis() - versionCount * 1000L;
        try (LogReplay replay = new LogReplay(
                storeDirectory,
                Long.MAX_VALUE,
                version -> manifestHash.set(version.manifest().computeHash()))) {
            String tokenHash = List.copyOf(replay.getControl().credentials().values())
                    .getFirst()
                    .tokenHash();
            for (long version = 0; version < versionCount; version++) {
                List<byte[]> contents = new ArrayList<>(
                        LongStream.range(version * ENTRIES_PER_VERSION, (version + 1) * ENTRIES_PER_VERSION)
                                .parallel()
                                .mapToObj(entryIndex -> encodeEdits(tokenHash, entryIndex * EDITS_PER_ENTRY))
                                .toList());
                contents.add(
                        new LogEntry.Seal(startMillis + version * 1000, version, requireNonNull(manifestHash.get()))
                                .encode());
                List<CommittedEntry> entries = new ArrayList<>();
                for (byte[] content : contents) {
                    replay.applyEntry(replay.getLastIndex() + 1, content);
                    entries.add(new CommittedEntry(new LogPosition(1, replay.getLastIndex()), content));
                }
                writer.appendBatch(new LogBatch(writer.listTimelines().getLast().lastEntryDigest(), entries));
            }
        }
    }

    private byte[] encodeEdits(String tokenHash, long firstEditIndex) {
        List<EncodedTransaction> transactions = LongStream.range(firstEditIndex, firstEditIndex + EDITS_PER_ENTRY)
                .mapToObj(editIndex -> {
                    Transaction transaction = Transaction.of(dataset.getEdit(editIndex));
                    return EncodedTransaction.of("edit-" + editIndex, transaction)
                            .withAnnotation(Annotation.of(transaction).withGuards(Set.of(Guard.TAKEDOWNS)));
                })
                .toList();
        return new AnnotatedBatch(new LogEntry.Transactions(tokenHash, transactions), transactions).encode();
    }

    private NetworkSpec createSpec() {
        int port = LoopbackPorts.findFreePort();
        NodeSpec node = new NodeSpec(
                "origin",
                "europe",
                "http://127.0.0.1:" + port,
                ServerConfig.ofLoopback(port),
                "127.0.0.1:" + LoopbackPorts.findFreePort(),
                null,
                directory.resolve("run").toString());
        return new NetworkSpec(
                NetworkSpec.FORMAT,
                "restore.example",
                List.of(node),
                null,
                null,
                null,
                ImportBenchmark.selectBucketBits(dataset.recordCount()),
                null,
                null,
                null,
                null,
                true,
                null,
                null);
    }
}
