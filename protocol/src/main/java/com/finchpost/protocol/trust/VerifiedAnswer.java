package com.finchpost.protocol.trust;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.version.SignedRoot;
import java.util.List;

/** An authentic, complete answer with one result per range. It may be used once {@link AcceptanceRules} accepts its root. */
public record VerifiedAnswer(SignedRoot root, List<RangeResult> results, Bytes encoded) {}
