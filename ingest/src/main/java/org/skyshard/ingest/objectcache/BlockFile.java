package org.skyshard.ingest.objectcache;

import com.google.common.io.ByteStreams;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;

/** A temporary file with {@code byteCount} bytes of an object, in pages that are each followed by their CRC-32C. */
record BlockFile(Path path, int byteCount) {
    private static final int PAGE_BYTES = 8 << 10;
    private static final int STORED_PAGE_BYTES = PAGE_BYTES + Integer.BYTES;
    private static final int PAGES_PER_WRITE = 32;

    /** Throws an {@link IOException} if {@code contents} fails, and an {@link UncheckedIOException} if the disk does. */
    void writeContents(InputStream contents) throws IOException {
        ByteBuffer pages = ByteBuffer.allocate(Math.min(PAGES_PER_WRITE, countPages(byteCount)) * STORED_PAGE_BYTES);
        long filePosition = 0;
        for (int offset = 0; offset < byteCount; offset += PAGE_BYTES) {
            int pageBytes = Math.min(PAGE_BYTES, byteCount - offset);
            int start = pages.position();
            ByteStreams.readFully(contents, pages.array(), start, pageBytes);
            pages.position(start + pageBytes).putInt(computeChecksum(pages.array(), start, pageBytes));
            if (!pages.hasRemaining() || offset + pageBytes == byteCount) {
                writePages(pages.flip(), filePosition);
                filePosition += pages.limit();
                pages.clear();
            }
        }
    }

    /** Fills {@code target} from {@code offset}, or throws without changing its position. */
    void readRange(int offset, ByteBuffer target) throws IOException {
        int end = offset + target.remaining();
        int firstPage = offset / PAGE_BYTES;
        int endPage = countPages(end);
        int storedEnd = Math.min(endPage * PAGE_BYTES, byteCount) + endPage * Integer.BYTES;
        ByteBuffer pages = ByteBuffer.allocate(storedEnd - firstPage * STORED_PAGE_BYTES);
        try (FileChannel channel = DiskFiles.openChannel(path, IoClass.LOAD, StandardOpenOption.READ)) {
            while (pages.hasRemaining()) {
                if (channel.read(pages, storedEnd - pages.remaining()) < 0) {
                    throw new EOFException(path + " is truncated");
                }
            }
        }
        ByteBuffer output = target.duplicate();
        for (int page = firstPage; page < endPage; page++) {
            int storedStart = (page - firstPage) * STORED_PAGE_BYTES;
            int pageStart = page * PAGE_BYTES;
            int pageBytes = Math.min(PAGE_BYTES, byteCount - pageStart);
            if (computeChecksum(pages.array(), storedStart, pageBytes) != pages.getInt(storedStart + pageBytes)) {
                throw new IOException("checksum mismatch in page " + page + " of " + path);
            }
            int skippedBytes = Math.max(0, offset - pageStart);
            output.put(pages.array(), storedStart + skippedBytes, Math.min(pageBytes, end - pageStart) - skippedBytes);
        }
        target.position(target.limit());
    }

    private void writePages(ByteBuffer pages, long filePosition) {
        try (FileChannel channel =
                DiskFiles.openChannel(path, IoClass.LOAD, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            while (pages.hasRemaining()) {
                channel.write(pages, filePosition + pages.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int countPages(int byteCount) {
        return Math.ceilDiv(byteCount, PAGE_BYTES);
    }

    private static int computeChecksum(byte[] pages, int start, int byteCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(pages, start, byteCount);
        return (int) checksum.getValue();
    }
}
