package org.skyshard.cluster.archive;

import com.google.common.io.CountingOutputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.PendingFile;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's access to the files in one archive. Every read is compared with the checksum in the release's manifest. Thread-safe. */
public final class ArchivedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ArchivedFiles.class);

    private final ReleaseServices services;
    private final ArchiveStore store;
    private final ArchiveDamage damage;

    public ArchivedFiles(ReleaseServices services, String url) {
        this.services = services;
        store = ArchiveStore.openStore(url);
        damage = new ArchiveDamage(services.metadata(), url);
    }

    /** Returns whether an earlier read has found other bytes than those of {@code file}. */
    public boolean isKnownDamaged(FileInfo file) {
        return damage.containsKey(ArchiveKeys.getKey(file.name()));
    }

    /** Reads the archived file. Fails if the archive cannot be reached. */
    public boolean isIntact(FileInfo file) {
        return readFile(file, OutputStream.nullOutputStream(), _ -> {}) == null;
    }

    /**
     * Stores the archived file on this worker, durably. Fails with CORRUPT_DATA, and stores nothing, if it is missing or damaged.
     *
     * @param throttle receives the size of each block, and may block
     */
    public void downloadFile(FileInfo file, IoClass ioClass, IntConsumer throttle) {
        try (PendingFile output = services.files().createFile(file.name(), ioClass)) {
            String problem = readFile(file, output, throttle);
            if (problem != null) {
                throw new SkyshardException(ErrorCode.CORRUPT_DATA, problem);
            }
            output.commit();
        }
        services.counters().getCounter("archive_downloaded_bytes").add(file.sizeBytes());
    }

    /** Writes this worker's replica, and reads it back. The caller has compared that replica with its checksum. */
    public void uploadFile(FileInfo file) {
        if (store instanceof FileArchiveStore directory
                && services.files().listDataDirectories().stream().anyMatch(directory::isInside)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "the archive " + store.getUrl() + " is in a data directory of "
                            + services.localNode().id());
        }
        try {
            store.writeObject(ArchiveKeys.getKey(file.name()), file.sizeBytes(), offset -> {
                InputStream input = DiskFiles.newInputStream(services.files().resolvePath(file.name()), IoClass.LOAD);
                input.skipNBytes(offset);
                return new BufferedInputStream(input, FileBlocks.BLOCK_BYTES);
            });
        } catch (IOException failure) {
            throw store.convertFailure(failure);
        }
        services.counters().getCounter("archive_uploaded_bytes").add(file.sizeBytes());
        String problem = readFile(file, OutputStream.nullOutputStream(), _ -> {});
        if (problem != null) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, problem + " after its upload");
        }
    }

    /** Returns null if {@code output} has received the bytes of {@code file}, and otherwise the problem. */
    private @Nullable String readFile(FileInfo file, OutputStream output, IntConsumer throttle) {
        String key = ArchiveKeys.getKey(file.name());
        String subject = "the archived file " + store.getUrl() + "/" + key;
        CheckedOutputStream checked = new CheckedOutputStream(output, new CRC32C()) {
            @Override
            public void write(byte[] data, int offset, int length) throws IOException {
                super.write(data, offset, length);
                throttle.accept(length);
            }
        };
        CountingOutputStream counter = new CountingOutputStream(checked);
        try {
            store.readObject(key, counter);
        } catch (NoSuchFileException _) {
            return subject + " is missing";
        } catch (IOException failure) {
            throw store.convertFailure(failure);
        }
        boolean isDamaged = !file.equals(new FileInfo(
                file.name(), counter.getCount(), (int) checked.getChecksum().getValue()));
        try {
            damage.updateKey(key, isDamaged);
        } catch (SkyshardException failure) {
            LOG.warn("cannot record the state of {}: {}", subject, failure.getMessage());
        }
        return isDamaged ? subject + " is damaged" : null;
    }
}
