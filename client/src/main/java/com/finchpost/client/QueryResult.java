package com.finchpost.client;

import com.finchpost.client.time.TimeSource;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.version.SignedRoot;
import java.util.List;

/** An accepted answer: one result per range of the query, all at the version of {@code root}. */
public record QueryResult(
        SignedRoot root, List<RangeResult> results, NodeAddress servedBy, TimeSource timeSource, Bytes encodedAnswer) {}
