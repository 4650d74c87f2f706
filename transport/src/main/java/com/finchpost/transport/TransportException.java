package com.finchpost.transport;

import java.io.IOException;

/** A request that ended without a complete response. It has no stack trace, since failing peers are routine. */
public final class TransportException extends IOException {
    private static final long serialVersionUID = 1;

    /** Why a request failed. */
    public enum Reason {
        /** The URL is malformed or the address policy forbids it. Nothing was sent. */
        ADDRESS_REFUSED,
        /** Name resolution, the TCP connection or the TLS handshake failed. Nothing was sent. */
        CONNECT_FAILED,
        /** The server closed the connection before TLS was established, as an overloaded node does. Nothing was sent. */
        HANDSHAKE_CLOSED,
        /** The node's monthly traffic cap is exhausted. Nothing was sent. */
        TRAFFIC_CAP,
        /** This process has no resolver thread or socket, or cannot reach its own proxy. Nothing was sent. */
        LOCAL_FAILURE,
        /** The connection or stream ended early, or the server violated HTTP. */
        CONNECTION_LOST,
        TIMEOUT,
        RESPONSE_TOO_LARGE,
        /** The request's {@link MemoryAccount} refused the response body. The server may be blameless. */
        MEMORY_REFUSED,
        /** The transport was closed. */
        CLOSED
    }

    private final Reason reason;

    public TransportException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    /** Returns whether {@code message}, which may have come from another node, is of a certificate without a trusted chain. */
    public static boolean namesUntrustedChain(String message) {
        return message.contains("SunCertPathBuilderException");
    }

    public Reason getReason() {
        return reason;
    }

    /** Returns whether the cause is in this process, so that the failure says nothing about the server. */
    public boolean isLocal() {
        return switch (reason) {
            case TRAFFIC_CAP, LOCAL_FAILURE, MEMORY_REFUSED, CLOSED -> true;
            case ADDRESS_REFUSED, CONNECT_FAILED, HANDSHAKE_CLOSED, CONNECTION_LOST, TIMEOUT, RESPONSE_TOO_LARGE ->
                false;
        };
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
