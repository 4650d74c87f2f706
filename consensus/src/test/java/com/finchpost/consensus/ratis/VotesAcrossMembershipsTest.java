package com.finchpost.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.peer.RaftHandler;
import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VotesAcrossMembershipsTest {
    @Test
    void onlyTheFirstCandidateOfATermGetsTheVoteWhetherKnownOrNot(@TempDir Path root) throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "leader", "candidate", "follower")) {
            RaftHandler handler = UnguardedRatisTest.createHandler(group.startServer("follower"), true);
            long term = 0;
            for (List<String> order : Collections2.permutations(List.of("leader", "candidate", "added", "other"))) {
                var request = group.createVoteRequest(++term, LogPosition.INITIAL).toBuilder();
                for (String id : Iterables.concat(order, order)) {
                    request.getServerRequestBuilder().setRequestorId(ByteString.copyFromUtf8(id));
                    var reply = handler.requestVote(request.build()).getServerReply();
                    assertThat(reply.getSuccess()).as("%s of %s", id, order).isEqualTo(id.equals(order.getFirst()));
                    assertThat(reply.getRequestorId().toStringUtf8()).isEqualTo(id);
                }
            }
        }
    }
}
