package com.finchpost.mirror.sync;

import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.mirror.storage.SavedVersions;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Receives verified versions. One thread calls the first five methods; the others are thread-safe and do not block. */
public interface VersionSink {
    /** Moves to a version that need not follow the current one. After a failure, it is called with a newer version. */
    void resynchronize(VersionManifest manifest) throws IOException, InterruptedException;

    /** Like {@link #resynchronize}, for the {@code header} of a verified root whose manifest no node offers. */
    void resynchronizeToHeader(VersionHeader header) throws IOException, InterruptedException;

    /** Applies the next version. {@code deltas} may lack late ones, and include those of earlier versions. */
    void applyVersion(VersionManifest manifest, byte[] encodedSummary, DeltaBatch deltas) throws VerificationException;

    /** Stores deltas that arrived after their version was applied. */
    void applyLateDeltas(DeltaBatch deltas);

    /** Returns whether the mirror owns every shard and its store equals the recent {@code version}. */
    boolean holdsCompleteVersion(long version);

    /** Verifies {@code root}, and serves its version once that is applied. */
    void activateRoot(SignedRoot root) throws VerificationException;

    /** Compares an unverified root that is not new with the one known for its version. */
    void checkForFork(SignedRoot root) throws VerificationException;

    /** Checks that the verified manifest {@code next} continues {@code previous}. */
    void checkForFork(VersionManifest previous, VersionManifest next);

    /** Returns the served root, which a client may have supplied. */
    @Nullable
    SignedRoot getActiveRoot();

    /** Returns what the mirror had before its start, if that is known. */
    @Nullable
    SavedVersions getSavedVersions();

    Set<Integer> getOwnedShards();
}
