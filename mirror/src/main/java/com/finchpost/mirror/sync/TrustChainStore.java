package com.finchpost.mirror.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The trust roots that a mirror has adopted. They are saved, so that a restart does not trust a revoked key again. */
public final class TrustChainStore {
    private static final Logger LOG = LoggerFactory.getLogger(TrustChainStore.class);

    /** Receives each adopted successor of the configured trust root, in order. */
    @FunctionalInterface
    public interface Listener {
        void addTrustRoot(TrustRoot root) throws VerificationException;
    }

    record TrustFile(int format, List<String> trustRoots) {
        static final int FORMAT = 1;

        TrustFile {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    private final Path file;
    private final Listener listener;
    private final List<TrustRoot> roots = new ArrayList<>();
    private boolean hasUnsavedRoots;
    private volatile long savedKeyEpoch;

    /** Loads the successors of {@code configuredRoot} from {@code file}, if it exists. */
    public TrustChainStore(Path file, TrustRoot configuredRoot, Listener listener) throws IOException {
        this.file = file;
        this.listener = listener;
        roots.add(configuredRoot);
        if (Files.exists(file)) {
            try {
                List<TrustRoot> saved = new ArrayList<>();
                for (String text : JsonFiles.readFile(file, TrustFile.class).trustRoots()) {
                    saved.add(TrustRoot.decode(text.getBytes(UTF_8)));
                }
                TrustChain successors = new TrustChain(saved).skipThrough(getKeyEpoch());
                successors.verifyFrom(configuredRoot);
                addSuccessors(successors);
            } catch (VerificationException | IllegalArgumentException e) {
                LOG.warn("Ignoring {}; the trust chain will be downloaded again: {}", file, e.getMessage());
            }
        }
        savedKeyEpoch = getKeyEpoch();
    }

    /** Returns the newest key epoch that a restart would load. Thread-safe. */
    public long getSavedKeyEpoch() {
        return savedKeyEpoch;
    }

    long getKeyEpoch() {
        return roots.getLast().getKeyEpoch();
    }

    TrustRoot getNewestRoot() {
        return roots.getLast();
    }

    /**
     * Verifies a manifest of the newest adopted epoch or of one in {@code candidates}, and returns the roots to adopt
     * with it. An epoch needs a manifest, so that a peer cannot move the mirror to one that signs nothing yet.
     */
    TrustChain verifyManifest(VersionManifest manifest, List<TrustRoot> candidates) throws VerificationException {
        TrustChain successors = selectSuccessors(candidates, manifest.header().keyEpoch());
        successors.verifyFrom(roots.getLast()).verifyManifest(manifest);
        return successors;
    }

    /** Like {@link #verifyManifest}, for a root whose manifest no peer offers. It too proves that its epoch is in use. */
    TrustChain verifyRoot(SignedRoot root, List<TrustRoot> candidates) throws VerificationException {
        TrustChain successors = selectSuccessors(candidates, root.header().keyEpoch());
        successors.verifyFrom(roots.getLast()).verifyRoot(root);
        return successors;
    }

    private TrustChain selectSuccessors(List<TrustRoot> candidates, long maxKeyEpoch) {
        return new TrustChain(candidates.stream()
                        .takeWhile(root -> root.getKeyEpoch() <= maxKeyEpoch)
                        .toList())
                .skipThrough(getKeyEpoch());
    }

    void adoptSuccessors(TrustChain successors) throws VerificationException {
        if (!successors.roots().isEmpty()) {
            addSuccessors(successors);
            saveRoots();
        }
    }

    /** Writes the file again if the last write failed. Without it, a restart cannot verify the saved version. */
    void retryFailedSave() {
        if (hasUnsavedRoots) {
            saveRoots();
        }
    }

    private void addSuccessors(TrustChain successors) throws VerificationException {
        for (TrustRoot root : successors.roots()) {
            listener.addTrustRoot(root);
            roots.add(root);
        }
    }

    private void saveRoots() {
        try {
            List<String> texts =
                    roots.stream().map(root -> root.getEncoded().toUtf8()).toList();
            JsonFiles.writeFile(file, new TrustFile(TrustFile.FORMAT, texts));
            hasUnsavedRoots = false;
            savedKeyEpoch = getKeyEpoch();
        } catch (IOException e) {
            if (!hasUnsavedRoots) {
                LOG.warn("Cannot write {}; the write will be retried: {}", file, e.toString());
            }
            hasUnsavedRoots = true;
        }
    }
}
