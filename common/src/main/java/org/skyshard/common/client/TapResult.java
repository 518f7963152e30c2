package org.skyshard.common.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A result that is being received. Reading a truncated body throws. Closing it early closes the connection.
 *
 * @param overflow true if MAXREC removed rows
 */
public record TapResult(String release, long rowCount, boolean overflow, InputStream body) implements AutoCloseable {
    private static final int MAXIMUM_FIELD_LENGTH = 1 << 29;

    /** Reads a CSV result without its header, and closes it. See {@link #forEachCsvRow}. */
    public List<List<@Nullable String>> readCsvRows() {
        List<List<@Nullable String>> rows = new ArrayList<>();
        forEachCsvRow(rows::add);
        return rows;
    }

    /**
     * Streams the rows of a CSV result, closes it, and returns the column names. NULL is null. In a result of one column
     * an empty string is null too, because both are written as {@code ""}.
     */
    public List<String> forEachCsvRow(Consumer<List<@Nullable String>> consumer) {
        try (CsvReader<List<@Nullable String>> reader = CsvReader.builder()
                .maxBufferSize(MAXIMUM_FIELD_LENGTH)
                .build(new CsvRowHandler(), new InputStreamReader(body, UTF_8))) {
            Iterator<List<@Nullable String>> rows = reader.iterator();
            List<@Nullable String> header = rows.hasNext() ? rows.next() : null;
            long receivedCount = 0;
            for (; rows.hasNext(); receivedCount++) {
                consumer.accept(rows.next());
            }
            if (header == null || receivedCount != rowCount) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "incomplete result: rowCount=" + receivedCount + ", expected=" + rowCount);
            }
            return header.stream().map(String::valueOf).toList();
        } catch (IOException | UncheckedIOException e) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "the result transfer was interrupted: " + e,
                    e instanceof UncheckedIOException ? e.getCause() : e);
        }
    }

    @Override
    public void close() {
        try {
            body.close();
        } catch (IOException e) {
            throw SkyshardException.classify(e);
        }
    }
}
