package com.finchpost.client.state;

import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.VerifiedAnswer;
import java.time.InstantSource;

/**
 * An authentic answer, with what its acceptance needs.
 *
 * @param chain the trust roots that lead to its key epoch
 * @param clock an upper bound on the present
 */
public record CandidateAnswer(VerifiedAnswer answer, TrustChain chain, InstantSource clock) {}
