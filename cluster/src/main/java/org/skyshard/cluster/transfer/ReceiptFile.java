package org.skyshard.cluster.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.skyshard.cluster.proto.ReportReceipt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a worker's last {@link ReportReceipt} across restarts. The collector must also run on a full or hung disk, so no call waits for a write. */
final class ReceiptFile {
    private static final Logger LOG = LoggerFactory.getLogger(ReceiptFile.class);
    private static final String FILE_NAME = "skyshard-report-receipt";

    private final Path path;
    private final Semaphore writePermit = new Semaphore(1);
    private volatile ReportReceipt receipt = ReportReceipt.getDefaultInstance();

    ReceiptFile(Path dataDirectory) {
        path = dataDirectory.resolve(FILE_NAME);
        try (InputStream input = Files.newInputStream(path)) {
            receipt = Objects.requireNonNullElse(
                    ReportReceipt.parseDelimitedFrom(input), ReportReceipt.getDefaultInstance());
        } catch (IOException failure) {
            LOG.debug("cannot read {}: {}", path, failure.toString());
        }
    }

    ReportReceipt getReceipt() {
        return receipt;
    }

    void saveReceipt(ReportReceipt latest) {
        receipt = latest;
        if (writePermit.tryAcquire()) {
            Thread.ofPlatform().daemon().name("report-receipt-writer").start(this::writeFile);
        }
    }

    /** Overwrites without truncation, so that a crash leaves the previous receipt. */
    private void writeFile() {
        try (OutputStream output = Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            receipt.writeDelimitedTo(output);
        } catch (IOException failure) {
            LOG.debug("cannot write {}: {}", path, failure.toString());
        } finally {
            writePermit.release();
        }
    }
}
