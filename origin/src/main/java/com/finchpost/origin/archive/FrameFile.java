package com.finchpost.origin.archive;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/** An open base or segment: frames of {@code u32 length || encrypted content}, each bound to its archive, file and offset. */
final class FrameFile implements AutoCloseable {
    private static final int MAX_FRAME_BYTES = 2 * LogBatch.MAX_CONTENT_BYTES;

    private final FileChannel channel;
    private final ArchiveKey key;
    private final String contextPrefix;

    FrameFile(Path file, UUID archiveId, ArchiveKey key, OpenOption... options) throws IOException {
        this.key = key;
        contextPrefix = archiveId + "/" + file.getFileName() + "/";
        channel = FileChannel.open(file, options);
    }

    long getOffset() throws IOException {
        return channel.position();
    }

    void setOffset(long offset) throws IOException {
        channel.position(offset);
    }

    /** Removes a torn tail after {@code offset}, and continues there. */
    void truncateAt(long offset) throws IOException {
        channel.truncate(offset).position(offset);
    }

    void writeFrame(byte[] content) throws IOException {
        byte[] sealed = key.encryptBytes(content, contextPrefix + getOffset());
        ByteBuffer[] frame = {ByteBuffer.wrap(Ints.toByteArray(sealed.length)), ByteBuffer.wrap(sealed)};
        while (frame[1].hasRemaining()) {
            channel.write(frame);
        }
    }

    void syncFrames() throws IOException {
        channel.force(false);
    }

    /** Returns empty if no complete and authentic frame starts at the offset, which is then undefined. */
    Optional<byte[]> tryReadFrame() throws IOException {
        String context = contextPrefix + getOffset();
        InputStream input = Channels.newInputStream(channel);
        byte[] header = input.readNBytes(Integer.BYTES);
        int length = header.length == Integer.BYTES ? Ints.fromByteArray(header) : -1;
        if (length < 0 || length > MAX_FRAME_BYTES || length > channel.size() - getOffset()) {
            return Optional.empty();
        }
        byte[] sealed = new byte[length];
        return input.readNBytes(sealed, 0, length) == length ? key.decryptBytes(sealed, context) : Optional.empty();
    }

    byte[] readFrame() throws IOException {
        long offset = getOffset();
        long size = channel.size();
        return tryReadFrame()
                .orElseThrow(() -> new IOException("no authentic frame starts at byte " + offset + " of " + size));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
