package com.finchpost.consensus;

import static com.finchpost.fuzz.Oracles.assertJsonRoundTrip;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.consensus.checkpoint.CheckpointExports;
import com.finchpost.consensus.gate.LogReport;
import com.finchpost.consensus.gate.Watermark;
import com.finchpost.consensus.node.Proposer;
import com.finchpost.consensus.peer.PeerRaftSender;
import com.finchpost.protocol.codec.Json;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** The JSON messages between origin nodes. Votes and appends are Ratis's protocol buffers. */
class PeerMessageFuzzTest {
    private static final UUID ID = new UUID(1, 2);
    private static final List<Member> MEMBERS =
            List.of(new Member("origin-0", "origin.example:7000"), new Member("b", "[::1]:7000"));
    private static final List<Object> MESSAGES = List.of(
            new LogReport(ID, new Watermark(3, new LogPosition(2, 90)), Watermark.INITIAL, false, MEMBERS, List.of()),
            new Proposer.Membership(MEMBERS, MEMBERS),
            new PeerRaftSender.CheckpointOffer("origin-0", 3, 80),
            new CheckpointExports.Manifest(
                    ID, ID, "AAAA", List.of(new CheckpointExports.FileEntry("000001.sst", 4096))),
            new CheckpointExports.ChunkRequest(ID, 0, 1024, 16_384),
            ID);

    static Stream<byte[]> listMessages() {
        return MESSAGES.stream().map(Json::encode);
    }

    @MethodSource("listMessages")
    @FuzzTest
    void fuzzPeerMessage(byte[] input) {
        MESSAGES.forEach(message -> assertJsonRoundTrip(input, message.getClass()));
    }
}
