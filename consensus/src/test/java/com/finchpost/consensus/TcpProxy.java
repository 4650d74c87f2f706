package com.finchpost.consensus;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Forwards loopback connections with a delay, or discards their bytes while it is blocked. */
final class TcpProxy implements AutoCloseable {
    private record Packet(long dueNanos, ByteString content) {}

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Duration oneWayDelay;
    private volatile boolean blocked;
    private long linkFreeNanos = System.nanoTime();
    /** Shared by all connections and both directions. */
    volatile long bytesPerSecond = Long.MAX_VALUE;
    /** A larger packet and all that follow it on its connection are lost, as in a path-MTU black hole. */
    volatile int maxPacketBytes = Integer.MAX_VALUE;

    TcpProxy(int targetPort, Duration oneWayDelay) throws IOException {
        this.oneWayDelay = oneWayDelay;
        startThread(() -> {
            while (true) {
                Socket client = listener.accept();
                startThread(() -> {
                    try (client;
                            Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
                        startThread(() -> forwardBytes(target, client));
                        return forwardBytes(client, target);
                    }
                });
            }
        });
    }

    private Void forwardBytes(Socket source, Socket target) throws IOException {
        LinkedBlockingQueue<Packet> packets = new LinkedBlockingQueue<>();
        target.setTcpNoDelay(true);
        Thread writer = startThread(() -> {
            while (true) {
                Packet packet = packets.take();
                Thread.sleep(Duration.ofNanos(packet.dueNanos() - System.nanoTime()));
                Thread.sleep(reserveLink(packet.content().size()));
                packet.content().writeTo(target.getOutputStream());
            }
        });
        try (source;
                target) {
            byte[] buffer = new byte[65536];
            boolean bytesLost = false;
            for (int count = source.getInputStream().read(buffer);
                    count > 0;
                    count = source.getInputStream().read(buffer)) {
                if (count > maxPacketBytes) {
                    source.getInputStream().transferTo(OutputStream.nullOutputStream());
                } else if (blocked) {
                    bytesLost = true;
                } else if (bytesLost) {
                    break;
                } else {
                    packets.add(new Packet(
                            System.nanoTime() + oneWayDelay.toNanos(), ByteString.copyFrom(buffer, 0, count)));
                }
            }
        } finally {
            writer.interrupt();
        }
        return null;
    }

    /** Returns the time until the link has sent the bytes that precede these. */
    private synchronized Duration reserveLink(int byteCount) {
        long nowNanos = System.nanoTime();
        long waitNanos = Math.max(linkFreeNanos - nowNanos, 0);
        linkFreeNanos = nowNanos + waitNanos + byteCount * 1_000_000_000L / bytesPerSecond;
        return Duration.ofNanos(waitNanos);
    }

    private static Thread startThread(Callable<Void> task) {
        return Thread.startVirtualThread(new FutureTask<>(task));
    }

    String getAddress() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    void setBlocked(boolean blocked) {
        this.blocked = blocked;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
