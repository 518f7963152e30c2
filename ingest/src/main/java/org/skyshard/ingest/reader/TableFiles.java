package org.skyshard.ingest.reader;

import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;
import org.tukaani.xz.XZIOException;
import org.xml.sax.SAXParseException;

/** Reads table files, whose format is recognized from their contents. Every problem in a file is INVALID_INPUT. */
public final class TableFiles {
    /** A whole file in memory. */
    public record Table(List<ColumnSchema> columns, List<Batch> batches) {}

    private TableFiles() {}

    /**
     * Reads a whole file into memory.
     *
     * @param name how error messages refer to the file
     * @param maximumBytes the limit on the decoded size, beyond which the error is LIMIT_EXCEEDED
     */
    public static Table readTable(Path path, String name, long maximumBytes) {
        return readTable(new TableFile(path, name), maximumBytes);
    }

    public static Table readTable(TableFile file, long maximumBytes) {
        TableDecoder decoder = new TableDecoder(file);
        Table table = decoder.tryReadTable(maximumBytes);
        if (table == null) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED, file.name() + " exceeds the limit of " + maximumBytes + " decoded bytes");
        }
        return table;
    }

    /** Finds the columns and splits. This reads only the metadata of Parquet and of plain binary FITS without a checksum, and all of any other file. */
    public static FileLayout inspect(TableFile file) {
        return inspect(file, false);
    }

    /**
     * If {@code isAppended}, the columns of delimited text are untyped. Those with only numbers are SMALLINT or REAL unless REAL would round one,
     * those with text have an array type, and those without values are INTEGER, as in Parquet.
     */
    public static FileLayout inspect(TableFile file, boolean isAppended) {
        FileLayout layout;
        try {
            TableFormat format = FormatDetector.detectFormat(file);
            layout = file.selection()
                    .excludeColumns(
                            file,
                            isAppended && format instanceof CsvFormat text
                                    ? text.inspectRows(file, true)
                                    : format.inspect(file));
            if (format.isTruncatedResult()) {
                throw file.createError(
                        "the file has the query status OVERFLOW: a row limit truncated this result; repeat the query with a larger MAXREC, or select the rows with TOP");
            }
        } catch (IOException | RuntimeException e) {
            throw describeFailure(file, e);
        }
        checkColumns(file, layout.columns());
        return layout;
    }

    static void checkColumns(TableFile file, List<ColumnSchema> columns) {
        if (columns.isEmpty()) {
            throw file.createError("the table has no columns");
        }
        Set<String> names = new HashSet<>();
        for (ColumnSchema column : columns) {
            if (!names.add(column.name())) {
                throw file.createError("two columns are named " + column.name());
            }
        }
    }

    /**
     * Passes a split's rows to the consumer in file order, in batches that it may retain. The consumer's exceptions
     * propagate unchanged.
     *
     * @param columns the columns to read, matched by {@code ColumnNames.find} and converted to these types
     */
    public static void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer) {
        AtomicLong rowCount = new AtomicLong();
        AtomicReference<RuntimeException> consumerFailure = new AtomicReference<>();
        try {
            FormatDetector.detectFormat(file).read(file, split, columns, batch -> {
                rowCount.addAndGet(batch.rowCount());
                try {
                    consumer.accept(batch);
                } catch (RuntimeException e) {
                    consumerFailure.set(e);
                    throw e;
                }
            });
        } catch (IOException | RuntimeException e) {
            throw Objects.requireNonNullElseGet(consumerFailure.get(), () -> describeFailure(file, e));
        }
        if (rowCount.get() != split.rowCount()) {
            throw file.createError("expected " + split.rowCount() + " rows from row " + (split.firstRow() + 1)
                    + " but read " + rowCount + "; the file is damaged or changed while it was read");
        }
    }

    static SkyshardException describeFailure(TableFile file, Exception failure) {
        if (Thread.currentThread().isInterrupted()) {
            return new SkyshardException(ErrorCode.CANCELLED, "interrupted while reading " + file.name(), failure);
        }
        String problem = "cannot be read";
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof SkyshardException classified) {
                return classified;
            }
            if (cause instanceof OutOfMemoryError) {
                return new SkyshardException(
                        ErrorCode.RESOURCE_EXHAUSTED,
                        "out of memory while decoding " + file.name()
                                + "; give the node more memory, or rewrite the file with smaller row groups",
                        failure);
            }
            problem = switch (cause) {
                case NoSuchFileException _ -> "no such file";
                case AccessDeniedException _ -> "permission denied";
                case CharacterCodingException _ -> "the text is not valid UTF-8; save the file as UTF-8";
                case CsvParseException e when e.getCause() == null -> "invalid CSV: " + e.getMessage();
                case ZipException e -> "the gzip data is damaged: " + e.getMessage();
                case XZIOException e -> "the xz data cannot be decompressed: " + e.getMessage();
                case EOFException _ -> "the file is truncated";
                case SAXParseException e -> "invalid XML at line " + e.getLineNumber() + ": " + e.getMessage();
                default -> cause.getMessage() == null ? problem : "cannot be read: " + cause.getMessage();
            };
        }
        String message = file.name() + ": "
                + problem.replace(file.path().toString(), file.name()).replaceAll("\\s+", " ");
        return new SkyshardException(ErrorCode.INVALID_INPUT, message, failure);
    }
}
