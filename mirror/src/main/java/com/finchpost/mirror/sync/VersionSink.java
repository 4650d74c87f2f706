package com.finchpost.mirror.sync;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Receives verified versions. One thread calls the first two methods; the others are thread-safe and do not block. */
public interface VersionSink {
    /** Moves to a version that need not follow the current one. After a failure, it is called with a newer version. */
    void resynchronize(VersionManifest manifest) throws IOException, InterruptedException;

    /** Applies the next version. {@code mutations} may lack late shard deltas, and include those of earlier versions. */
    void applyVersion(VersionManifest manifest, VersionSummary summary, List<Mutation> mutations)
            throws VerificationException;

    /** Verifies {@code root}, and serves its version once that is applied. */
    void activateRoot(SignedRoot root) throws VerificationException;

    /** Returns the served root, which a client may have supplied. */
    @Nullable
    SignedRoot getActiveRoot();

    Set<Integer> getOwnedShards();

    /** Names the shards whose deltas are overdue but still expected, so that repair does not fetch the same records. */
    void setLateShards(Set<Integer> shards);
}
