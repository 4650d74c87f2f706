package com.finchpost.origin.control;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.trust.TrustRoot;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A log entry that changes the {@link ControlState}. Decisions that need a clock, the network or a heuristic are made
 * before the entry is proposed, so applying it is deterministic, also across releases.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface ControlCommand
        permits OperatorCommand,
                RegisterMirror,
                SplitCommand,
                ControlCommand.RotateKey,
                ControlCommand.SetOrigins,
                ControlCommand.RecordAudits,
                ControlCommand.RaiseWeights,
                ControlCommand.AssignShards {
    /** Returns the new state, or throws {@link IllegalArgumentException} with the reason for refusing the command. */
    ControlState applyTo(ControlState state);

    /** Switches the key epoch, starting with the next seal. */
    @JsonTypeName("rotate_key")
    record RotateKey(KeyEpoch next) implements ControlCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            TrustRoot current = state.keyEpochs().getLast().decodeTrustRoot();
            TrustRoot successor = next.decodeTrustRoot();
            if (current.policy().equals(successor.policy())) {
                return state;
            }
            KeyEpoch.checkSuccessor(state.listTrustRoots(), successor);
            return state.withKeyEpoch(next);
        }
    }

    @JsonTypeName("set_origins")
    record SetOrigins(List<NodeAddress> origins) implements ControlCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            return state.withOrigins(origins);
        }
    }

    /** Sets the status of audited mirrors. Only an operator reinstates a delisted one. */
    @JsonTypeName("record_audits")
    record RecordAudits(List<AuditResult> results, long nowMillis) implements ControlCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            Map<String, MirrorRecord> mirrors = new TreeMap<>(state.mirrors());
            for (AuditResult result : results) {
                MirrorRecord mirror = mirrors.get(result.mirrorId());
                if (mirror != null
                        && mirror.entry().url().equals(result.url())
                        && mirror.entry().status() != DirectoryEntry.Status.DELISTED) {
                    mirrors.put(result.mirrorId(), mirror.withStatus(result.status(), nowMillis, result.reason()));
                }
            }
            return state.withMirrors(mirrors);
        }
    }

    /** Raises weights in {@link SlowStart}, at most to their targets. It needs log format 6. */
    @JsonTypeName("raise_weights")
    record RaiseWeights(Map<String, Integer> weightsByKey, long nowMillis) implements ControlCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            return state.withMirrors(Maps.transformValues(state.mirrors(), mirror -> {
                SlowStart slowStart = mirror.getSlowStart();
                int weight = weightsByKey.getOrDefault(mirror.entry().key(), 0);
                return slowStart == null || weight <= mirror.entry().weight()
                        ? mirror
                        : mirror.withWeightLimit(weight, new SlowStart(slowStart.targetWeight(), nowMillis));
            }));
        }
    }

    /** Replaces assignments. {@code shardCount} is that of the {@link Sharding} for which they were planned. */
    @JsonTypeName("assign_shards")
    record AssignShards(
            Map<String, List<Integer>> shardsByMirror,
            @Nullable Integer shardCount) implements ControlCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            if (!Objects.equals(shardCount, state.sharding().shardCount())) {
                return state;
            }
            Map<String, MirrorRecord> mirrors = new TreeMap<>(state.mirrors());
            shardsByMirror.forEach(
                    (id, shards) -> mirrors.computeIfPresent(id, (_, mirror) -> mirror.withShards(shards)));
            return state.withMirrors(mirrors);
        }
    }
}
