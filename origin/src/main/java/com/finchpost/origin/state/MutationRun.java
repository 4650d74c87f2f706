package com.finchpost.origin.state;

import com.finchpost.protocol.codec.BlockFragment;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.JoinableFragments;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.MutationCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive mutations of one shard, encoded as in a shard delta.
 *
 * @param fragment the compressed {@code content}, if a log entry supplied it
 */
record MutationRun(Bytes content, @Nullable BlockFragment fragment) {
    static MutationRun of(List<Mutation> mutations) {
        return new MutationRun(Bytes.wrap(MutationCodec.encodeWithoutCount(mutations)), null);
    }

    BlockFragment compressContent() {
        return fragment != null ? fragment : JoinableFragments.compress(content.array());
    }
}
