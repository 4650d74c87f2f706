package com.finchpost.origin.state;

import com.finchpost.origin.control.ControlState;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.feed.Payload;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The last version that a store has sealed. Its root, manifest and summary are stored with it, so that a restarted node
 * can serve it to clients and mirrors without signing it again.
 *
 * @param checkpoint the global payload, or null if release 0.2.0, which stores none, sealed the version
 */
public record StoredVersion(
        SignedRoot root, ControlState control, @Nullable Payload checkpoint) {
    private static final Bytes MANIFEST_KEY = Bytes.ofUtf8("manifest");
    private static final Bytes SUMMARY_KEY = Bytes.ofUtf8("summary");
    private static final Bytes ROOT_KEY = Bytes.ofUtf8("signed-root");

    /** Returns empty after an import or a restore, and if release 0.1.0, which stores no root, sealed the last version. */
    public static Optional<StoredVersion> read(StoreSnapshot snapshot) throws VerificationException {
        Bytes encoded = snapshot.getMetadata(ROOT_KEY);
        SignedRoot root = encoded == null ? null : SignedRoot.decode(encoded.array());
        if (root == null || root.getVersion() != StateHead.read(snapshot).version()) {
            return Optional.empty();
        }
        return Optional.of(new StoredVersion(root, ControlTables.readState(snapshot), readCheckpoint(snapshot, root)));
    }

    public static void write(
            WriteTransaction transaction, SignedRoot root, VersionManifest manifest, byte[] encodedSummary) {
        transaction.putMetadata(ROOT_KEY, root.getEncoded());
        transaction.putMetadata(MANIFEST_KEY, manifest.getEncoded());
        transaction.putMetadata(SUMMARY_KEY, Bytes.wrap(encodedSummary));
    }

    private static @Nullable Payload readCheckpoint(StoreSnapshot snapshot, SignedRoot root)
            throws VerificationException {
        Bytes encodedManifest = snapshot.getMetadata(MANIFEST_KEY);
        Bytes encodedSummary = snapshot.getMetadata(SUMMARY_KEY);
        if (encodedManifest == null || encodedSummary == null) {
            return null;
        }
        VersionManifest manifest = VersionManifest.decode(encodedManifest.array());
        return manifest.header().equals(root.header())
                ? Payload.ofSummary(manifest, VersionSummary.decode(encodedSummary.array()))
                : null;
    }
}
