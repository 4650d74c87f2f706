package com.finchpost.mirror.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.Replica;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProvenClockTest extends OriginTestBase {
    @Test
    void timeProofMakesARootFreshOnAClockThatIsADayFast() throws Exception {
        var clock = new ProvenClock(InstantSource.offset(InstantSource.system(), Duration.ofDays(1)));
        Replica replica = closeAfterTest(new Replica(List.of(TestOrigin.NETWORK.trustRoot()), clock));
        SignedRoot root = origin.sealVersion(List.of());
        replica.publish(
                root.header(),
                origin.getReplica().getLatest().topTree(),
                origin.getStore().openSnapshot());
        replica.activate(root);
        assertThat(replica.isFresh(replica.getActive())).isFalse();

        clock.requestProofIfDue(replica, TestOrigin::signTime);

        assertThat(replica.isFresh(replica.getActive())).isTrue();
    }
}
