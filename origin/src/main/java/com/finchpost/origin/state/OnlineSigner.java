package com.finchpost.origin.state;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.OnlineKeySource;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.trust.TrustPolicy;
import java.util.List;

/** The online key of one key epoch. */
public record OnlineSigner(String networkId, long keyEpoch, SigningKey key) {
    public static OnlineSigner of(ControlState control, OnlineKeySource keySource) {
        KeyEpoch epoch = control.keyEpochs().getLast();
        TrustPolicy policy = epoch.decodeTrustRoot().policy();
        return new OnlineSigner(policy.networkId(), policy.keyEpoch(), keySource.getOnlineKey(epoch));
    }

    public TimeProof signTime(long timestampMillis, Hash batchRoot) {
        return new TimeProof(SignedTime.sign(networkId, keyEpoch, timestampMillis, batchRoot, key), List.of());
    }
}
