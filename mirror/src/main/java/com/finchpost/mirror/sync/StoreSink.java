package com.finchpost.mirror.sync;

import com.finchpost.mirror.peer.DirectoryTracker;
import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.mirror.storage.MirrorStore;
import com.finchpost.mirror.storage.SavedVersions;
import com.finchpost.mirror.storage.ShardOwnership;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes verified versions to the store and the replica, and their directory to the peer table and shard ownership. */
public final class StoreSink implements VersionSink {
    private final Replica replica;
    private final MirrorStore store;
    private final DirectoryTracker directory;
    private final ShardOwnership ownership;

    public StoreSink(Replica replica, MirrorStore store, DirectoryTracker directory, ShardOwnership ownership) {
        this.replica = replica;
        this.store = store;
        this.directory = directory;
        this.ownership = ownership;
    }

    @Override
    public void resynchronize(VersionManifest manifest) throws IOException, InterruptedException {
        directory.replaceDirectory(store.resynchronize(manifest.header()));
        finishVersion(manifest);
    }

    @Override
    public void resynchronizeToHeader(VersionHeader header) throws IOException, InterruptedException {
        directory.replaceDirectory(store.resynchronize(header));
        DirectoryEntry ownEntry = directory.getPeerTable().getOwnEntry();
        if (ownEntry != null) {
            ownership.updateShards(ownEntry.shardCount(), ownEntry);
        }
    }

    @Override
    public void applyVersion(VersionManifest manifest, byte[] encodedSummary, DeltaBatch deltas)
            throws VerificationException {
        directory.applyMutations(store.applyVersion(manifest.header(), encodedSummary, deltas));
        finishVersion(manifest);
    }

    @Override
    public void applyLateDeltas(DeltaBatch deltas) {
        store.applyLateDeltas(deltas);
    }

    @Override
    public boolean holdsCompleteVersion(long version) {
        PublishedVersion published = replica.findVersion(version);
        return published != null && store.holdsCompleteTree(published.header().dataRoot());
    }

    @Override
    public void activateRoot(SignedRoot root) throws VerificationException {
        replica.activate(root);
    }

    @Override
    public void checkForFork(SignedRoot root) throws VerificationException {
        replica.checkForFork(root);
    }

    @Override
    public void checkForFork(VersionManifest previous, VersionManifest next) {
        replica.getForkDetector().checkSuccessor(previous, next);
    }

    @Override
    public @Nullable SignedRoot getActiveRoot() {
        return replica.getActiveRoot();
    }

    @Override
    public @Nullable SavedVersions getSavedVersions() {
        return store.getSavedVersions();
    }

    @Override
    public Set<Integer> getOwnedShards() {
        return ownership.getOwnedShards();
    }

    /** Answers {@code GET /v1/manifest}, from which a restored origin learns of versions whose roots were never released. */
    public Response serveManifest(Request request) {
        long maxVersion = request.getLongParameter("max_version", Long.MAX_VALUE);
        if (replica.getNewestManifest() == null) {
            throw new HttpException(503, "the mirror has no version yet");
        }
        VersionManifest manifest = replica.findManifest(maxVersion);
        if (manifest == null) {
            throw new HttpException(404, "the mirror retains no manifest up to max_version " + maxVersion);
        }
        return Response.ofText(200, manifest.getEncoded().toUtf8());
    }

    private void finishVersion(VersionManifest manifest) {
        replica.offerManifest(manifest);
        DirectoryEntry ownEntry = directory.getPeerTable().getOwnEntry();
        ownership.updateShards(manifest.shardDeltas().size(), ownEntry);
    }
}
