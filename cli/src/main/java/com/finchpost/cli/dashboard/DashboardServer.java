package com.finchpost.cli.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.Json;
import com.google.common.io.Resources;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Serves the page and its data, read-only. Unlike a node's server, it allows no cross-origin reads. */
final class DashboardServer implements AutoCloseable {
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'";

    /** Another name means DNS rebinding. Any port is accepted, because an SSH tunnel may change it. */
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d+)?");

    private final HttpServer server;
    private final Supplier<NetworkSnapshot> snapshots;

    DashboardServer(int port, Supplier<NetworkSnapshot> snapshots) throws IOException {
        this.snapshots = snapshots;
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        } catch (BindException e) {
            throw new IOException("cannot listen on --port " + port + ": " + e.getMessage(), e);
        }
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    String getUrl() {
        return "http://localhost:" + server.getAddress().getPort() + "/";
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        String host = String.valueOf(exchange.getRequestHeaders().getFirst("Host"));
        if (!LOOPBACK_HOST.matcher(host).matches()) {
            sendError(
                    exchange,
                    403,
                    "header Host must be localhost or a loopback address. A reverse proxy must set it so, and must authenticate its users, because the dashboard does not");
        } else if (!exchange.getRequestMethod().equals("GET")) {
            exchange.getResponseHeaders().set("Allow", "GET");
            sendError(exchange, 405, "method must be GET");
        } else {
            switch (exchange.getRequestURI().getPath()) {
                case "/" -> sendResource(exchange, "index.html", "text/html");
                case "/dashboard.js" -> sendResource(exchange, "dashboard.js", "text/javascript");
                case "/dashboard.css" -> sendResource(exchange, "dashboard.css", "text/css");
                case "/snapshot.json" -> sendResponse(exchange, 200, "application/json", Json.encode(snapshots.get()));
                default -> sendError(exchange, 404, "no such path");
            }
        }
    }

    private static void sendError(HttpExchange exchange, int status, String message) throws IOException {
        sendResponse(exchange, status, "text/plain", message.getBytes(UTF_8));
    }

    private static void sendResource(HttpExchange exchange, String name, String mediaType) throws IOException {
        sendResponse(
                exchange, 200, mediaType, Resources.toByteArray(Resources.getResource(DashboardServer.class, name)));
    }

    private static void sendResponse(HttpExchange exchange, int status, String mediaType, byte[] body)
            throws IOException {
        try (exchange) {
            Headers headers = exchange.getResponseHeaders();
            headers.set("Content-Type", mediaType + "; charset=utf-8");
            headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
            headers.set("X-Content-Type-Options", "nosniff");
            headers.set("Cache-Control", "no-store");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
