package org.skyshard.cluster.file;

import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** An immutable file. {@code checksum} is the CRC32C of all its bytes. */
public record FileInfo(String name, long sizeBytes, int checksum) {
    public static FileInfo describeBytes(String name, byte[] data) {
        return describeBytes(name, List.of(data));
    }

    public static FileInfo describeBytes(String name, Iterable<byte[]> pieces) {
        CRC32C checksum = new CRC32C();
        long sizeBytes = 0;
        for (byte[] piece : pieces) {
            checksum.update(piece);
            sizeBytes += piece.length;
        }
        return new FileInfo(name, sizeBytes, (int) checksum.getValue());
    }

    public static FileInfo fromMessage(FileReferenceMessage message) {
        return new FileInfo(message.getName(), message.getSizeBytes(), message.getChecksum());
    }

    public FileReferenceMessage toMessage() {
        return FileReferenceMessage.newBuilder()
                .setName(name)
                .setSizeBytes(sizeBytes)
                .setChecksum(checksum)
                .build();
    }

    /** Fails with CORRUPT_DATA unless {@code actual} has this size and checksum. */
    public void checkContent(FileInfo actual) {
        if (actual.sizeBytes != sizeBytes || actual.checksum != checksum) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA,
                    String.format(
                            Locale.ROOT,
                            "file %s is damaged: expected %d bytes with checksum %08x, but found %d bytes with checksum %08x",
                            name,
                            sizeBytes,
                            checksum,
                            actual.sizeBytes,
                            actual.checksum));
        }
    }
}
