package com.finchpost.harness.cluster;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** A lookup by the real client that asks one mirror first and has only the origin to fail over to. */
public record MirrorAttempt(CompanyPage page, List<AttemptException> failures) {
    /** Looks up {@code company} with the version floor of {@code stateFile}, and records the mirror's failures. */
    public static MirrorAttempt lookupCompany(ClientConfig config, ClusterNode mirror, Path stateFile, String company)
            throws IOException {
        return runLookup(
                config,
                mirror,
                stateFile,
                client -> client.lookupCompany(company, CompanyKeys.DEFAULT_PAGE_SIZE)
                        .join());
    }

    public static MirrorAttempt runLookup(
            ClientConfig config, ClusterNode mirror, Path stateFile, Function<FinchpostClient, CompanyPage> lookup)
            throws IOException {
        List<AttemptException> failures = new CopyOnWriteArrayList<>();
        AttemptListener listener = new AttemptListener() {
            @Override
            public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
                if (purpose == Purpose.LOOKUP && node.id().equals(mirror.id())) {
                    failures.add(failure);
                }
            }
        };
        try (FinchpostClient client = FinchpostClient.builder(
                        config.withNodes(config.origins(), List.of(mirror.toAddress())))
                .stateFile(stateFile)
                .listener(listener)
                .build()) {
            return new MirrorAttempt(lookup.apply(client), List.copyOf(failures));
        }
    }
}
