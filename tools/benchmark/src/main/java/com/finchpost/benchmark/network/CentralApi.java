package com.finchpost.benchmark.network;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.time.TimeSource;
import com.finchpost.files.DurableFiles;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.BrowserTransport;
import com.finchpost.harness.load.ClientAddresses;
import com.finchpost.harness.load.LoadRecorder;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.harness.network.ReferenceCertificate;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.server.tls.CertificateAuthority;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The peer: one HTTPS server in the first region, whose clients verify nothing. It has every advantage but proximity:
 * pages are precompressed in memory, nothing is edited and nothing fails.
 */
final class CentralApi implements SimulatedClient.Factory, Closeable {
    private static final String HOST = EmulatedAddresses.getNodeHost(0, 0);
    private static final int PORT = 443;
    private static final int MAX_PAGE_BYTES = 1 << 20;

    record PageBody(@Nullable String score, List<CompanyPage.Review> reviews) {}

    private final ClientAddresses clientAddresses;
    private final Path directory = Files.createTempDirectory("finchpost-central-");
    private final NodeRuntime runtime = NodeRuntime.create(Fleet.createEventLoops());
    final EventLoops clientEventLoops = Fleet.createEventLoops();
    private final HttpServer server;
    private final ClientTls clientTls;
    private final NodeAddress address;

    CentralApi(Dataset dataset, int regionCount) throws IOException {
        clientAddresses = ClientAddresses.ofEmulatedRegions(regionCount);
        Map<String, Response> pages = IntStream.range(0, dataset.getCompanyCount())
                .parallel()
                .boxed()
                .collect(Collectors.toMap(dataset::getCompany, rank -> encodePage(readPage(dataset, rank))));
        Response absence = encodePage(new PageBody(null, List.of()));
        CertificateAuthority authority = CertificateAuthority.create("central API");
        ServerConfig.Tls tls = authority.issueCertificate(
                ReferenceCertificate.listHosts(HOST),
                directory.resolve("certificate.pem"),
                directory.resolve("key.pem"));
        server = HttpServer.create(ServerConfig.of(HOST + ":" + PORT).withTls(tls), directory, runtime);
        server.getRouter()
                .get(
                        "/page",
                        TrafficClass.CLIENT,
                        Handler.ofImmediate(
                                request -> pages.getOrDefault(request.requireParameter("company"), absence)));
        server.start();
        clientTls = ClientTls.create(authority.getCertificatePem());
        address = new NodeAddress("central", "https://" + HOST, "region-0", 1);
    }

    @Override
    public SimulatedClient createClient(int clientIndex, LoadRecorder recorder) {
        var transport = new BrowserTransport(
                clientEventLoops,
                clientTls,
                AddressPolicy.ALLOW_PRIVATE,
                clientAddresses.bindNextAddress(clientIndex).andThen(recorder.createTrafficCounter()));
        return new SimulatedClient(
                company -> transport
                        .send(HttpRequest.get(address.url() + "/page?company=" + company))
                        .thenApply(response -> decodePage(company, response)),
                transport::closeConnections,
                transport::close,
                transport);
    }

    @Override
    public void close() throws IOException {
        clientEventLoops.close();
        server.close(Duration.ZERO);
        runtime.close();
        DurableFiles.deleteRecursively(directory);
    }

    private static PageBody readPage(Dataset dataset, int rank) {
        return new PageBody(
                dataset.getScore(rank),
                IntStream.range(0, Math.min(CompanyKeys.DEFAULT_PAGE_SIZE, dataset.getReviewCount(rank)))
                        .mapToObj(index ->
                                new CompanyPage.Review(Dataset.getReviewKey(index), dataset.getReview(rank, index)))
                        .toList());
    }

    private static Response encodePage(PageBody page) {
        return Response.ofBinary(CompressedBlock.encode(Json.encode(page)));
    }

    private CompanyPage decodePage(String company, HttpResponse response) {
        try {
            PageBody page = Json.decode(CompressedBlock.decode(response.body(), MAX_PAGE_BYTES), PageBody.class);
            return new CompanyPage(
                    company, 1, Instant.now(), page.score(), page.reviews(), null, address, TimeSource.DEVICE_CLOCK);
        } catch (VerificationException e) {
            throw new CompletionException(e);
        }
    }
}
