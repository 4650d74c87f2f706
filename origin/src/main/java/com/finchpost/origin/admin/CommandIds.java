package com.finchpost.origin.admin;

import com.finchpost.origin.control.ControlCommand;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.server.Request;
import org.jspecify.annotations.Nullable;

/** Identifies the commands of an admin request, so that each applies once however often the request arrives. */
final class CommandIds {
    /** Has the same value in every attempt of one request. */
    static final String HEADER = "idempotency-key";

    private CommandIds() {}

    /** Returns null without a {@link #HEADER}. A request may commit one command of each type. */
    static @Nullable Hash deriveId(Request request, ControlCommand command) {
        String key = request.getHeader(HEADER);
        return key == null
                ? null
                : new ByteWriter()
                        .writeVarintPrefixed(Bytes.ofUtf8(key))
                        .writeVarintPrefixed(Bytes.ofUtf8(
                                Json.MAPPER.valueToTree(command).get("type").stringValue()))
                        .writeBytes(request.body())
                        .digestBytes();
    }
}
