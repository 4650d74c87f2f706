package com.finchpost.origin.state;

import com.finchpost.origin.control.ControlState;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import java.util.Optional;

/** The last version that a store has sealed. Its root is stored with it, so that a restarted node need not sign it again. */
public record StoredVersion(SignedRoot root, ControlState control) {
    private static final Bytes ROOT_KEY = Bytes.ofUtf8("signed-root");

    /** Returns empty after an import or a restore, and if release 0.1.0, which stores no root, sealed the last version. */
    public static Optional<StoredVersion> read(StoreSnapshot snapshot) throws VerificationException {
        Bytes encoded = snapshot.getMetadata(ROOT_KEY);
        return Optional.ofNullable(encoded == null ? null : SignedRoot.decode(encoded.array()))
                .filter(root -> root.getVersion() == StateHead.read(snapshot).version())
                .map(root -> new StoredVersion(root, ControlTables.readState(snapshot)));
    }

    static void writeRoot(WriteTransaction transaction, SignedRoot root) {
        transaction.putMetadata(ROOT_KEY, root.getEncoded());
    }
}
