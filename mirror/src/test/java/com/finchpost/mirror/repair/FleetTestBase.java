package com.finchpost.mirror.repair;

import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;

/** An origin and any number of {@link TestMirror}s, connected over loopback. */
public abstract class FleetTestBase extends OriginTestBase {
    protected static final List<Integer> ALL_SHARDS = List.of(0, 1);
    protected static final Duration TIMEOUT = Duration.ofSeconds(90);

    protected Duration scrubPeriod = Duration.ofDays(1);
    private final List<TestMirror> mirrors = new ArrayList<>();
    private final List<DirectoryEntry> origins = new ArrayList<>();

    @BeforeEach
    protected void listOrigin() {
        addOriginEntry(origin);
    }

    protected void addOriginEntry(TestOrigin node) {
        origins.add(TestMirror.createEntry("origin-" + origins.size(), "europe", node.getServer(), List.of()));
    }

    /** Starts or restarts a mirror, and returns when it serves the origin's version. */
    protected TestMirror startMirror(String id, String region, List<Integer> shards) throws Exception {
        TestMirror mirror = addMirror(id, region, shards);
        resynchronizeMirror(mirror);
        return mirror;
    }

    /** Starts a mirror without a version, and lists it in every peer table. */
    protected TestMirror addMirror(String id, String region, List<Integer> shards) throws IOException {
        TestMirror mirror = closeAfterTest(
                TestMirror.start(id, region, shards, origins, directory.resolve(id), runtime, scrubPeriod));
        mirrors.add(mirror);
        for (TestMirror other : mirrors) {
            other.peers().setDirectory(Lists.transform(mirrors, TestMirror::entry), origins);
            other.holders().updateRanking();
        }
        return mirror;
    }

    protected void resynchronizeMirror(TestMirror mirror) throws VerificationException {
        SignedRoot root = origin.getReplica().getActiveRoot();
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreException(IOException.class)
                .until(() -> mirror.store().resynchronize(root.header()) != null);
        mirror.replica().activate(root);
    }

    /** Starts a mirror with all shards, and returns when they are complete. */
    protected TestMirror startHolder(String id, String region) throws Exception {
        TestMirror mirror = startMirror(id, region, ALL_SHARDS);
        waitUntilRepaired(mirror);
        return mirror;
    }

    protected void stopMirror(TestMirror mirror) {
        mirrors.remove(mirror);
        mirror.close();
    }

    /** Seals a version and delivers it to every running mirror, with the deltas of its shards if {@code deliverDeltas}. */
    protected void sealVersion(List<? extends Mutation> mutations, boolean deliverDeltas) throws VerificationException {
        SignedRoot root = origin.sealVersion(mutations);
        for (TestMirror mirror : mirrors) {
            Set<Integer> shards = mirror.store().getProgress().ownedShards();
            List<Mutation> delta = List.copyOf(mutations.stream()
                    .filter(mutation -> deliverDeltas
                            && shards.contains(mutation.partitionHash().getBucketIndex(1)))
                    .toList());
            applyLatestVersion(mirror, new DeltaBatch(delta, ShardSet.EMPTY));
            mirror.replica().activate(root);
        }
    }

    /** Delivers the origin's newest version, without its root. */
    protected void applyLatestVersion(TestMirror mirror, DeltaBatch deltas) throws VerificationException {
        PublishedVersion latest = origin.getReplica().getLatest();
        var summary = new VersionSummary(
                latest.topTree().findChangesSince(mirror.replica().getLatest().topTree()), List.of());
        mirror.store().applyVersion(latest.header(), summary.encode(), deltas);
    }

    protected static void waitUntilRepaired(TestMirror mirror) {
        await().atMost(TIMEOUT).until(mirror::isRepaired);
    }
}
