package com.finchpost.client.oblivious;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.oblivious.GatewayCache.Gateway;
import com.finchpost.client.oblivious.GatewayCache.RelayEntry;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PairSelectorTest {
    private final PairSelector pairs = new PairSelector();

    @Test
    void pendingPairKeepsItsRoles() throws AttemptException {
        var _ = pairs.acquirePair(createEntry(0, 2), List::getFirst, 0);

        assertThatThrownBy(() -> pairs.acquirePair(createEntry(1, 2), List::getFirst, 60_000))
                .isInstanceOf(AttemptException.class);
    }

    @Test
    void otherMirrorOfAGatewaysOperatorIsNoRelay() throws AttemptException {
        Gateway gateway = pairs.acquirePair(createEntry(0, 2), List::getFirst, 0);

        assertThatThrownBy(() -> pairs.checkRelay("https://other.example", gateway.operator(), 0))
                .isInstanceOf(AttemptException.class);
    }

    @Test
    void failedPairIsRepeatedBeforeTheRolesChange() throws AttemptException {
        RelayEntry first = createEntry(0, 2);
        RelayEntry second = createEntry(1, 2);
        for (int count = 0; count < PairSelector.MAX_FAILURE_COUNT; count++) {
            var _ = failAttempt(pairs, first, 0);
            assertThatThrownBy(() -> failAttempt(pairs, second, 0)).isInstanceOf(AttemptException.class);
        }

        assertThatThrownBy(() -> failAttempt(pairs, first, 0)).isInstanceOf(AttemptException.class);
        assertThat(failAttempt(pairs, second, PairSelector.ROLE_TIMEOUT_MILLIS).operator())
                .isEqualTo(first.operator());
    }

    @Test
    void rolesDoNotExpireWhileTheSearchFindsNewPairs() throws AttemptException {
        String gatewayOperator = failAttempt(pairs, createEntry(0, 9), 0).operator();
        RelayEntry blocked = createEntry(1, 9);
        assertThat(blocked.operator()).isEqualTo(gatewayOperator);

        for (int count = 1; count < 8; count++) {
            long nowMillis = count * (PairSelector.ROLE_TIMEOUT_MILLIS - 1);
            assertThatThrownBy(() -> failAttempt(pairs, blocked, nowMillis)).isInstanceOf(AttemptException.class);
            var _ = failAttempt(pairs, createEntry(0, 9), nowMillis);
        }
    }

    @Test
    void rolesDoNotExpireDuringABackoffWhileAPermittedPairIsUntried() throws AttemptException {
        RelayEntry first = createEntry(0, 3);
        RelayEntry blocked = createEntry(1, 3);
        var _ = failAttempt(pairs, first, 0);
        assertThatThrownBy(() -> failAttempt(pairs, blocked, 0)).isInstanceOf(AttemptException.class);

        assertThatThrownBy(() -> failAttempt(pairs, blocked, 20_000)).isInstanceOf(AttemptException.class);

        var _ = failAttempt(pairs, first, 20_000);
        var _ = failAttempt(pairs, blocked, 20_000 + PairSelector.ROLE_TIMEOUT_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void untriedPairOfAnUnavailableRelayKeepsNoRole(boolean hasLongRetryAfter) throws AttemptException {
        RelayEntry first = createEntry(0, 3);
        RelayEntry blocked = createEntry(1, 3);
        Gateway gateway = pairs.acquirePair(first, List::getFirst, 0);
        var _ = pairs.recordFailure(first, gateway, true, hasLongRetryAfter ? 300_000 : 0);
        pairs.releasePair(first, gateway, 0);
        if (!hasLongRetryAfter) {
            pairs.startDirectoryRead(first.relayUrl());
        }
        assertThatThrownBy(() -> failAttempt(pairs, blocked, 0)).isInstanceOf(AttemptException.class);

        var _ = failAttempt(pairs, blocked, PairSelector.ROLE_TIMEOUT_MILLIS);
    }

    @Test
    void relaysOfOneFailingGatewayShareTheirRepetitions() throws AttemptException {
        List<RelayEntry> relays = List.of(createEntry(1, 3), createEntry(2, 3));
        for (int count = 0; count < PairSelector.MAX_FAILURE_COUNT; count++) {
            assertThat(failAttempt(pairs, relays.get(count % 2), 0)).isEqualTo(createGateway(0));
        }

        for (RelayEntry relay : relays) {
            assertThatThrownBy(() -> failAttempt(pairs, relay, 0)).isInstanceOf(AttemptException.class);
        }
    }

    @Test
    void relayKeepsPausingWhileABlockedOneStartsAnAttempt() throws AttemptException {
        RelayEntry first = createEntry(0, 2);
        RelayEntry second = createEntry(1, 2);
        for (int count = 0; count < PairSelector.MAX_FAILURE_COUNT; count++) {
            var _ = failAttempt(pairs, first, 0);
        }
        assertThatThrownBy(() -> pairs.checkRelay(second.relayUrl(), null, 0)).isInstanceOf(AttemptException.class);

        pairs.checkRelay(second.relayUrl(), null, PairSelector.ROLE_TIMEOUT_MILLIS);

        assertThatThrownBy(() -> failAttempt(pairs, first, PairSelector.ROLE_TIMEOUT_MILLIS))
                .isInstanceOf(AttemptException.class);
    }

    @Test
    void silentRelayReleasesItsGateways() throws AttemptException {
        RelayEntry silent = createEntry(0, 9);
        for (int count = 0; count < 2; count++) {
            Gateway gateway = pairs.acquirePair(silent, List::getFirst, 0);
            var _ = pairs.recordFailure(silent, gateway, false, 0);
            pairs.releasePair(silent, gateway, 0);
        }

        assertThatThrownBy(() -> failAttempt(pairs, createEntry(1, 9), 0)).isInstanceOf(AttemptException.class);
        assertThatThrownBy(() -> failAttempt(pairs, silent, 0)).isInstanceOf(AttemptException.class);
        var _ = failAttempt(pairs, createEntry(1, 9), PairSelector.ROLE_TIMEOUT_MILLIS);
    }

    @Test
    void randomSearchTriesEveryPairAndChangesNoRoleBeforeItsTimeout() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            var search = new PairSelector();
            int mirrorCount = 2 + random.nextInt(8);
            Set<List<String>> triedPairs = new HashSet<>();
            Map<String, Long> relayMillis = new HashMap<>();
            Map<String, Long> gatewayMillis = new HashMap<>();
            for (long nowMillis = 0; nowMillis < 120_000; nowMillis += 50) {
                RelayEntry entry = createEntry(random.nextInt(mirrorCount), mirrorCount);
                try {
                    String gatewayOperator =
                            failAttempt(search, entry, nowMillis).operator();
                    long maxMillis = nowMillis - PairSelector.ROLE_TIMEOUT_MILLIS;
                    assertThat(gatewayMillis.getOrDefault(entry.operator(), maxMillis))
                            .isLessThanOrEqualTo(maxMillis);
                    assertThat(relayMillis.getOrDefault(gatewayOperator, maxMillis))
                            .isLessThanOrEqualTo(maxMillis);
                    relayMillis.put(entry.operator(), nowMillis);
                    gatewayMillis.put(gatewayOperator, nowMillis);
                    triedPairs.add(List.of(entry.operator(), gatewayOperator));
                } catch (AttemptException e) {
                    assertThat(e.getFailure().isTemporary()).isTrue();
                }
            }

            assertThat(triedPairs).as("seed %d", seed).hasSize(mirrorCount * (mirrorCount - 1));
        }
    }

    private static Gateway failAttempt(PairSelector search, RelayEntry entry, long nowMillis) throws AttemptException {
        Gateway gateway = search.acquirePair(entry, List::getFirst, nowMillis);
        var _ = search.recordFailure(entry, gateway, true, 0);
        search.releasePair(entry, gateway, nowMillis);
        return gateway;
    }

    /** Each of {@code mirrorCount} mirrors has its own operator, and all others as gateways. */
    private static RelayEntry createEntry(int relayIndex, int mirrorCount) {
        List<Gateway> gateways = IntStream.range(0, mirrorCount)
                .filter(index -> index != relayIndex)
                .mapToObj(PairSelectorTest::createGateway)
                .toList();
        Gateway relay = createGateway(relayIndex);
        return new RelayEntry(relay.address().url(), relay.operator(), 0, 0, gateways);
    }

    private static Gateway createGateway(int index) {
        String id = "mirror-" + index;
        return new Gateway(new NodeAddress(id, "https://" + id + ".example", "europe", 1), "operator-" + index, "");
    }
}
