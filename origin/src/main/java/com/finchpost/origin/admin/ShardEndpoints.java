package com.finchpost.origin.admin;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.control.SplitCommand;
import com.finchpost.origin.directory.ShardSplitter;
import com.finchpost.server.Handler;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import java.util.concurrent.Executor;

/** The admin API of shard splits. Every route answers with the status after it. */
public record ShardEndpoints(ReplicatedState state, ShardSplitter splitter) {
    static final String STATUS_PATH = "/v1/admin/shards";
    static final String SPLIT_PATH = "/v1/admin/shards/split";
    static final String CANCEL_PATH = "/v1/admin/shards/cancel-split";
    private static final int MAX_BODY_BYTES = 1024;

    /** With {@code force}, the split does not wait for mirrors. */
    record SplitRequest(int shardCount, boolean force) {}

    public void registerRoutes(Router router, Executor executor) {
        router.get(STATUS_PATH, TrafficClass.OPERATIONS, Handler.ofBlocking(executor, this::getStatus));
        router.post(
                SPLIT_PATH, TrafficClass.OPERATIONS, MAX_BODY_BYTES, Handler.ofBlocking(executor, this::requestSplit));
        router.post(
                CANCEL_PATH, TrafficClass.OPERATIONS, MAX_BODY_BYTES, Handler.ofBlocking(executor, this::cancelSplit));
    }

    private Response getStatus(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.VIEWER);
        return JsonBodies.createResponse(splitter.getStatus());
    }

    private Response requestSplit(Request request) throws InterruptedException {
        Credential operator = state.authenticateAfterBarrier(request, Credential.Role.OPERATOR);
        SplitRequest split = JsonBodies.decodeRequest(request, SplitRequest.class);
        if (split.shardCount() != state.requireLayout(state.requireControl()).shardCount()) {
            commitCommand(splitter.createRequest(split.shardCount()), operator, request);
            if (split.force()) {
                commitCommand(new SplitCommand.ExecuteSplit(split.shardCount()), operator, request);
            }
        }
        return getStatus(request);
    }

    private Response cancelSplit(Request request) throws InterruptedException {
        commitCommand(
                new SplitCommand.CancelSplit(),
                state.authenticateAfterBarrier(request, Credential.Role.OPERATOR),
                request);
        return getStatus(request);
    }

    private void commitCommand(ControlCommand command, Credential operator, Request request)
            throws InterruptedException {
        state.commitCommand(command, operator, CommandIds.deriveId(request, command));
    }
}
