package com.finchpost.consensus;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One node's settings.
 *
 * @param clusterId names the history; nodes and directories with another id are refused
 * @param members all voting nodes, this one included; a membership stored in the log takes precedence
 * @param listenAddress {@code host:port} to bind
 * @param dialOverrides member id to the {@code host:port} that this node dials instead of the advertised address
 * @param directory holds the log; its parent holds temporary checkpoints, and must be on the state machine's file system
 * @param runtimeDirectory a directory on tmpfs for the restart marker; when it is null or on another file system, every
 *     start waits for peers
 * @param tls required unless every address is a loopback address
 * @param retainedEntryCount entries that a compaction keeps, and the interval between compactions; both are also limited to 10 KB times this count
 */
public record LogConfig(
        String clusterId,
        String nodeId,
        List<Member> members,
        String listenAddress,
        Map<String, String> dialOverrides,
        Path directory,
        @Nullable Path runtimeDirectory,
        @Nullable PeerTls tls,
        int retainedEntryCount) {
    public static final int DEFAULT_RETAINED_ENTRY_COUNT = 100_000;

    public LogConfig {
        members = List.copyOf(members);
        dialOverrides = Map.copyOf(dialOverrides);
        List<String> ids = members.stream().map(Member::id).toList();
        checkArgument(Set.copyOf(ids).size() == ids.size(), "members %s contain a duplicate id", ids);
        checkArgument(ids.contains(nodeId), "members %s do not contain node id %s", ids, nodeId);
        checkArgument(retainedEntryCount > 0, "retained entry count %s must be positive", retainedEntryCount);
    }
}
