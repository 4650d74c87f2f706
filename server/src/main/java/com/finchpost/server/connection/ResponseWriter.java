package com.finchpost.server.connection;

import com.finchpost.server.Response;
import io.netty.channel.ChannelFuture;

/** Writes one exchange's response in an HTTP version. Each future completes when the socket has accepted the bytes. */
interface ResponseWriter {
    /** Writes a complete response; only its head unless {@code includeBody}. */
    ChannelFuture writeResponse(Response response, boolean includeBody);

    /** Writes the head of a streamed response. */
    ChannelFuture writeStreamHead(Response response);

    /** Writes part of a streamed body. An empty {@code chunk} ends the body. */
    ChannelFuture writeChunk(byte[] chunk);

    /** Ends the response so that the client sees it as incomplete. */
    void abortResponse();

    /** Called after the last byte of the response is written. */
    void onResponseWritten();
}
