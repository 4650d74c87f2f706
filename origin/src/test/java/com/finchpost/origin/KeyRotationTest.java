package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.COMPANY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.AcceptanceRules;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.trust.TrustState;
import com.finchpost.protocol.trust.VerifiedAnswer;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.write.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class KeyRotationTest {
    private static final Query QUERY = CompanyKeys.createPageQuery(CompanyHost.hashCompany(COMPANY), 20);

    @TempDir
    private Path directory;

    @Test
    void onlyARecoveryVoidsAFloorThatAStolenKeyForged() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            String absent = cluster.findNode(false);
            cluster.stopNode(absent);
            NextEpoch stolen = rotateKey(cluster, false);
            NextEpoch rotated = rotateKey(cluster, false);
            cluster.startNode(absent);
            assertThat(cluster.readCompany(
                            absent, cluster.writeOperation(absent, Operation.ofDelete(COMPANY, "review/1"))))
                    .containsOnlyKeys("score");

            VersionHeader genuine = cluster.fetchAnswer(absent, QUERY).getRoot().header();
            assertThat(genuine.keyEpoch()).isEqualTo(rotated.trustRoot().getKeyEpoch());
            SignedRoot forged = SignedRoot.sign(
                    new VersionHeader(
                            genuine.networkId(),
                            stolen.trustRoot().getKeyEpoch(),
                            Long.MAX_VALUE,
                            genuine.timestampMillis(),
                            genuine.bucketBits(),
                            genuine.dataRoot(),
                            genuine.directoryRoot()),
                    stolen.onlineKey());
            AcceptanceRules client = new AcceptanceRules(new TrustState(stolen.trustRoot(), forged), Clock.systemUTC());
            assertThatThrownBy(() -> acceptAnswer(cluster, absent, client)).hasMessageContaining("below the floor");

            rotateKey(cluster, true);
            cluster.readCompany(absent, cluster.writeOperation(absent, Operation.ofPut(COMPANY, "score", "5")));
            assertThat(acceptAnswer(cluster, absent, client).results().getLast().records())
                    .as("the removed review")
                    .isEmpty();
            assertNotOnDisk(rotated.onlineKey().encodePrivate());
        }
    }

    @Test
    void rotationWithoutTheThresholdOrWithAUsedKeyIsRefused() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1)) {
            NextEpoch second = rotateKey(cluster, false);
            cluster.admin.rotateKey(second);
            SigningKey oneKey = readOfflineKeys(cluster).getFirst();
            assertThatThrownBy(() -> cluster.admin.rotateKey(
                            NextEpoch.generate(second.trustRoot(), List.of(oneKey, oneKey), false)))
                    .hasMessageContaining("1 trusted signatures, expected 2");

            TrustPolicy policy = second.trustRoot().policy();
            TrustRoot reusing = TrustRoot.sign(
                    new TrustPolicy(policy.networkId(), 3, true, 2, policy.onlineKey(), policy.offlineKeys()),
                    readOfflineKeys(cluster));
            assertThatThrownBy(() -> cluster.admin.rotateKey(new NextEpoch(reusing, second.onlineKey())))
                    .hasMessageContaining("already used in key epoch 2");
            assertThat(cluster.admin.fetchOverview().trustRoots()).hasSize(2);
        }
    }

    private static NextEpoch rotateKey(OriginCluster cluster, boolean recovery) throws Exception {
        NextEpoch next = NextEpoch.generate(
                cluster.admin.fetchOverview().decodeTrustRoots().getLast(), readOfflineKeys(cluster), recovery);
        cluster.admin.rotateKey(next);
        return next;
    }

    private static List<SigningKey> readOfflineKeys(OriginCluster cluster) throws IOException {
        return List.of(
                KeyFiles.readKey(cluster.files.getOfflineKeyFile(1)),
                KeyFiles.readKey(cluster.files.getOfflineKeyFile(3)));
    }

    private static VerifiedAnswer acceptAnswer(OriginCluster cluster, String id, AcceptanceRules client)
            throws VerificationException {
        Answer answer = cluster.fetchAnswer(id, QUERY);
        client.adoptChain(cluster.fetchTrustChain(id), answer.getRoot());
        VerifiedAnswer verified = client.verifyAnswer(TreeId.DATA, QUERY, answer);
        client.acceptRoot(verified);
        return verified;
    }

    private void assertNotOnDisk(String secret) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                assertThat(new String(Files.readAllBytes(file), UTF_8).contains(secret))
                        .as(file.toString())
                        .isFalse();
            }
        }
    }
}
