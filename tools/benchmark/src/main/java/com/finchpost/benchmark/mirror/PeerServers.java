package com.finchpost.benchmark.mirror;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.harness.cluster.JvmCommand;
import com.finchpost.harness.cluster.Polling;
import com.finchpost.transport.LoopbackPorts;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs nginx and {@link BareNettyServer} on a directory of answers, with the mirror's certificate. */
final class PeerServers implements AutoCloseable {
    /**
     * One worker per core, which runs as this user. The descriptor cache is as large as the limit allows, and a
     * typical answer takes one file read, one DATA frame and one socket write.
     */
    private static final String NGINX_CONFIG = """
            daemon off;
            user $USER;
            worker_processes $CORES;
            pid nginx.pid;
            events { worker_connections 1000; multi_accept on; }
            http {
                access_log off;
                server_tokens off;
                etag off;
                client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
                uwsgi_temp_path tmp; scgi_temp_path tmp;
                open_file_cache max=$OPEN_FILES inactive=1h;
                open_file_cache_valid 1h;
                output_buffers 1 64k;
                keepalive_requests 1000000000;
                server {
                    listen 127.0.0.1:$PORT ssl http2 reuseport backlog=4096;
                    http2_chunk_size 16k;
                    ssl_protocols TLSv1.3;
                    ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
                    ssl_certificate "$CERTIFICATE";
                    ssl_certificate_key "$KEY";
                    root "$ANSWERS";
                }
            }
            """;

    private static final int NGINX_RESERVED_DESCRIPTORS = 1100;

    private final Path answerDirectory;
    private final Path certificateFile;
    private final Path keyFile;
    private final int coreCount;
    private final List<Process> processes = new ArrayList<>();

    PeerServers(Path answerDirectory, Path certificateFile, Path keyFile, int coreCount) {
        this.coreCount = coreCount;
        this.answerDirectory = answerDirectory;
        this.certificateFile = certificateFile;
        this.keyFile = keyFile;
    }

    /** Returns the options of a measured JVM. The extra compiler threads shorten its warm-up. */
    static List<String> listJvmOptions(int coreCount) {
        return List.of("-XX:ActiveProcessorCount=" + coreCount, "-XX:+UseSerialGC", "-XX:CICompilerCount=9");
    }

    MeasuredServer startNginx() throws IOException {
        int port = LoopbackPorts.findFreePort();
        long descriptorLimit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        Path config = Files.writeString(
                answerDirectory.resolveSibling("nginx.conf"),
                NGINX_CONFIG
                        .replace(
                                "$OPEN_FILES", Long.toString(Math.max(1, descriptorLimit - NGINX_RESERVED_DESCRIPTORS)))
                        .replace("$USER", System.getProperty("user.name"))
                        .replace("$CORES", Integer.toString(coreCount))
                        .replace("$PORT", Integer.toString(port))
                        .replace("$CERTIFICATE", certificateFile.toString())
                        .replace("$KEY", keyFile.toString())
                        .replace("$ANSWERS", answerDirectory.toString()));
        return startServer(
                "nginx",
                port,
                List.of("nginx", "-e", "stderr", "-p", config.getParent() + "/", "-c", config.toString()));
    }

    MeasuredServer startNetty() throws IOException {
        int port = LoopbackPorts.findFreePort();
        List<String> options = new ArrayList<>(JvmCommand.MIRROR_OPTIONS);
        options.addAll(listJvmOptions(coreCount));
        return startServer(
                "netty",
                port,
                JvmCommand.buildCommand(
                        options,
                        List.of(
                                BareNettyServer.class.getName(),
                                Integer.toString(port),
                                certificateFile.toString(),
                                keyFile.toString(),
                                answerDirectory.toString())));
    }

    @Override
    public void close() {
        // After SIGKILL, nginx's workers would keep running.
        processes.forEach(Process::destroy);
        processes.forEach(process -> process.onExit().join());
    }

    private MeasuredServer startServer(String name, int port, List<String> command) throws IOException {
        Path log = answerDirectory.resolveSibling(name + ".log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        processes.add(process);
        Polling.waitUntil(name + " to listen", Duration.ofMinutes(5), () -> {
            checkState(process.isAlive(), "%s exited: %s", name, Files.readString(log));
            try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
                return true;
            } catch (ConnectException _) {
                return false;
            }
        });
        return new MeasuredServer(name, process.toHandle(), "https://127.0.0.1:" + port + "/");
    }
}
