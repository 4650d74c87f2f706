package com.finchpost.consensus.peer;

import com.finchpost.consensus.ReplicatedLog;
import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;

/** The calls between members: unary gRPC methods whose messages are byte arrays. */
public enum PeerMethod {
    PING,
    REQUEST_VOTE,
    APPEND_ENTRIES,
    START_ELECTION,
    REPORT_LOG,
    PROPOSE_ENTRY,
    PROPOSE_MEMBERS,
    OFFER_CHECKPOINT,
    OPEN_CHECKPOINT,
    READ_CHECKPOINT,
    RELEASE_CHECKPOINT,
    REJECT_CHECKPOINT,
    CALL_STATE_MACHINE;

    static final int MAX_MESSAGE_BYTES = ReplicatedLog.MAX_ENTRY_BYTES + (1 << 20);
    /** Large enough for a full batch in one wide-area round trip. */
    static final int FLOW_CONTROL_WINDOW_BYTES = 16 << 20;

    private record ByteArrayMarshaller() implements MethodDescriptor.Marshaller<byte[]> {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream stream) {
            try {
                return stream.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Includes the wire format version, the cluster and the receiver, so a misdirected call finds no handler. */
    static String getServiceName(String clusterId, String receiverId) {
        return "finchpost.consensus.v1." + Hashing.sha256().hashString(clusterId, StandardCharsets.UTF_8) + "."
                + receiverId;
    }

    static MethodDescriptor<byte[], byte[]> createDescriptor(String serviceName, String methodName) {
        return MethodDescriptor.newBuilder(new ByteArrayMarshaller(), new ByteArrayMarshaller())
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(serviceName, methodName))
                .build();
    }
}
