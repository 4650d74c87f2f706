package com.finchpost.origin.state;

import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.store.StoreSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the versions that a state machine seals. */
public record RecordingListener(List<SealedVersion> versions) implements OriginStateMachine.Listener {
    @Override
    public void handleSeal(SealedVersion version, @Nullable StoreSnapshot snapshot) {
        versions.add(version);
        if (snapshot != null) {
            handleCommit(version.root(), version.signer(), snapshot);
        }
    }

    @Override
    public void handleCommit(SignedRoot root, OnlineSigner signer, StoreSnapshot snapshot) {
        snapshot.close();
    }

    @Override
    public byte[] handlePeerRequest(byte[] request) {
        throw new AssertionError("unexpected peer request");
    }

    @Override
    public void handleFatalError(Throwable cause) {
        throw new AssertionError(cause);
    }
}
