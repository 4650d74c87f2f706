package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpTransport;
import org.junit.jupiter.api.Test;

class MonthlyCapTest extends ServerFixture {
    @Test
    void outgoingConnectionsCloseOnceTheCapIsExceeded() throws Exception {
        HttpServer peer = startServer(ServerConfig.ofLoopback(0));
        HttpServer node = startServer(ServerConfig.ofLoopback(0).withMonthlyTrafficGb(0.001));
        HttpTransport transport = node.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
        assertThat(sendGet(transport, peer, "/hello").join().status()).isEqualTo(200);
        awaitMetric(peer, "finchpost_http_connections", 1);

        node.getTrafficMeter().recordReceived(1_000_000);

        awaitMetric(peer, "finchpost_http_connections", 0);
        assertThat(awaitFailure(sendGet(transport, peer, "/hello"))).hasMessageContaining("monthly_traffic_gb");
    }
}
