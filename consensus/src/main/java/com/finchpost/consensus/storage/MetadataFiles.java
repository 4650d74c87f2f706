package com.finchpost.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Guards the term file and the membership file, which Ratis replaces with a partial copy when a write fails. */
final class MetadataFiles {
    static final String TERM_FILE_NAME = "raft-meta";
    static final String MEMBERSHIP_FILE_NAME = "raft-meta.conf";

    /** Far more elections than can pass without leaving an entry in this node's log. */
    static final long SKIPPED_TERM_COUNT = 1_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(MetadataFiles.class);

    // A line without its line feed may be cut short.
    private static final Pattern TERM_LINE = Pattern.compile("(?m)^term=([0-9]{1,18})\n");
    private static final Pattern VOTE_LINE = Pattern.compile("(?m)^votedFor=.*\n");

    private MetadataFiles() {}

    static void writeTermFile(Path directory, long term) throws IOException {
        DurableFiles.writeFile(directory.resolve(TERM_FILE_NAME), ("term=" + term + "\nvotedFor=\n").getBytes(UTF_8));
    }

    /**
     * Replaces a partial term file. Disks fill together, so several nodes can lose their votes at once, which is more than
     * VoteGate covers. The node therefore skips every term that it may have voted in, at the cost of one election.
     * A second loss before any entry is logged can lead to the same term again, and then only the gate prevents a second vote.
     */
    static void repairTermFile(Path directory, long lastLoggedTerm) throws IOException {
        String content = new String(Files.readAllBytes(directory.resolve(TERM_FILE_NAME)), UTF_8);
        Matcher termLine = TERM_LINE.matcher(content);
        boolean hasTerm = termLine.find();
        if (!hasTerm || !VOTE_LINE.matcher(content).find()) {
            long term = Math.max(lastLoggedTerm, hasTerm ? Long.parseLong(termLine.group(1)) : 0) + SKIPPED_TERM_COUNT;
            LOG.warn("The term file in {} is incomplete; continuing at term {}", directory, term);
            writeTermFile(directory, term);
        }
    }

    /** Deletes a partial membership file. The failed write stopped the node at that entry, so the log still has it. */
    static void discardPartialMembershipFile(Path directory) throws IOException {
        Path file = directory.resolve(MEMBERSHIP_FILE_NAME);
        if (Files.exists(file) && !isMembershipEntry(Files.readAllBytes(file))) {
            LOG.warn("Deleting the incomplete membership file {}", file);
            Files.delete(file);
        }
    }

    private static boolean isMembershipEntry(byte[] content) {
        try {
            return LogEntryProto.parseFrom(content).hasConfigurationEntry();
        } catch (InvalidProtocolBufferException _) {
            return false;
        }
    }
}
