package org.skyshard.common.client;

import com.google.common.base.Splitter;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive bytes of a result file, or a link to them. docs/tap.md describes the encoding. */
public sealed interface ResultSegment {
    String MEDIA_TYPE = "application/vnd.skyshard.segments.v1";
    int END_KIND = 0;
    int BYTES_KIND = 1;
    int LINK_KIND = 2;

    record Bytes(ByteBuffer bytes) implements ResultSegment {}

    /**
     * @param checksum the CRC32C of the bytes
     * @param target the path and query, which are valid under each of {@code baseUrls}
     */
    record Link(int byteCount, int checksum, String target, List<String> baseUrls) implements ResultSegment {}

    /** Leaves the position of {@code bytes} unchanged. */
    static void writeBytes(ByteBuffer bytes, DataOutputStream output) throws IOException {
        if (bytes.hasRemaining()) {
            output.writeByte(BYTES_KIND);
            output.writeInt(bytes.remaining());
            Channels.newChannel(output).write(bytes.duplicate());
        }
    }

    static void writeLink(Link link, DataOutputStream output) throws IOException {
        output.writeByte(LINK_KIND);
        output.writeInt(link.byteCount());
        output.writeInt(link.checksum());
        output.writeUTF(link.target());
        output.writeUTF(String.join(" ", link.baseUrls()));
    }

    static void writeEnd(DataOutputStream output) throws IOException {
        output.writeByte(END_KIND);
    }

    /** Returns null at the end marker, and throws if the input ends before it. */
    static @Nullable ResultSegment readSegment(DataInputStream input) throws IOException {
        int kind = input.readUnsignedByte();
        return switch (kind) {
            case END_KIND -> null;
            case BYTES_KIND -> {
                byte[] bytes = new byte[input.readInt()];
                input.readFully(bytes);
                yield new Bytes(ByteBuffer.wrap(bytes));
            }
            case LINK_KIND ->
                new Link(
                        input.readInt(),
                        input.readInt(),
                        input.readUTF(),
                        Splitter.on(' ').splitToList(input.readUTF()));
            default -> throw new IOException("a segment of the result has the unknown kind " + kind);
        };
    }
}
