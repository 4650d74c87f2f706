package com.finchpost.origin.state;

import com.finchpost.origin.control.ControlState;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import java.util.List;

/**
 * A signed version. Its root has not been released yet.
 *
 * @param deltas each shard's encoded {@code ShardDelta}
 */
public record SealedVersion(
        VersionManifest manifest,
        SignedRoot root,
        VersionSummary summary,
        List<Bytes> deltas,
        ControlState control,
        OnlineSigner signer) {}
