package com.finchpost.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class Http2FlowControlTest extends ServerFixture {
    private HttpServer server;
    private DataInputStream input;
    private OutputStream output;

    private record DataFrame(String payload, boolean endsStream) {}

    @BeforeEach
    void requestWithAWindowOfThreeBytes() throws IOException {
        server = startServer(ServerConfig.ofLoopback(0));
        Response response =
                Response.ofBinary("ab".getBytes(US_ASCII), "cde".getBytes(US_ASCII), "fg".getBytes(US_ASCII));
        server.getRouter().get("/", TrafficClass.CLIENT, _ -> response.toFuture());
        Socket socket = openSocket(server, "127.0.0.1");
        input = new DataInputStream(socket.getInputStream());
        output = socket.getOutputStream();
        output.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        // SETTINGS with the initial window size, then a GET.
        sendFrames("000006 04 00 00000000 0004 00000003" + "000003 01 05 00000001 828684");
        assertThat(readDataFrame()).isEqualTo(new DataFrame("abc", false));
    }

    @Test
    void eachWindowUpdateReleasesTheNextBytesAcrossParts() throws IOException {
        sendFrames("000004 08 00 00000001 00000001");
        assertThat(readDataFrame()).isEqualTo(new DataFrame("d", false));

        sendFrames("000004 08 00 00000001 00000100");
        assertThat(readDataFrame()).isEqualTo(new DataFrame("efg", true));
        awaitMetric(server, "finchpost_http_active_requests", 0);
    }

    @Test
    void resetOfABlockedResponseLeavesTheConnectionUsable() throws IOException {
        sendFrames("000004 03 00 00000001 00000008");
        awaitMetric(server, "finchpost_http_active_requests", 0);

        sendFrames("000003 01 05 00000003 828684");
        assertThat(readDataFrame()).isEqualTo(new DataFrame("abc", false));
    }

    private void sendFrames(String hex) throws IOException {
        output.write(HexFormat.of().parseHex(hex.replace(" ", "")));
    }

    private DataFrame readDataFrame() throws IOException {
        while (true) {
            int lengthAndType = input.readInt();
            int flags = input.readByte();
            input.skipNBytes(Integer.BYTES);
            byte[] payload = input.readNBytes(lengthAndType >>> Byte.SIZE);
            if ((byte) lengthAndType == 0) {
                return new DataFrame(new String(payload, US_ASCII), flags == 1);
            }
        }
    }
}
