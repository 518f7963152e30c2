package org.skyshard.cluster.metadata;

import static org.skyshard.cluster.metadata.StoreImage.VERSION_DIRECTORY;

import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.zookeeper.server.persistence.Util;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A backup is a ZIP file with a ZooKeeper snapshot, and the log of the transactions that ran while it was taken, if any. The
 * log comes first, so that a version which reads only one entry rejects the file.
 */
final class MetadataBackup {
    private MetadataBackup() {}

    /** Writes a snapshot and the transactions of {@code dataDirectory} that follow it, up to {@code endZxid}. */
    static void writeArchive(File snapshot, Path dataDirectory, long endZxid, OutputStream output) throws IOException {
        try (ZipOutputStream archive = new ZipOutputStream(output)) {
            long snapshotZxid = StoreImage.parseZxid(snapshot);
            if (endZxid > snapshotZxid) {
                archive.putNextEntry(new ZipEntry(Util.makeLogName(snapshotZxid + 1)));
                TransactionLogCursor.copyTransactions(
                        dataDirectory.resolve(VERSION_DIRECTORY), snapshotZxid, endZxid, archive);
            }
            archive.putNextEntry(new ZipEntry(snapshot.getName()));
            Files.copy(snapshot.toPath(), archive);
        }
    }

    /** Returns the state in {@code backupFile}, which it extracts into {@code scratchDirectory}. */
    static StoreImage readArchive(Path backupFile, Path scratchDirectory) throws IOException {
        Path versionDirectory = Files.createDirectories(scratchDirectory.resolve(VERSION_DIRECTORY));
        try (ZipInputStream archive = new ZipInputStream(Files.newInputStream(backupFile))) {
            ZipEntry entry = archive.getNextEntry();
            do {
                if (entry == null || !entry.getName().matches("(snapshot|log)\\.[0-9a-f]+")) {
                    throw new SkyshardException(ErrorCode.INVALID_INPUT, backupFile + " is not a metadata backup");
                }
                Files.copy(archive, versionDirectory.resolve(entry.getName()));
                entry = archive.getNextEntry();
            } while (entry != null);
        } catch (ZipException | EOFException failure) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "backup " + backupFile + " is damaged: " + failure.getMessage(), failure);
        }
        StoreImage image = new StoreImage(scratchDirectory);
        if (image.isDamaged() || image.getLastZxid() < 0) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "backup " + backupFile + " is damaged or incomplete");
        }
        return image;
    }
}
