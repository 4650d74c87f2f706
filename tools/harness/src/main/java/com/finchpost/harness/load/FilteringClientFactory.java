package com.finchpost.harness.load;

import com.finchpost.client.FilteredPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.ReviewFilter;
import java.io.IOException;

/** Creates the clients of {@code base}, but each lookup asks for the first page of reviews with {@code rating}. */
public record FilteringClientFactory(VerifyingClientFactory base, int rating) implements SimulatedClient.Factory {
    @Override
    public SimulatedClient createClient(int clientIndex, LoadRecorder recorder) throws IOException {
        ReviewFilter filter = getFilter();
        SimulatedClient simulated = base.createClient(clientIndex, recorder);
        FinchpostClient client = (FinchpostClient) simulated.resources();
        return simulated.withLookup(company -> {
            var lookup = client.lookupFiltered(company, filter, CompanyKeys.DEFAULT_PAGE_SIZE, null);
            var page = lookup.thenApply(FilteredPage::page);
            // A timeout of the page must end the search.
            var _ = page.whenComplete((_, _) -> lookup.cancel(true));
            return page;
        });
    }

    @Override
    public ReviewFilter getFilter() {
        return new ReviewFilter(rating, null);
    }
}
