package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.Replica;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.store.HashBlockStore;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A recovery has voided the saved root, and the new key epoch has a manifest but no root yet. */
@Tag("integration")
class VersionSaverTest extends OriginTestBase {
    private static final TestNetwork RECOVERY = TestNetwork.createEpoch(2, true);

    private VersionHeader header;
    private Replica restarted;
    private long savedKeyEpoch = 2;

    @BeforeEach
    void publishVersionOfRecoveryEpoch() throws Exception {
        Replica replica = origin.getReplica();
        origin.sealVersion(List.of());
        saveVersions();
        VersionHeader voided = origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")))
                .header();
        var topTree = replica.getLatest().topTree();
        header = new VersionHeader(
                TestNetwork.NETWORK_ID,
                2,
                3,
                voided.timestampMillis(),
                voided.bucketBits(),
                voided.dataRoot(),
                voided.directoryRoot());
        replica.addTrustRoot(RECOVERY.trustRoot());
        replica.publish(header, topTree, origin.getStore().openSnapshot());
        restarted = closeAfterTest(new Replica(replica.getTrustChain().roots(), runtime.getClock()));
    }

    @Test
    void manifestWithoutARootIsOfferedAfterARestart() throws Exception {
        VersionManifest manifest = signManifest(RECOVERY);
        origin.getReplica().offerManifest(manifest);
        saveVersions();

        Thread thread = Thread.ofPlatform().start(createSaver(restarted));
        try {
            await().atMost(Duration.ofSeconds(40)).until(() -> restarted.getNewestManifest() != null);
        } finally {
            thread.interrupt();
            thread.join();
        }

        assertThat(restarted.getNewestManifest().getEncoded()).isEqualTo(manifest.getEncoded());
        assertThat(restarted.getLatest().header()).isEqualTo(header);
        assertThat(restarted.getActiveRoot()).isNull();
    }

    @Test
    void versionOfAnUnsavedKeyEpochDoesNotReplaceTheSavedOne() throws Exception {
        savedKeyEpoch = 1;
        origin.getReplica().activate(SignedRoot.sign(header, RECOVERY.onlineKey()));
        saveVersions();
        assertThat(createVersionFile().readVersion().getHeader().keyEpoch()).isEqualTo(1);

        savedKeyEpoch = 2;
        saveVersions();
        assertThat(createVersionFile().readVersion().getHeader()).isEqualTo(header);
    }

    @Test
    void savedManifestOfTheRevokedKeyIsIgnored() throws Exception {
        origin.getReplica().offerManifest(signManifest(TestOrigin.NETWORK));
        saveVersions();

        assertThat(createSaver(restarted).readSavedVersions()).isNull();
    }

    @Test
    void rootReplacesTheSavedManifestOfItsVersion() throws Exception {
        origin.getReplica().offerManifest(signManifest(RECOVERY));
        Thread thread = Thread.ofPlatform().start(createSaver(origin.getReplica()));
        try {
            await().atMost(Duration.ofSeconds(20))
                    .until(() -> createSaver(restarted).readSavedVersions() != null);
            origin.getReplica().activate(SignedRoot.sign(header, RECOVERY.onlineKey()));
        } finally {
            thread.interrupt();
            thread.join();
        }

        assertThat(createVersionFile().readVersion().root().header()).isEqualTo(header);
    }

    private VersionManifest signManifest(TestNetwork signer) {
        return VersionManifest.sign(
                header,
                VersionManifest.NO_PREVIOUS,
                VersionSummary.EMPTY_DIGEST,
                List.of(ShardDelta.EMPTY_DIGEST),
                signer.onlineKey());
    }

    private void saveVersions() throws InterruptedException {
        Thread thread = Thread.ofPlatform().start(createSaver(origin.getReplica()));
        thread.interrupt();
        thread.join();
    }

    private VersionFile createVersionFile() {
        return new VersionFile(directory.resolve(VersionFile.FILE_NAME), HashBlockStore.HEAP);
    }

    private VersionSaver createSaver(Replica replica) {
        return new VersionSaver(
                createVersionFile(),
                new ManifestFile(directory.resolve(ManifestFile.FILE_NAME)),
                replica,
                () -> savedKeyEpoch,
                new DiskMonitor(directory, Ticker.systemTicker()),
                versions -> {
                    versions.forEach((saved, topTree) ->
                            replica.publish(saved, topTree, origin.getStore().openSnapshot()));
                    return true;
                });
    }
}
