package com.finchpost.harness.load;

import com.finchpost.client.FinchpostClient;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.transport.ChannelCustomizer;
import java.io.IOException;

/** Creates the clients of {@code base}, but each lookup asks for what the extension's badge needs in private mode. */
public record ScoreClientFactory(VerifyingClientFactory base) implements ObservableClientFactory {
    /** No generated review has a language, so the checker expects the score alone. */
    private static final ReviewFilter NO_REVIEWS = new ReviewFilter(null, "en");

    @Override
    public SimulatedClient createClient(
            int clientIndex, LoadRecorder recorder, AttemptListener listener, ChannelCustomizer observer)
            throws IOException {
        SimulatedClient simulated = base.createClient(clientIndex, recorder, listener, observer);
        FinchpostClient client = (FinchpostClient) simulated.resources();
        return simulated.withLookup(company -> ExtensionLookup.lookupScore(client, company));
    }

    @Override
    public ReviewFilter getFilter() {
        return NO_REVIEWS;
    }
}
