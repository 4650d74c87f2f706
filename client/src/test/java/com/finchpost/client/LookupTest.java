package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.transport.HttpResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LookupTest {
    private final FakeNetwork network = new FakeNetwork();

    @Test
    void cursorsReturnEveryReviewOnceInOrder() throws IOException {
        network.addMirrors("near", 1);
        List<String> keys =
                IntStream.range(100, 145).mapToObj(id -> "review/" + id).toList();
        keys.forEach(key -> network.putRecord(COMPANY, key, "é " + key));
        network.publishScore(2);
        try (FinchpostClient client = network.configureClient().build()) {
            CompanyPage page =
                    client.lookupCompany("https://WWW.Shop.Example/cart", 20).join();
            List<CompanyPage.Review> reviews = new ArrayList<>(page.reviews());
            while (page.cursor() != null) {
                page = client.lookupPage(COMPANY, 20, page.cursor()).join();
                reviews.addAll(page.reviews());
            }
            assertThat(page.score()).isEqualTo("score 2");
            assertThat(reviews)
                    .isEqualTo(keys.stream()
                            .map(key -> new CompanyPage.Review(key, "é " + key))
                            .toList());
        }
    }

    @Test
    void batchOf64CompaniesHasScoresAndAbsencesInOrder() throws IOException {
        network.addMirrors("near", 1);
        List<String> companies = IntStream.range(0, 64)
                .mapToObj(index -> "shop-" + index + ".example")
                .toList();
        network.putRecord(companies.get(40), "score", "4.0");
        network.publishScore(2);
        try (FinchpostClient client = network.configureClient().build()) {
            List<CompanyPage> pages = client.lookupCompanies(companies, 1).join();
            assertThat(pages).extracting(CompanyPage::company).isEqualTo(companies);
            assertThat(pages).filteredOn(page -> page.score() != null).containsExactly(pages.get(40));
        }
    }

    @Test
    void oversizedQueryIsRefusedBeforeAnyRequest() throws IOException {
        try (FinchpostClient client = network.configureClient().build()) {
            assertThatThrownBy(() -> client.lookupCompany(COMPANY, 128).join())
                    .hasMessageContaining("the limit is 128");
            assertThat(network.requests).isEmpty();
        }
    }

    @Test
    void cancellingALookupCancelsItsRequest() throws IOException {
        CompletableFuture<HttpResponse> pending = new CompletableFuture<>();
        network.addMirrors("near", 1).getFirst().behavior =
                (path, response) -> path.equals("/v1/lookup") ? pending : CompletableFuture.completedFuture(response);
        network.origin.behavior = FakeNetwork.SILENT;
        try (FinchpostClient client = network.configureClient().build()) {
            CompletableFuture<CompanyPage> lookup = client.lookupCompany(COMPANY, 0);
            await().until(() -> !network.listAskedNodes("/v1/lookup").isEmpty());
            lookup.cancel(true);
            await().until(pending::isCancelled);
        }
    }
}
