package com.finchpost.origin.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.consensus.LogPosition;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.index.IndexBackfill;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.outcome.OutcomeTable;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.PurgeRequest;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/** A store directory that also records its layout before any split. A checkpoint and a backup have the same form. Thread-safe. */
public record StateStore(MerkleStore records, TreeLayout initialLayout, ShardSizes shardSizes)
        implements AutoCloseable {
    /** Written last, so a directory that has it is complete. */
    public static final String LAYOUT_FILE = "layout.json";

    private record LayoutFile(int format, TreeLayout layout) {
        static final int FORMAT = 1;

        LayoutFile {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    public static void checkComplete(Path directory) {
        checkArgument(
                Files.exists(directory.resolve(LAYOUT_FILE)),
                "%s is not a complete origin store or backup: %s is missing",
                directory,
                LAYOUT_FILE);
    }

    public static StateStore open(Path directory) throws IOException {
        checkComplete(directory);
        TreeLayout layout = JsonFiles.readFile(directory.resolve(LAYOUT_FILE), LayoutFile.class)
                .layout();
        try {
            MerkleStore records = MerkleStore.open(directory, StoreOptions.forOrigin(layout.bucketBits()));
            return new StateStore(records, layout, new ShardSizes(records, layout));
        } catch (StoreException e) {
            throw new IOException("the store is damaged or in use by another process: " + e.getMessage(), e);
        }
    }

    /** Opens the result of a bulk import. {@link #writeInitialState} must follow. */
    public static StateStore adoptImport(Path directory, TreeLayout layout) throws IOException {
        writeLayout(directory, layout);
        return open(directory);
    }

    public StateHead readHead() {
        try (StoreSnapshot snapshot = records.openSnapshot()) {
            return StateHead.read(snapshot);
        }
    }

    /** Makes the latest completed commit survive power loss, and returns its log position. */
    public LogPosition syncHead() {
        LogPosition position = readHead().position();
        records.sync();
        return position;
    }

    public ControlState readControlState() {
        try (StoreSnapshot snapshot = records.openSnapshot()) {
            return ControlTables.readState(snapshot);
        }
    }

    /** Makes the records and {@code control} the start of a new log, whose first seal is {@code version + 1}. */
    public void writeInitialState(ControlState control, long version, long timestampMillis) {
        try (WriteTransaction transaction = records.beginTransaction()) {
            ControlTables.writeChanges(transaction, readControlState(), control);
            long purgeVersion = PurgeRequest.readVersion(transaction);
            List<Range<Long>> lostVersions = LostVersions.readRanges(transaction);
            transaction.clearBuckets(TreeId.DIRECTORY, 0, 1);
            lostVersions.forEach(range -> LostVersions.writeRange(transaction, range));
            if (purgeVersion > 0) {
                transaction.apply(TreeId.DIRECTORY, PurgeRequest.createMutation(purgeVersion));
            }
            control.diffDirectory(ControlState.EMPTY)
                    .forEach(mutation -> transaction.apply(TreeId.DIRECTORY, mutation));
            OutcomeTable outcomes = version == 0
                    ? new OutcomeTable(0, timestampMillis)
                    : StateHead.read(transaction).outcomes();
            new StateHead(
                            StateHead.FORMAT,
                            LogPosition.INITIAL,
                            version,
                            timestampMillis,
                            VersionManifest.NO_PREVIOUS,
                            outcomes)
                    .write(transaction);
            LogIndexTable.clear(transaction, version);
            LogFormat.write(transaction, LogFormat.LATEST);
            // An import indexes every company. A restore can have records from after the stored cursor's version.
            IndexBackfill.resetCursor(transaction, /* isComplete= */ version == 0);
            transaction.commit(Durability.SYNC);
        }
    }

    /** Creates {@code directory} with hard links to the state at the latest commit. */
    public void createCheckpoint(Path directory) throws IOException {
        records.createCheckpoint(directory);
        writeLayout(directory, initialLayout);
    }

    public long estimateLargestShardBytes(TreeLayout layout) {
        return Collections.max(shardSizes.estimateShardBytes(layout));
    }

    @Override
    public void close() {
        records.close();
    }

    private static void writeLayout(Path directory, TreeLayout layout) throws IOException {
        JsonFiles.writeFile(directory.resolve(LAYOUT_FILE), new LayoutFile(LayoutFile.FORMAT, layout));
    }
}
