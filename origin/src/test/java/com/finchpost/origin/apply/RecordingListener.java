package com.finchpost.origin.apply;

import com.finchpost.origin.state.SealedVersion;
import com.finchpost.store.StoreSnapshot;
import java.util.List;

/** Collects the versions that a state machine seals. */
public record RecordingListener(List<SealedVersion> versions) implements OriginStateMachine.Listener {
    @Override
    public void handleSeal(SealedVersion version, StoreSnapshot snapshot) {
        versions.add(version);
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
