package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustRoot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The two ways to authorise a new key epoch: with offline keys at hand, or with a trust root signed elsewhere. */
final class NextEpochOptions {
    @Option(
            names = "--offline-key",
            paramLabel = "FILE",
            description = "An offline key; repeat it up to the threshold. A new online key is generated.")
    private List<Path> offlineKeyFiles = new ArrayList<>();

    @Option(
            names = "--recovery",
            description = "With --offline-key: the current key is stolen, so void the versions that it forged.")
    private boolean recovery;

    @Option(
            names = "--trust-root",
            paramLabel = "FILE",
            description = "Instead of --offline-key: the result of 'keys propose' and 'keys sign'.")
    private @Nullable Path trustRootFile;

    @Option(
            names = "--online-key",
            paramLabel = "FILE",
            description = "With --trust-root: the private key that it names.")
    private @Nullable Path onlineKeyFile;

    /** Returns the directories of the offline keys. */
    List<Path> listKeyDirectories() {
        return offlineKeyFiles.stream()
                .map(file -> file.resolveSibling(".").normalize())
                .distinct()
                .toList();
    }

    /** Reads the files, and returns the function from the current trust root to the next epoch. */
    Function<TrustRoot, NextEpoch> loadFactory() throws IOException {
        if (trustRootFile != null && onlineKeyFile != null && offlineKeyFiles.isEmpty() && !recovery) {
            NextEpoch next = new NextEpoch(KeyFiles.readTrustRoot(trustRootFile), KeyFiles.readKey(onlineKeyFile));
            return _ -> next;
        }
        checkArgument(
                trustRootFile == null && onlineKeyFile == null && !offlineKeyFiles.isEmpty(),
                "give either --offline-key (optionally with --recovery), or --trust-root and --online-key."
                        + " For a recovery with --trust-root, omit --recovery, and create that file with 'keys propose --recovery'");
        List<SigningKey> offlineKeys = new ArrayList<>();
        for (Path file : offlineKeyFiles) {
            offlineKeys.add(KeyFiles.readKey(file));
        }
        return current -> NextEpoch.generate(current, offlineKeys, recovery);
    }
}
