package com.finchpost.client;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.SearchTask;
import com.finchpost.client.state.TrustStore;
import com.finchpost.client.time.TimeSynchronizer;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.VerifiedAnswer;
import java.io.IOException;
import java.time.Duration;

/** The one path from a query to an accepted answer, for lookups and directory reads alike. */
public record QueryTask(NodeFetcher fetcher, TimeSynchronizer time, TrustStore trust, TreeId tree, Query query)
        implements SearchTask<VerifiedAnswer> {
    @Override
    public VerifiedAnswer fetchResponse(NodeAddress node, Duration timeout)
            throws AttemptException, InterruptedException {
        time.shareConnection(node);
        return fetcher.fetchAnswer(node, tree, query, timeout);
    }

    @Override
    public boolean acceptResponse(NodeAddress node, VerifiedAnswer answer)
            throws AttemptException, IOException, InterruptedException {
        try {
            trust.acceptAnswer(answer, time.awaitClock(node, answer.root()));
            return true;
        } catch (VerificationException e) {
            // Both checks passed in fetchResponse, so a concurrent lookup has overtaken this one.
            if (e.getReason() == RejectionReason.ROLLBACK || e.getReason() == RejectionReason.OLD_EPOCH) {
                return false;
            }
            throw AttemptException.ofRejection(e);
        }
    }
}
