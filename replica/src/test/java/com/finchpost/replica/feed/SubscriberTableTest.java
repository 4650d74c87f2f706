package com.finchpost.replica.feed;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.server.HttpException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubscriberTableTest {
    private static final List<DirectoryEntry> MIRRORS = FeedFixtures.createEntries("mirror", 100);

    private final AtomicLong nanoTime = new AtomicLong();
    private final FeedLog log = new FeedLog(120, Long.MAX_VALUE);
    private final SubscriberTable table = new SubscriberTable(
            TestNetwork.NETWORK_ID, new NodeAddress("self", "", "region-0", 40), log, nanoTime::get);

    @BeforeEach
    void setDirectory() {
        table.setMirrors(MIRRORS);
    }

    @Test
    void fullTableKeepsTheSameSubscribersWhoeverCameFirst() {
        List<DirectoryEntry> subscribers = subscribeAll(MIRRORS);
        nanoTime.addAndGet(SECONDS.toNanos(10));

        assertThat(table.getSubscriberCount()).isZero();
        assertThat(subscribeAll(MIRRORS.reversed()))
                .hasSize(SubscriberTable.MAX_CAPACITY)
                .containsExactlyInAnyOrderElementsOf(subscribers);
    }

    @Test
    void shieldsDisplaceVolunteers() {
        List<DirectoryEntry> entries = new ArrayList<>(MIRRORS);
        List<DirectoryEntry> shields = entries.subList(0, 20);
        shields.replaceAll(DirectoryEntry::toShield);
        table.setMirrors(entries);

        assertThat(subscribeAll(entries)).containsAll(shields);
    }

    @Test
    void listedMirrorsDisplaceUnlistedOnes() {
        assertThat(subscribeAll(FeedFixtures.createEntries("unlisted", 100))).hasSize(SubscriberTable.MAX_CAPACITY);

        assertThat(subscribeAll(MIRRORS)).hasSize(SubscriberTable.MAX_CAPACITY);
    }

    @Test
    void capacityIsAQuarterOfTheUplinkInStreamCopies() {
        // 0.48 Mbit/s for 30 s.
        FeedFixtures.appendPayload(log, Topics.GLOBAL, 1_800_000);
        nanoTime.addAndGet(SECONDS.toNanos(30));

        assertThat(subscribeAll(MIRRORS)).hasSize(20);
    }

    @Test
    void repeatedDownloadsAreRefused() {
        FeedFixtures.appendPayload(log, Topics.GLOBAL, 1_000);
        FeedCredential credential = FeedFixtures.signCredential("mirror-0", "self");
        table.admitSubscriber(credential);
        for (int index = 0; index < 5; index++) {
            assertThat(table.readBatch(credential, Map.of(Topics.GLOBAL, 1L)).join())
                    .hasSize(1);
        }

        assertThatThrownBy(() ->
                        table.readBatch(credential, Map.of(Topics.GLOBAL, 1L)).join())
                .hasMessageContaining("copies");
    }

    @Test
    void allValidSignaturesOfAMirrorAreOneSubscriber() {
        FeedCredential credential = FeedFixtures.signCredential("mirror-0", "self");
        String signature = credential.signature();

        // The last base64 character has four unused bits.
        for (int unusedBits = 0; unusedBits < 4; unusedBits++) {
            table.admitSubscriber(new FeedCredential(
                    "mirror-0", signature.substring(0, 85) + (char) (signature.charAt(85) + unusedBits)));
        }

        assertThat(table.getSubscriberCount()).isOne();
        assertThat(table.admitSubscriber(FeedFixtures.signCredential("mirror-0", "other")))
                .isNotEqualTo(table.admitSubscriber(credential));
    }

    /** Lets each mirror poll twice, and returns those whose second poll is admitted. */
    private List<DirectoryEntry> subscribeAll(List<DirectoryEntry> mirrors) {
        mirrors.forEach(this::trySubscribe);
        return mirrors.stream().filter(this::trySubscribe).toList();
    }

    private boolean trySubscribe(DirectoryEntry mirror) {
        try {
            table.admitSubscriber(FeedFixtures.signCredential(mirror.id(), "self"));
            return true;
        } catch (HttpException e) {
            return false;
        }
    }
}
