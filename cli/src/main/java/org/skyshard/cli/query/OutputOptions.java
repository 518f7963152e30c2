package org.skyshard.cli.query;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.terminal.OutputFiles;
import org.skyshard.cli.terminal.StatusLine;
import org.skyshard.cli.terminal.TextTable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.RequestRepeater;
import org.skyshard.common.client.TapResult;
import picocli.CommandLine.Option;

/** The format and destination of a result. */
public final class OutputOptions {
    private static final String TABLE_FORMAT = "table";

    @Option(
            names = {"-f", "--format"},
            paramLabel = "FORMAT",
            description = "table, csv, tsv, votable, votable/td, fits, parquet or arrow. Default: by the output file's"
                    + " extension, table on a terminal, otherwise csv.")
    private @Nullable String format;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description =
                    "Write to this file, which appears only once it is complete (a link or pipe is written directly).")
    private @Nullable Path outputFile;

    /** False once the output has failed, or has received bytes that another attempt cannot replace. */
    private boolean isRepeatable = true;

    boolean hasOutputFile() {
        return outputFile != null;
    }

    /** Returns the value of RESPONSEFORMAT, after checking that the output can be written. */
    public String getResponseFormat() {
        if (outputFile != null
                && (Files.isDirectory(outputFile)
                        || !Files.isDirectory(outputFile.toAbsolutePath().resolveSibling("")))) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "--output " + outputFile + " is not a file in an existing directory");
        }
        return getFormat().equals(TABLE_FORMAT) ? "csv" : getFormat();
    }

    /** Returns the value of RESPONSEFORMAT for a result that is written to a directory. */
    public String getPartFormat() {
        if (outputFile != null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "--output and --output-directory exclude each other");
        }
        return format == null ? "parquet" : format;
    }

    /**
     * Requests and writes a result, again after a broken connection unless a part of it has reached a pipe or terminal. Only
     * the result goes to standard output.
     *
     * @param request receives the idempotency key
     * @param hasEffect whether the request can change a table
     */
    public void writeResult(Function<String, TapResult> request, boolean hasEffect) {
        TapResult result =
                RequestRepeater.sendWithRetries(key -> writeOnce(request.apply(key)), () -> isRepeatable, hasEffect);
        printSummary(result.release(), result.rowCount(), result.overflow());
    }

    /** Closes and returns {@code result}. */
    private TapResult writeOnce(TapResult result) {
        try (result) {
            if (outputFile == null) {
                writeBody(result, System.out, true);
            } else if (Files.exists(outputFile, NOFOLLOW_LINKS) && !Files.isRegularFile(outputFile, NOFOLLOW_LINKS)) {
                // Renaming would replace a symbolic link, pipe or device instead of writing to it.
                writeFile(result, outputFile, true);
            } else {
                Path partialFile =
                        outputFile.resolveSibling(outputFile.getFileName() + "." + UUID.randomUUID() + ".part");
                partialFile.toFile().deleteOnExit();
                boolean replacesFile = Files.exists(outputFile);
                if (replacesFile) {
                    Files.createFile(
                            partialFile,
                            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
                }
                try {
                    writeFile(result, partialFile, false);
                } catch (SkyshardException e) {
                    Files.deleteIfExists(partialFile);
                    throw e;
                }
                try (FileChannel channel = FileChannel.open(partialFile)) {
                    if (Files.exists(outputFile) && replacesFile) {
                        OutputFiles.copyAccessRights(outputFile, partialFile);
                    }
                    channel.force(true);
                }
                Files.move(partialFile, outputFile, StandardCopyOption.ATOMIC_MOVE);
                OutputFiles.syncDirectory(outputFile.toAbsolutePath().resolveSibling(""));
            }
        } catch (IOException e) {
            isRepeatable = false;
            throw createIncompleteError(e);
        }
        return result;
    }

    private static SkyshardException createIncompleteError(IOException cause) {
        return new SkyshardException(ErrorCode.UNAVAILABLE, "the result is incomplete: " + cause.getMessage(), cause);
    }

    /** Describes a complete result on standard error. */
    public static void printSummary(String release, long rowCount, boolean overflow) {
        if (overflow) {
            System.err.println("warning: --max-rows truncated the result to " + rowCount + " rows");
        }
        if (StatusLine.isTerminal()) {
            System.err.printf(Locale.ROOT, "%,d rows from release %s%n", rowCount, release);
        }
    }

    private void writeFile(TapResult result, Path file, boolean isDirect) throws IOException {
        try (OutputStream stream = Files.newOutputStream(file)) {
            writeBody(result, new PrintStream(stream), isDirect);
        }
    }

    private void writeBody(TapResult result, PrintStream output, boolean isDirect) throws IOException {
        if (getFormat().equals(TABLE_FORMAT)) {
            TextTable.printResult(result, output);
            checkOutput(output);
            return;
        }
        InputStream body = result.body();
        byte[] buffer = new byte[1 << 20];
        try (StatusLine status = new StatusLine()) {
            long byteCount = 0;
            for (int length; (length = readBlock(body, buffer)) > 0; ) {
                isRepeatable = !isDirect;
                output.write(buffer, 0, length);
                checkOutput(output);
                byteCount += length;
                if (outputFile != null) {
                    status.showText("received " + (byteCount >> 20) + " MiB");
                }
            }
        }
    }

    private static int readBlock(InputStream body, byte[] buffer) {
        try {
            return body.readNBytes(buffer, 0, buffer.length);
        } catch (IOException e) {
            throw createIncompleteError(e);
        }
    }

    private static void checkOutput(PrintStream output) throws IOException {
        if (output.checkError()) {
            throw new IOException("cannot write the output (closed pipe or full disk)");
        }
    }

    private String getFormat() {
        if (format != null) {
            return format;
        } else if (outputFile == null) {
            return StatusLine.isTerminal() ? TABLE_FORMAT : "csv";
        }
        String extension = MoreFiles.getFileExtension(outputFile).toLowerCase(Locale.ROOT);
        return switch (extension) {
            case "tsv", "fits", "parquet", "votable" -> extension;
            case "vot", "xml" -> "votable";
            case "fit", "fts" -> "fits";
            case "parq", "pq" -> "parquet";
            case "arrows" -> "arrow";
            case "tab" -> "tsv";
            case "ecsv",
                    "ipac",
                    "tbl",
                    "mrt",
                    "json",
                    "html",
                    "tex",
                    "xls",
                    "xlsx",
                    "h5",
                    "hdf5",
                    "feather",
                    "arrow",
                    "npy",
                    "gz",
                    "bz2",
                    "xz",
                    "zst",
                    "zip" ->
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "--output " + outputFile + ": no result format writes ." + extension
                                + " files; use .csv, .tsv, .vot, .fits, .parquet or .arrows, or set --format");
            default -> "csv";
        };
    }
}
