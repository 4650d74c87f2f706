package com.finchpost.origin.state;

import com.finchpost.origin.control.ControlState;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import java.util.List;

/** A signed version. Its root has not been released yet. */
public record SealedVersion(
        VersionManifest manifest,
        SignedRoot root,
        VersionSummary summary,
        List<EncodedDelta> deltas,
        ControlState control,
        OnlineSigner signer) {}
