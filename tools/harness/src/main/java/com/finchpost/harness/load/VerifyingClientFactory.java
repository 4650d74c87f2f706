package com.finchpost.harness.load;

import com.finchpost.client.ClientBuilder;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.NetworkProfile;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;

/**
 * Creates unmodified {@link FinchpostClient}s whose state is in memory.
 *
 * @param networkPath returns the source address or the delay emulation for a client index
 * @param options sets further options for a client index
 */
public record VerifyingClientFactory(
        NetworkProfile network,
        EventLoops eventLoops,
        IntFunction<ChannelCustomizer> networkPath,
        ObjIntConsumer<ClientBuilder> options,
        ClientProfile profile)
        implements ObservableClientFactory {
    public VerifyingClientFactory(
            NetworkProfile network,
            EventLoops eventLoops,
            IntFunction<ChannelCustomizer> networkPath,
            ObjIntConsumer<ClientBuilder> options) {
        this(network, eventLoops, networkPath, options, ClientProfile.JAVA);
    }

    /** Returns a factory that applies {@code moreOptions} after this one's options. */
    public VerifyingClientFactory withOptions(ObjIntConsumer<ClientBuilder> moreOptions) {
        ObjIntConsumer<ClientBuilder> allOptions = (builder, clientIndex) -> {
            options.accept(builder, clientIndex);
            moreOptions.accept(builder, clientIndex);
        };
        return new VerifyingClientFactory(network, eventLoops, networkPath, allOptions, profile);
    }

    @Override
    public SimulatedClient createClient(
            int clientIndex, LoadRecorder recorder, AttemptListener listener, ChannelCustomizer observer)
            throws IOException {
        ChannelCustomizer customizer =
                networkPath.apply(clientIndex).andThen(observer).andThen(recorder.createTrafficCounter());
        ClientBuilder builder = FinchpostClient.builder(network)
                .inMemoryState()
                .parameters(profile.getParameters())
                .listener(new AttemptCounter(
                        recorder,
                        network.directory().getOrigins(),
                        network.config().shields(),
                        listener));
        if (profile == ClientProfile.JAVA) {
            HttpTransport transport = network.createTransport(eventLoops, customizer);
            FinchpostClient client = buildClient(builder.transport(transport), clientIndex);
            return new SimulatedClient(
                    company -> client.lookupCompany(company, CompanyKeys.DEFAULT_PAGE_SIZE),
                    transport::closeConnections,
                    client);
        }
        var transport = new BrowserTransport(eventLoops, network.tls(), network.addressPolicy(), customizer);
        FinchpostClient client =
                buildClient(builder.transport(transport).skippedTime(transport::getSkippedMillis), clientIndex);
        return new SimulatedClient(
                company -> ExtensionLookup.lookupPage(client, company), transport::closeConnections, client, transport);
    }

    private FinchpostClient buildClient(ClientBuilder builder, int clientIndex) throws IOException {
        options.accept(builder, clientIndex);
        return builder.build();
    }

    private record AttemptCounter(
            LoadRecorder recorder, List<NodeAddress> origins, List<NodeAddress> shields, AttemptListener delegate)
            implements AttemptListener {
        @Override
        public void onAttemptStarted(Purpose purpose, NodeAddress node) {
            delegate.onAttemptStarted(purpose, node);
            recorder.addCount(purpose == Purpose.LOOKUP ? LoadCounter.LOOKUP_ATTEMPTS : LoadCounter.TIME_ATTEMPTS, 1);
            if (origins.contains(node)) {
                recorder.addCount(LoadCounter.ORIGIN_ATTEMPTS, 1);
            }
        }

        @Override
        public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
            delegate.onAttemptFailed(purpose, node, failure);
            recorder.recordFailedAttempt(purpose, failure);
        }

        @Override
        public void onAttemptAccepted(Purpose purpose, NodeAddress node, Duration responseTime) {
            delegate.onAttemptAccepted(purpose, node, responseTime);
            if (purpose == Purpose.LOOKUP && origins.contains(node)) {
                recorder.addCount(LoadCounter.ORIGIN_ANSWERS, 1);
            }
            if (purpose == Purpose.LOOKUP && shields.contains(node)) {
                recorder.addCount(LoadCounter.SHIELD_ANSWERS, 1);
            }
        }
    }
}
