package com.finchpost.origin.control;

import com.finchpost.protocol.codec.Json;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import java.util.function.Supplier;

/** The JSON bodies of the origin's APIs. */
public final class JsonBodies {
    private JsonBodies() {}

    /** Throws status 400, naming the member and the cause, if the body is not a {@code type}. */
    public static <T> T decodeRequest(Request request, Class<T> type) {
        return validateInput(() -> Json.decode(request.body(), type));
    }

    /** Runs {@code parser}, turning an {@link IllegalArgumentException} into status 400. */
    public static <T> T validateInput(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException e) {
            throw new HttpException(400, e.getMessage());
        }
    }

    public static Response createResponse(Object value) {
        return Response.ofJson(200, Json.encode(value));
    }
}
