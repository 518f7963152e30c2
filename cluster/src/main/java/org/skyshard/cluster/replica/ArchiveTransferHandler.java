package org.skyshard.cluster.replica;

import java.util.List;
import java.util.function.Consumer;
import org.skyshard.cluster.archive.ArchivedFiles;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.proto.ArchiveTransfer;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;

/** Runs a coordinator's requests to archive, verify or restore one file on this worker. Thread-safe. */
record ArchiveTransferHandler(ReleaseServices services, StagedFiles stagedFiles, Consumer<String> damageListener) {
    /** Returns whether the archived file is intact; a download returns true. */
    boolean runTransfer(ArchiveTransfer transfer) {
        ArchivedFiles archive = new ArchivedFiles(services, transfer.getUrl());
        FileInfo file = FileInfo.fromMessage(transfer.getFile());
        return switch (transfer.getOperation()) {
            case VERIFY -> archive.isIntact(file);
            case UPLOAD -> {
                if (!archive.isIntact(file)) {
                    checkReplica(file);
                    archive.uploadFile(file);
                }
                yield true;
            }
            case DOWNLOAD ->
                (stagedFiles.containsFile(file) && services.files().hasExpectedSize(file))
                        || downloadFile(archive, file, transfer);
            case UNRECOGNIZED ->
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT, "unknown archive operation " + transfer.getOperationValue());
        };
    }

    /** A damaged replica must not replace an archived file that only one read has found damaged. */
    private void checkReplica(FileInfo file) {
        if (!services.files().isIntact(file, IoClass.LOAD, _ -> {})) {
            damageListener.accept(file.name());
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA,
                    "the replica of " + file.name() + " on "
                            + services.localNode().id() + " is missing or damaged");
        }
    }

    /** The file is recorded as staged, so that the staging does not read it again. */
    private boolean downloadFile(ArchivedFiles archive, FileInfo file, ArchiveTransfer transfer) {
        if (services.files().isIntact(file, IoClass.LOAD, _ -> {})) {
            services.files().syncFiles(List.of(file));
        } else {
            if (services.files().getAvailableBytes() < file.sizeBytes()) {
                throw new SkyshardException(
                        ErrorCode.RESOURCE_EXHAUSTED,
                        services.localNode().id() + " has no space for the " + file.sizeBytes() + " bytes of "
                                + file.name());
            }
            try {
                services.fetcher()
                        .fetchFile(
                                file,
                                services.iteratePeers(transfer.getFile().getHolderIdsList().stream()),
                                IoClass.LOAD,
                                _ -> {});
            } catch (SkyshardException failure) {
                if (failure.getCode() != ErrorCode.UNAVAILABLE) {
                    throw failure;
                }
                archive.downloadFile(file, IoClass.LOAD, _ -> {});
            }
        }
        return stagedFiles.addIfVerified(transfer.getReleaseDirectory(), file, () -> true);
    }
}
