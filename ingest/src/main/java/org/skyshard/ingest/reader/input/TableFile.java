package org.skyshard.ingest.reader.input;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.hardwood.InputFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.s3.S3Path;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.executor.api.ExecutionContext;

/**
 * An input file.
 *
 * @param name how error messages refer to the file
 * @param contents bytes that replace the file at {@code path}, or null
 * @param fileName the name that the user gave the file, whose extension decides between ambiguous text formats
 * @param spillContext the memory limit and temporary files of the reader, or null if it must work in the heap
 * @param options what the user declares about the file
 * @param declaredRowCounts the row counts of metadata files that cover this file
 */
public record TableFile(
        Path path,
        String name,
        @Nullable ByteString contents,
        String fileName,
        @Nullable ExecutionContext spillContext,
        ReadOptions options,
        List<DeclaredRowCount> declaredRowCounts,
        ColumnSelection selection,
        DecodingLimits limits) {
    /** A regular expression for the extension that a compressor appends. */
    public static final String COMPRESSION_SUFFIX = "(\\.gz|\\.bz2|\\.xz)";

    private static final int BUFFER_BYTES = 1 << 16;

    public TableFile(Path path, String name) {
        this(path, name, null, name, null, ReadOptions.NONE, List.of(), ColumnSelection.ALL, DecodingLimits.LOAD);
    }

    public static TableFile wrapBytes(byte[] contents, String name) {
        return new TableFile(
                Path.of(name),
                name,
                UnsafeByteOperations.unsafeWrap(contents),
                name,
                null,
                ReadOptions.NONE,
                List.of(),
                ColumnSelection.ALL,
                DecodingLimits.LOAD);
    }

    public TableFile withFileName(@Nullable String originalName) {
        return new TableFile(
                path,
                name,
                contents,
                Objects.requireNonNullElse(originalName, fileName),
                spillContext,
                options,
                declaredRowCounts,
                selection,
                limits);
    }

    public TableFile withSpillContext(@Nullable ExecutionContext context) {
        return new TableFile(path, name, contents, fileName, context, options, declaredRowCounts, selection, limits);
    }

    public TableFile withOptions(ReadOptions readOptions) {
        return new TableFile(
                path, name, contents, fileName, spillContext, readOptions, declaredRowCounts, selection, limits);
    }

    public TableFile withDeclaredRowCounts(List<DeclaredRowCount> rowCounts) {
        return new TableFile(path, name, contents, fileName, spillContext, options, rowCounts, selection, limits);
    }

    public TableFile withLimits(DecodingLimits newLimits) {
        return new TableFile(
                path, name, contents, fileName, spillContext, options, declaredRowCounts, selection, newLimits);
    }

    /** Declared row counts do not apply to the elements of a nested column. */
    public TableFile withSelection(ColumnSelection columns) {
        return new TableFile(
                path,
                name,
                contents,
                fileName,
                spillContext,
                options,
                columns.nestedColumn().isEmpty() ? declaredRowCounts : List.of(),
                columns,
                limits);
    }

    /** {@code pattern} is a regular expression without the dot. The file may also be compressed. */
    public boolean hasExtension(String pattern) {
        return fileName.matches("(?i).*\\.(" + pattern + ")" + COMPRESSION_SUFFIX + "?");
    }

    public long getByteCount() throws IOException {
        return contents == null ? Files.size(path) : contents.size();
    }

    private InputStream openRawStream() throws IOException {
        if (contents != null) {
            return contents.newInput();
        }
        return path instanceof S3Path ? Files.newInputStream(path) : DiskFiles.newInputStream(path, IoClass.LOAD);
    }

    /** Opens the contents, decompressed if the file is compressed. The stream supports {@code mark}. */
    public InputStream openStream() throws IOException {
        Compression compression = detectCompression();
        InputStream stream = openRawStream();
        try {
            return new BufferedInputStream(
                    limits.limitStream(compression.decompressStream(stream, this::openRawStream, BUFFER_BYTES)),
                    BUFFER_BYTES);
        } catch (IOException e) {
            stream.close();
            throw e;
        }
    }

    /** Opens bytes {@code [startByte, endByte)} of an uncompressed file, or with {@code startByte} 0 of any file. */
    public InputStream openRange(long startByte, long endByte) throws IOException {
        InputStream stream = openStream();
        stream.skipNBytes(startByte);
        return ByteStreams.limit(stream, endByte - startByte);
    }

    public InputFile openParquet() throws IOException {
        return contents == null ? new ScheduledInputFile(path) : InputFile.of(ByteBuffer.wrap(contents.toByteArray()));
    }

    /** Reads the rest of a stream of {@link #openStream} if the file is compressed, because the checksum is at the end. */
    public void verifyChecksum(InputStream stream) throws IOException {
        if (isCompressed()) {
            ByteStreams.exhaust(stream);
        }
    }

    /** Decodes UTF-8 text, or UTF-16 text after its byte order mark. Malformed bytes are an error. */
    public static Reader decodeText(InputStream bytes) throws IOException {
        BOMInputStream stream = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        return new InputStreamReader(
                stream,
                Charset.forName(Objects.requireNonNullElse(stream.getBOMCharsetName(), "UTF-8"))
                        .newDecoder());
    }

    public Reader openText() throws IOException {
        return limits.limitLines(decodeText(openStream()), name);
    }

    public boolean isCompressed() throws IOException {
        return detectCompression() != Compression.NONE;
    }

    private Compression detectCompression() throws IOException {
        try (InputStream stream = openRawStream()) {
            return Compression.detectCompression(stream);
        }
    }

    /** This text is part of the fingerprint of a stored load. */
    @Override
    public String toString() {
        return "TableFile[path=" + path + ", name=" + name
                + (options.equals(ReadOptions.NONE) ? "" : ", options=" + options)
                + (selection.equals(ColumnSelection.ALL) ? "" : ", selection=" + selection) + "]";
    }

    public SkyshardException createError(String problem) {
        return new SkyshardException(ErrorCode.INVALID_INPUT, name + ": " + problem);
    }

    /** {@code row} is zero-based; the message counts data rows from 1. */
    public SkyshardException createError(long row, String column, String problem) {
        return new SkyshardException(
                ErrorCode.INVALID_INPUT, name + ", row " + (row + 1) + ", column " + column + ": " + problem);
    }
}
