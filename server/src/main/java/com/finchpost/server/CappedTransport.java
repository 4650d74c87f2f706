package com.finchpost.server;

import com.finchpost.server.admission.MonthlyTraffic;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.util.concurrent.CompletableFuture;

/** Refuses a node's outgoing requests while its monthly traffic cap is exhausted. */
record CappedTransport(HttpTransport delegate, MonthlyTraffic monthlyTraffic) implements HttpTransport {
    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        return monthlyTraffic.isExhausted()
                ? CompletableFuture.failedFuture(
                        new TransportException(TransportException.Reason.TRAFFIC_CAP, MonthlyTraffic.EXHAUSTED_MESSAGE))
                : delegate.send(request);
    }

    @Override
    public boolean isConnected(String url) {
        return delegate.isConnected(url);
    }

    @Override
    public void closeConnections() {
        delegate.closeConnections();
    }

    @Override
    public void close() {
        delegate.close();
    }
}
