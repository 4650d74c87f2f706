package com.finchpost.benchmark.mirror;

import static java.util.Objects.requireNonNull;

import com.finchpost.transport.CloseOnException;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.TlsSettings;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The roofline peer: Netty's cheapest stock HTTP/2 interface, answering from direct buffers that it loads at start. It
 * has no proofs, versions, limits or metrics. Arguments: port, certificate file, key file, answer directory.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class BareNettyServer extends Http2FrameAdapter {
    private final Map<AsciiString, ByteBuf> answersByPath;
    private final Http2ConnectionHandler handler;

    private BareNettyServer(Map<AsciiString, ByteBuf> answersByPath) {
        this.answersByPath = answersByPath;
        handler = new Http2ConnectionHandlerBuilder()
                .server(true)
                .frameListener(this)
                .build();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        SslContext tls = TlsSettings.buildReferenceCountedContext(SslContextBuilder.forServer(
                Path.of(arguments[1]).toFile(), Path.of(arguments[2]).toFile()));
        Map<AsciiString, ByteBuf> answers = loadAnswers(Path.of(arguments[3]));
        new ServerBootstrap()
                .group(EventLoops.create().getGroup())
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        tls.newHandler(channel.alloc()),
                                        new BareNettyServer(answers).handler,
                                        CloseOnException.INSTANCE);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0]))
                .sync()
                .channel()
                .closeFuture()
                .sync();
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers request,
            int streamDependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream) {
        ByteBuf answer = requireNonNull(answersByPath.get(AsciiString.of(request.path())));
        Http2Headers headers = new DefaultHttp2Headers(false)
                .status(HttpResponseStatus.OK.codeAsText())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, answer.readableBytes());
        handler.encoder().writeHeaders(context, streamId, headers, 0, false, context.newPromise());
        handler.encoder().writeData(context, streamId, answer.retainedDuplicate(), 0, true, context.newPromise());
    }

    private static Map<AsciiString, ByteBuf> loadAnswers(Path directory) throws IOException {
        Map<AsciiString, ByteBuf> answers = new HashMap<>();
        try (var files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                byte[] answer = Files.readAllBytes(file);
                answers.put(
                        AsciiString.of("/" + file.getFileName()),
                        Unpooled.directBuffer(answer.length, answer.length).writeBytes(answer));
            }
        }
        return answers;
    }
}
