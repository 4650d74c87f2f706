package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.consensus.Member;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.AdminApi;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@code newNode} to the Raft group in place of another node. Both steps can be repeated.
 *
 * @param membership the group afterwards
 */
public record NodeReplacement(
        NodeSpec newNode,
        List<Member> previousMembers,
        AdminApi.Membership membership,
        @Nullable WitnessPolicy witnesses) {
    public static NodeReplacement planReplacement(AdminApi.Overview overview, String oldId, NodeSpec newNode) {
        checkArgument(
                !oldId.equals(newNode.id()),
                "the new node needs a new id; to keep '%s', start that node with an empty data directory",
                oldId);
        checkArgument(
                overview.members().contains(newNode.toMember())
                        || overview.members().stream()
                                .anyMatch(member -> member.id().equals(oldId)),
                "origin node '%s' does not exist",
                oldId);
        for (MirrorRecord mirror : overview.mirrors()) {
            // Volunteers choose their ids, and an audit tells nodes apart only by id.
            checkArgument(
                    !mirror.entry().id().equals(newNode.id())
                            && !mirror.entry().url().equals(newNode.toAddress().url()),
                    "mirror '%s' has the new node's id or url; choose another, or revoke that mirror",
                    mirror.entry().id());
        }
        Set<String> excludedIds = Set.of(oldId, newNode.id());
        List<Member> remaining = overview.members().stream()
                .filter(member -> !excludedIds.contains(member.id()))
                .toList();
        checkArgument(
                remaining.size() == overview.members().size() - 1, "origin node '%s' already exists", newNode.id());
        return new NodeReplacement(
                newNode,
                overview.members(),
                new AdminApi.Membership(
                        Stream.concat(remaining.stream(), Stream.of(newNode.toMember()))
                                .toList(),
                        Stream.concat(
                                        overview.origins().stream()
                                                .filter(origin -> !excludedIds.contains(origin.id())),
                                        Stream.of(newNode.toAddress()))
                                .toList()),
                overview.witnesses());
    }

    /** Writes the new node's directory, unless it was written for an equal {@code newNode}, and returns it. */
    public Path writeNodeDirectory(NetworkFiles network, long maxShardBytes) throws IOException {
        NodeFiles files = network.getNodeFiles(newNode.id());
        Path specFile = files.directory().resolve("node-spec.json");
        if (!Files.exists(specFile)
                || !JsonFiles.readFile(specFile, NodeSpec.class).equals(newNode)) {
            NodeProvisioner.load(network)
                    .withCurrentSettings(maxShardBytes, witnesses)
                    .writeNodeDirectory(files, newNode, membership.members());
            JsonFiles.writeFile(specFile, newNode);
        }
        return files.directory();
    }
}
