package com.finchpost.harness.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.harness.cluster.JvmCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class EmulatedNetworkTest {
    private static final int PORT = 8000;
    private static final String NEAR_HOST = EmulatedAddresses.getNodeHost(0, 0);
    private static final String FAR_HOST = EmulatedAddresses.getNodeHost(1, 0);

    @Test
    void kernelTcpRunsOverDelayedAndLossyLinks(@TempDir Path directory) throws Exception {
        Path resultFile = directory.resolve("result");
        List<String> command =
                JvmCommand.buildCommand(List.of(), List.of(Probe.class.getName(), resultFile.toString()));

        assertThat(EmulatedNetwork.runCommand(command, LinkConditions.REFERENCE, 0))
                .isZero();
        assertThat(resultFile).hasContent("passed");
    }

    /** Runs inside the network. It asserts only lower bounds of time, which a busy machine cannot break. */
    static final class Probe {
        static void main(String[] arguments) throws IOException {
            String result = "passed";
            try (var server = new ServerSocket(PORT);
                    var raftServer = new ServerSocket(EmulatedAddresses.REMOTE_PORT)) {
                assertThat(measureTransferMillis(raftServer, NEAR_HOST, 1)).isGreaterThanOrEqualTo(2 * 150);
                checkLinks(server);
            } catch (AssertionError e) {
                result = e.toString();
            }
            Files.writeString(Path.of(arguments[0]), result);
        }

        private static void checkLinks(ServerSocket server) throws IOException {
            assertThat(measureTransferMillis(server, NEAR_HOST, 1)).isGreaterThanOrEqualTo(2 * 30);
            assertThat(measureTransferMillis(server, FAR_HOST, 1)).isGreaterThanOrEqualTo(2 * 150);
            assertThat(measureTransferMillis(server, FAR_HOST, 50_000))
                    .as("more than the initial congestion window")
                    .isGreaterThanOrEqualTo(3 * 150);
            EmulatedNetwork.setConditions(LinkConditions.REFERENCE.withAccessMillis(80));
            assertThat(measureTransferMillis(server, NEAR_HOST, 1)).isGreaterThanOrEqualTo(2 * (30 + 80));
            for (LinkConditions conditions : List.of(
                    LinkConditions.REFERENCE.withLossPercent(100),
                    LinkConditions.REFERENCE.withUnreachableHosts(Set.of(NEAR_HOST)))) {
                EmulatedNetwork.setConditions(conditions);
                assertThatThrownBy(() -> measureTransferMillis(server, NEAR_HOST, 1))
                        .isInstanceOf(SocketTimeoutException.class);
            }
        }

        private static long measureTransferMillis(ServerSocket server, String host, int byteCount) throws IOException {
            long startNanos = System.nanoTime();
            try (var client = new Socket()) {
                client.connect(new InetSocketAddress(InetAddress.ofLiteral(host), server.getLocalPort()), 2000);
                try (Socket accepted = server.accept()) {
                    accepted.getOutputStream().write(new byte[byteCount]);
                    client.getInputStream().skipNBytes(byteCount);
                    long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
                    Process sockets = new ProcessBuilder("ss", "--tcp", "--info", "state", "established").start();
                    assertThat(new String(sockets.getInputStream().readAllBytes(), UTF_8))
                            .contains("cubic")
                            .doesNotContain("bbr");
                    return elapsedMillis;
                }
            }
        }
    }
}
