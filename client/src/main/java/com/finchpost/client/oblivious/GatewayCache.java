package com.finchpost.client.oblivious;

import com.finchpost.client.state.HintStore;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The verified gateways of the relays that a client used last. They outlive the process. Thread-safe. */
final class GatewayCache {
    private static final String HINT_KEY = "gateways";
    private static final int MAX_RELAY_COUNT = 8;

    /** A gateway and its {@code gateway_key}. */
    record Gateway(NodeAddress address, String operator, String key) {}

    /** One relay's gateways on {@code day}, in this client's order, as signed in {@code keyEpoch}. */
    record RelayEntry(String relayUrl, String operator, long day, long keyEpoch, List<Gateway> gateways) {}

    record StoredRelays(List<RelayEntry> relays) {}

    private final HintStore hints;

    /** Guarded by this. The most recently used relay is last. */
    private final List<RelayEntry> entries = new ArrayList<>();

    GatewayCache(HintStore hints) {
        this.hints = hints;
        hints.loadHint(HINT_KEY, StoredRelays.class).ifPresent(stored -> entries.addAll(stored.relays()));
    }

    /** A later key epoch may follow the theft of the key that signed an entry. */
    synchronized Optional<RelayEntry> findEntry(NodeAddress relay, long day, long keyEpoch) {
        Optional<RelayEntry> found = entries.stream()
                .filter(entry ->
                        entry.relayUrl().equals(relay.url()) && entry.day() == day && entry.keyEpoch() >= keyEpoch)
                .findFirst();
        found.ifPresent(entry -> {
            entries.remove(entry);
            entries.add(entry);
        });
        return found;
    }

    synchronized void putEntry(RelayEntry entry) {
        entries.removeIf(other -> other.relayUrl().equals(entry.relayUrl()));
        entries.add(entry);
        if (entries.size() > MAX_RELAY_COUNT) {
            entries.removeFirst();
        }
        saveEntries();
    }

    /** Makes {@code gateway} the last choice. */
    void demoteGateway(RelayEntry entry, Gateway gateway) {
        List<Gateway> gateways = Stream.concat(
                        entry.gateways().stream().filter(other -> !other.equals(gateway)), Stream.of(gateway))
                .toList();
        putEntry(new RelayEntry(entry.relayUrl(), entry.operator(), entry.day(), entry.keyEpoch(), gateways));
    }

    synchronized void removeEntry(NodeAddress relay) {
        if (entries.removeIf(entry -> entry.relayUrl().equals(relay.url()))) {
            saveEntries();
        }
    }

    private void saveEntries() {
        hints.saveHint(HINT_KEY, new StoredRelays(List.copyOf(entries)));
    }
}
