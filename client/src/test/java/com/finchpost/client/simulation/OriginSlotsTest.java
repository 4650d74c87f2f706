package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.Failure;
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
            PolicyParameters.DEFAULT, new NodeDirectory(List.of(ORIGIN), List.of()), null, null, 1, 0);

    @Test
    void eightOf64SlotsAreReservedForRepeatedAttempts() {
        Failure failure = Failure.of(Failure.Kind.UNREACHABLE);
        assertThat(countAttempts(0, 20, PolicyEvent.LookupStarted::new, 0)).isEqualTo(20);
        assertThat(countAttempts(0, 20, id -> new PolicyEvent.Failed(id, ORIGIN, failure), 0))
                .isZero();

        // The node's backoff has ended, and new lookups precede the timers of the failed ones.
        long firstAttemptCount = countAttempts(20, 120, PolicyEvent.LookupStarted::new, 4_000);
        long repeatedAttemptCount = countAttempts(0, 20, PolicyEvent.TimerFired::new, 4_000);

        assertThat(repeatedAttemptCount).isEqualTo(8);
        assertThat(firstAttemptCount).isEqualTo(56);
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
