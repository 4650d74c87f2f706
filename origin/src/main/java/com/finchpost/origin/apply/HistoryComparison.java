package com.finchpost.origin.apply;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.finchpost.consensus.Member;
import com.finchpost.origin.apply.ManifestHistory.Entry;
import com.finchpost.protocol.codec.Json;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Compares this node's {@link ManifestHistory} with those of all members. A node stops only if a majority shares another
 * history, so its data can then be deleted without loss. The leader's history has no more weight than any other.
 */
public final class HistoryComparison {
    public static final Duration INTERVAL = Duration.ofMillis(500);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    /** Precedes a version in a peer request. */
    private static final byte REQUEST_TAG = 4;

    private static final int REQUEST_BYTES = 1 + Long.BYTES;

    /** A disputed leader seals nothing, but another member may be able to. */
    private static final int MAX_DISPUTED_ROUNDS_AS_LEADER = 10;

    private final ReplicatedState state;
    private final ManifestHistory history;
    private int disputedRoundCount;

    public HistoryComparison(ReplicatedState state) {
        this.state = state;
        history = state.machine().getHistory();
    }

    static boolean isRequest(byte[] message) {
        return message.length == REQUEST_BYTES && message[0] == REQUEST_TAG;
    }

    static byte[] createReply(ManifestHistory history, byte[] request) {
        return history.findEntryThrough(ByteBuffer.wrap(request).getLong(1))
                .map(Json::encode)
                .orElse(new byte[0]);
    }

    public void compareWithMembers() {
        Entry own = history.findEntryThrough(Long.MAX_VALUE).orElse(null);
        if (own == null) {
            return;
        }
        List<Member> members = state.log().getStatus().members();
        if (members.size() == 1) {
            if (history.isDisputed()) {
                stopNode("the log names a manifest that this node has not computed");
            }
            return;
        }
        List<Entry> entries = fetchEntries(members, own.version());
        entries.stream()
                .filter(history::contradicts)
                .collect(groupingBy(identity(), counting()))
                .forEach((entry, memberCount) -> {
                    history.disputeVersion(entry.version());
                    if (memberCount > members.size() / 2) {
                        stopNode("%d of %d nodes share another manifest of version %d"
                                .formatted(memberCount, members.size(), entry.version()));
                    }
                });
        entries.stream()
                .filter(history::contains)
                .map(Entry::version)
                .sorted(Comparator.reverseOrder())
                .skip(members.size() / 2)
                .findFirst()
                .ifPresent(history::confirmVersion);
        disputedRoundCount = history.isDisputed() ? disputedRoundCount + 1 : 0;
        if (disputedRoundCount == MAX_DISPUTED_ROUNDS_AS_LEADER) {
            disputedRoundCount = 0;
            state.log().transferLeadership();
        }
    }

    /** Returns the latest entry up to {@code version} of each member that replies, this node included. */
    private List<Entry> fetchEntries(List<Member> members, long version) {
        byte[] request = ByteBuffer.allocate(REQUEST_BYTES)
                .put(REQUEST_TAG)
                .putLong(version)
                .array();
        List<CompletableFuture<Optional<Entry>>> replies = members.stream()
                .map(member -> state.log()
                        .sendRequest(member.id(), request, REQUEST_TIMEOUT)
                        .thenApply(reply -> Optional.of(Json.decode(reply, Entry.class)))
                        .exceptionally(_ -> Optional.empty()))
                .toList();
        return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }

    private void stopNode(String evidence) {
        state.machine().handleFatalError(new IllegalStateException(evidence + "; this node's state has diverged"));
    }
}
