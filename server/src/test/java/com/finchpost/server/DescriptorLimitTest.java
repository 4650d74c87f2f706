package com.finchpost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.transport.EventLoops;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("integration")
class DescriptorLimitTest extends ServerFixture {
    private static final int DESCRIPTOR_LIMIT = 400;

    /** Prints its port, and after the end of its input the number of times that it could not open a file. */
    static final class ServerProcess {
        static void main(String[] arguments) throws IOException {
            Path directory = Path.of(arguments[0]);
            HttpServer server =
                    HttpServer.create(ServerConfig.ofLoopback(0), directory, NodeRuntime.create(EventLoops.create(2)));
            server.start();
            System.out.println(server.getPort());
            int failureCount = 0;
            do {
                try {
                    Files.writeString(directory.resolve("log"), "entry");
                } catch (IOException _) {
                    failureCount++;
                }
            } while (System.in.available() == 0);
            System.out.println(failureCount);
            Runtime.getRuntime().halt(0);
        }
    }

    @Test
    void idleConnectionsLeaveDescriptorsForFiles() throws Exception {
        Process process = new ProcessBuilder(
                        "prlimit",
                        "--nofile=" + DESCRIPTOR_LIMIT,
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ServerProcess.class.getName(),
                        directory.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        closeAfterTest(process::destroyForcibly);
        BufferedReader output = process.inputReader(UTF_8);
        int port = Integer.parseInt(output.readLine());

        Socket last = null;
        for (int index = 0; index < DESCRIPTOR_LIMIT + 100; index++) {
            InetAddress source = InetAddress.ofLiteral("127.0.1." + (1 + index % 200));
            last = closeAfterTest(new Socket(InetAddress.getLoopbackAddress(), port, source, 0));
        }
        last.setSoTimeout((int) TIMEOUT.toMillis());
        assertThat(last.getInputStream().read()).as("a refused connection").isEqualTo(-1);
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();

        assertThat(output.readLine()).as("failures to open a file").isEqualTo("0");
    }
}
