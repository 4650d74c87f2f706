package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.consensus.setup.ReplicatedLogs;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.store.bulk.BulkImport;
import com.finchpost.store.bulk.ImportProgress;
import com.finchpost.store.bulk.ImportResult;
import com.finchpost.store.bulk.InputRules;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code genesis.json}: the initial state apart from the records. It lets an operator create the keys
 * on one machine and import on another.
 *
 * @param expectedRecordCount null in a file of release 0.4.0
 */
public record Genesis(
        int format,
        ControlState control,
        @Nullable Long expectedRecordCount,
        @Nullable Integer bucketBits,
        int shardCount) {
    static final int FORMAT = 1;

    /** 60M records in 2^20 buckets. */
    private static final double RECORDS_PER_BUCKET = 57;

    /** An edit invalidates the cached answers of its bucket, so even a small network gets many buckets. */
    private static final int MIN_BUCKET_BITS = 10;

    public Genesis {
        ConfigFormat.checkFormat(format, FORMAT);
    }

    /**
     * Imports {@code records} on the node that has {@code genesis.json}, and removes that file so that the network
     * cannot be founded twice. Invalid input changes nothing.
     */
    public static ImportResult importOnNode(
            OriginConfig config, InputStream records, InputRules rules, Consumer<ImportProgress> progressListener)
            throws IOException {
        NodeFiles files = config.getFiles();
        checkArgument(
                Files.exists(files.getGenesisFile()),
                "%s does not exist: only the first origin node imports, and only once",
                files.getGenesisFile());
        checkArgument(
                !Files.exists(files.getStoreDirectory()),
                "%s already exists; if an import was interrupted, delete %s",
                files.getStoreDirectory(),
                files.getDataDirectory());
        ImportResult result = JsonFiles.readFile(files.getGenesisFile(), Genesis.class)
                .buildStore(files, records, rules, progressListener);
        ReplicatedLogs.format(config.toLogConfig());
        DurableFiles.deleteRecursively(files.getGenesisFile());
        return result;
    }

    /** The number of buckets is fixed for the life of the network, and suits up to about ten times the expected size. */
    int chooseBucketBits(long importedCount) {
        if (bucketBits != null) {
            return bucketBits;
        }
        long recordCount = Math.max(
                importedCount, requireNonNullElse(expectedRecordCount, NetworkSpec.DEFAULT_EXPECTED_RECORD_COUNT));
        return Math.clamp(
                Math.round(Math.log(recordCount / RECORDS_PER_BUCKET) / Math.log(2)),
                MIN_BUCKET_BITS,
                Limits.MAX_BUCKET_BITS);
    }

    /** The result depends only on this value and the records: no clock is read. */
    ImportResult buildStore(
            NodeFiles files, InputStream records, InputRules rules, Consumer<ImportProgress> progressListener)
            throws IOException {
        DurableFiles.createDirectories(files.getDataDirectory());
        ImportResult result = new BulkImport(rules)
                .createStore(records, files.getStoreDirectory(), this::chooseBucketBits, progressListener);
        try (StateStore store =
                StateStore.adoptImport(files.getStoreDirectory(), new TreeLayout(result.bucketBits(), shardCount))) {
            store.writeInitialState(control, 0, 0);
        }
        return result;
    }
}
