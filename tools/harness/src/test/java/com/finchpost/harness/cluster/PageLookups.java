package com.finchpost.harness.cluster;

import static org.awaitility.Awaitility.await;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.BinaryParameters;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Lookups at one node, whose invalid answer a client would hide by asking another. */
public final class PageLookups {
    private PageLookups() {}

    /** Verifies the first answer that {@code node} gives, and returns its score and newest review, where they exist. */
    public static List<Bytes> lookUpFirstValues(LocalCluster cluster, ClusterNode node, String company, long minVersion)
            throws Exception {
        Query query = CompanyKeys.createPageQuery(CompanyHost.hashCompany(company), CompanyKeys.DEFAULT_PAGE_SIZE);
        String path = ReadPaths.LOOKUP + "?q=" + BinaryParameters.encode(query.encode()) + "&min_version=" + minVersion;
        byte[] answer = await().atMost(Duration.ofMinutes(2))
                .pollDelay(Duration.ZERO)
                .until(() -> cluster.getProbe().fetchPath(node, path).join(), Optional::isPresent)
                .orElseThrow();
        return Answer.decode(answer).verifyProof(TreeId.DATA, query).stream()
                .flatMap(result -> result.findFirstValue().stream())
                .toList();
    }
}
