package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.policy.PolicyAction;
import com.finchpost.client.policy.PolicyEvent;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.policy.SelectionPolicy;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limit on the pending lookups of one origin node. */
class OriginSlotsTest {
    private static final NodeAddress ORIGIN = new NodeAddress("origin", "https://origin.example", "europe", 1);

    private final SelectionPolicy policy = new SelectionPolicy(
            PolicyParameters.DEFAULT, new NodeDirectory(List.of(ORIGIN), List.of()), null, null, null, 1, 0);

    @Test
    void atMost32LookupsAwaitOneNode() {
        assertThat(countAttempts(0, 20, PolicyEvent.LookupStarted::new, 0)).isEqualTo(20);
        assertThat(countAttempts(20, 120, PolicyEvent.LookupStarted::new, 0)).isEqualTo(12);
        assertThat(countAttempts(0, 120, PolicyEvent.TimerFired::new, 2_000)).isZero();
    }

    /** Sends one event to each search from {@code fromId} to {@code toId}, exclusive, and counts the started attempts. */
    private long countAttempts(int fromId, int toId, IntFunction<PolicyEvent> eventFactory, long nowMillis) {
        return IntStream.range(fromId, toId)
                .mapToObj(eventFactory)
                .flatMap(event -> policy.handleEvent(event, nowMillis).stream())
                .filter(PolicyAction.StartAttempt.class::isInstance)
                .count();
    }
}
