package com.finchpost.origin.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.origin.control.AuditResult;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.DirectoryEntry.Status;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.finchpost.transport.TransportException.Reason;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class MirrorProbeTest {
    private static final String HOST = "mirror.example";
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);
    private static final DirectoryEntry MIRROR = new DirectoryEntry(
            "mirror", "europe", "https://" + HOST, 40, Status.ONLINE, "", "volunteer", 1, List.of(0));
    private static final CompletableFuture<List<InetAddress>> RESOLVED = completedFuture(List.of());
    private static final CompletableFuture<List<InetAddress>> UNRESOLVED = failedFuture(new UnknownHostException(HOST));
    private static final CompletableFuture<List<InetAddress>> PENDING = new CompletableFuture<>();

    private record FailingTransport(Reason reason) implements HttpTransport {
        @Override
        public CompletableFuture<HttpResponse> send(HttpRequest request) {
            return failedFuture(new TransportException(reason, request + " failed"));
        }

        @Override
        public boolean isConnected(String url) {
            return false;
        }

        @Override
        public void close() {}
    }

    @Test
    void outageOfTheOwnResolverGivesNoResult() {
        assertThatThrownBy(() -> auditMirror(Reason.TIMEOUT, PENDING, _ -> false))
                .isInstanceOf(TransportException.class);
        assertThatThrownBy(() -> auditMirror(Reason.CONNECT_FAILED, UNRESOLVED, _ -> false))
                .isInstanceOf(TransportException.class);
    }

    @Test
    void failureOfTheMirrorsNameServersCountsAgainstIt() throws Exception {
        assertThat(auditMirror(Reason.TIMEOUT, PENDING, name -> !name.endsWith(HOST)))
                .isEqualTo(Status.OFFLINE);
    }

    @Test
    void deletedNameCountsAlthoughTheResolverKnowsNoOtherZone() throws Exception {
        assertThat(auditMirror(Reason.CONNECT_FAILED, UNRESOLVED, HOST::equals)).isEqualTo(Status.OFFLINE);
    }

    @Test
    void refusedConnectionCountsDuringAResolverOutage() throws Exception {
        assertThat(auditMirror(Reason.CONNECT_FAILED, RESOLVED, _ -> false)).isEqualTo(Status.OFFLINE);
    }

    @Test
    void onlyAHostWithoutAnIpv4AddressIsReportedAsIpv6Only() throws Exception {
        InetAddress ipv6 = InetAddress.ofLiteral("::1");
        InetAddress ipv4 = InetAddress.ofLiteral("127.0.0.1");

        assertThat(runAudit(Reason.CONNECT_FAILED, completedFuture(List.of(ipv6)), _ -> true)
                        .reason())
                .endsWith(MirrorRecord.IPV6_ONLY_REASON_SUFFIX);
        assertThat(runAudit(Reason.CONNECT_FAILED, completedFuture(List.of(ipv6, ipv4)), _ -> true)
                        .reason())
                .doesNotContain("IPv6");
        assertThat(runAudit(Reason.CONNECT_FAILED, UNRESOLVED, _ -> true).reason())
                .doesNotContain("IPv6");
    }

    @Test
    void localFailureGivesNoResult() {
        assertThatThrownBy(() -> auditMirror(Reason.LOCAL_FAILURE, RESOLVED, _ -> true))
                .isInstanceOf(TransportException.class);
    }

    @Test
    void systemResolverAnswersForALiteralAndDeniesAnEmptyName() {
        assertThat(List.of("127.0.0.1", "")).allMatch(SystemResolver::hasDefiniteAnswer);
    }

    private static Status auditMirror(
            Reason reason, CompletableFuture<List<InetAddress>> lookup, Predicate<String> hasDefiniteAnswer)
            throws Exception {
        return runAudit(reason, lookup, hasDefiniteAnswer).status();
    }

    private static AuditResult runAudit(
            Reason reason, CompletableFuture<List<InetAddress>> lookup, Predicate<String> hasDefiniteAnswer)
            throws Exception {
        HttpTransport transport = new FailingTransport(reason);
        MirrorProbe probe = new MirrorProbe(
                () -> transport,
                null,
                new ConnectivityCheck(() -> transport, List::of, List::of, CHECK_INTERVAL),
                new ResolverCheck(_ -> lookup, _ -> false, hasDefiniteAnswer, CHECK_INTERVAL));
        return probe.auditMirror(
                MIRROR, CompanyKeys.createPageQuery(CompanyHost.hashCompany("shop.example"), 1), ControlState.EMPTY, 0);
    }
}
