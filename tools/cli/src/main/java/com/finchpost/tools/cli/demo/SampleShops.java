package com.finchpost.tools.cli.demo;

import com.finchpost.origin.setup.NetworkFiles;
import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The demo's shop pages, their records, and an extension build that is configured for the demo's network. */
final class SampleShops {
    private final Path webDirectory =
            Path.of(System.getProperty("finchpost.home", "."), "web").toAbsolutePath();
    private final Path shopsDirectory = webDirectory.resolve("extension/sample-shops");

    InputStream openRecords() throws IOException {
        return Files.newInputStream(shopsDirectory.resolve("records.jsonl"));
    }

    void startServing(NetworkFiles network, PrintWriter output) throws IOException, InterruptedException {
        output.println("\n8. The browser extension\nSample pages:");
        Set<String> authorities = servePages();
        authorities.forEach(authority -> output.println("  http://" + authority + "/"));
        String formUrl = "http://review-form.localhost:%d/?company={company}"
                .formatted(HostAndPort.fromString(authorities.iterator().next()).getPort());
        Path extensionDirectory = network.directory().resolve("extension");
        try {
            if (!Files.exists(webDirectory.resolve("node_modules"))) {
                runNpm("ci");
            }
            runNpm(
                    "run",
                    "build",
                    "--",
                    "--config",
                    network.getClientConfigFile().toString(),
                    "--write-review-url",
                    formUrl,
                    "--report-review-url",
                    formUrl + "&review={review}",
                    "--output",
                    extensionDirectory.toString());
        } catch (IOException e) {
            output.println(
                    "The extension was not built, which needs a source checkout and Node.js 20: " + e.getMessage());
            return;
        }
        output.printf(
                "Chromium: chrome://extensions > Developer mode > Load unpacked > %s%n",
                extensionDirectory.resolve("chromium"));
        output.printf(
                "Firefox: about:debugging > This Firefox > Load Temporary Add-on > %s%n",
                extensionDirectory.resolve("firefox/manifest.json"));
    }

    /** Serves each shop's directory as {@code NAME.localhost}, which browsers resolve to loopback. */
    private Set<String> servePages() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        Map<String, HttpHandler> handlersByAuthority = new TreeMap<>();
        try (Stream<Path> entries = Files.list(shopsDirectory)) {
            entries.filter(Files::isDirectory)
                    .forEach(shop -> handlersByAuthority.put(
                            shop.getFileName() + ".localhost:"
                                    + server.getAddress().getPort(),
                            SimpleFileServer.createFileHandler(shop)));
        }
        HttpHandler index = SimpleFileServer.createFileHandler(shopsDirectory);
        server.createContext(
                "/",
                exchange -> handlersByAuthority
                        .getOrDefault(
                                String.valueOf(exchange.getRequestHeaders().getFirst("Host")), index)
                        .handle(exchange));
        server.start();
        return handlersByAuthority.keySet();
    }

    private void runNpm(String... arguments) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(Stream.concat(Stream.of("npm", "--silent"), Stream.of(arguments))
                        .toList())
                .directory(webDirectory.toFile())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (process.waitFor() != 0) {
            throw new IOException("npm " + arguments[0] + " exited with status " + process.exitValue());
        }
    }
}
