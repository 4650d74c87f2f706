package com.finchpost.origin.setup;

import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.integrity.StoreVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/** Rehearses a restore on a temporary copy of a backup. It signs nothing and only reads from the network. */
public final class BackupVerifier implements AutoCloseable {
    /** Running mirrors keep a version for about 30 s. Each attempt keeps the progress of the one before. */
    private static final int MAX_ROLL_FORWARD_ATTEMPTS = 20;

    private final WorkingCopy copy;

    /** Copies {@code backupDirectory} into a new directory under {@code workDirectory}. */
    public BackupVerifier(Path backupDirectory, Path workDirectory) throws IOException {
        copy = WorkingCopy.copyBackup(backupDirectory, workDirectory);
    }

    /** Reads and hashes everything, and compares it with the signed root. Reports the completed and total buckets. */
    public StoreVerifier.Contents verifyContents(BiConsumer<Integer, Integer> progressListener) throws IOException {
        return copy.verifyContents(progressListener);
    }

    /** Repairs the copy up to the mirrors' newest version, as a restore would, and returns that version. */
    public long rollForward(NetworkSpec spec, List<String> extraMirrorUrls) throws IOException, InterruptedException {
        copy.checkNetwork(spec);
        try (RestoreSources sources = new RestoreSources(spec, extraMirrorUrls)) {
            sources.addListedNodes(copy.getStore());
            for (int attemptCount = 1; ; attemptCount++) {
                long targetVersion = sources.fetchOffers().getNewestVersion();
                try {
                    copy.rollForward(sources, null);
                    return copy.getVersion();
                } catch (IOException e) {
                    if (attemptCount == MAX_ROLL_FORWARD_ATTEMPTS
                            || sources.fetchOffers().getNewestVersion() <= targetVersion) {
                        throw e;
                    }
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        copy.close();
    }
}
