package com.finchpost.origin.config;

import com.finchpost.consensus.Member;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.config.ConfigFormat;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Keeps the log's membership outside {@code data/}, so that a node that loses its data finds the current peers. */
public record KnownMembers(OriginConfig config) {
    private record MembersFile(int format, List<Member> members) {
        static final int FORMAT = 1;

        MembersFile {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    /** Returns the last saved members, or else the configured ones. A configured address takes precedence. */
    List<Member> readMembers() throws IOException {
        Path file = config.getFiles().getMembersFile();
        if (!Files.exists(file)) {
            return config.cluster().members();
        }
        Map<String, Member> configured = indexById(config.cluster().members());
        return JsonFiles.readFile(file, MembersFile.class).members().stream()
                .map(member -> configured.getOrDefault(member.id(), member))
                .toList();
    }

    /** Saves the members of {@code log} if they have changed and include this node. */
    public void saveMembers(ReplicatedLog log) throws IOException {
        if (!log.isCaughtUp()) {
            return;
        }
        List<Member> members = log.getStatus().members();
        var ids = indexById(members).keySet();
        if (ids.contains(config.id()) && !ids.equals(indexById(readMembers()).keySet())) {
            writeMembers(config.getFiles(), members);
        }
    }

    public static void writeMembers(NodeFiles files, List<Member> members) throws IOException {
        JsonFiles.writeFile(files.getMembersFile(), new MembersFile(MembersFile.FORMAT, members));
    }

    private static Map<String, Member> indexById(List<Member> members) {
        return Maps.uniqueIndex(members, Member::id);
    }
}
