package com.finchpost.origin.integrity;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.store.MerkleStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Replaces the store in {@code directory}. It is deleted only once its successor is durably beside it. */
public record StoreReplacement(Path directory) {
    /** Refuses a store that a rename cannot replace, because it is a symbolic link or on its own file system. */
    public void checkReplaceable() throws IOException {
        Path parent = requireNonNull(directory.toAbsolutePath().getParent());
        checkArgument(
                !Files.exists(directory, NOFOLLOW_LINKS)
                        || (!Files.isSymbolicLink(directory)
                                && Files.getAttribute(directory, "unix:dev")
                                        .equals(Files.getAttribute(parent, "unix:dev"))),
                "%s is a symbolic link or a mount point, which a checkpoint cannot replace; link or mount %s instead",
                directory,
                parent);
    }

    /** From here on, {@link #completeReplacement} installs {@code checkpointDirectory}, also after a crash. */
    public void beginReplacement(Path checkpointDirectory) throws IOException {
        DurableFiles.renamePath(checkpointDirectory, getSuccessorDirectory());
    }

    /** Does nothing unless a replacement has begun. The store must be closed. */
    public void completeReplacement() throws IOException {
        if (Files.exists(getSuccessorDirectory())) {
            MerkleStore.destroy(directory);
            DurableFiles.renamePath(getSuccessorDirectory(), directory);
        }
    }

    private Path getSuccessorDirectory() {
        return directory.resolveSibling(directory.getFileName() + ".next");
    }
}
