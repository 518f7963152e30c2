package org.skyshard.benchmark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.storage.release.IdKeys;

/** A hash of the exact values of a result that does not depend on the order of its rows. */
final class ResultDigest {
    /** The Parquet reader announces its configuration at INFO. A logger keeps its level only while it is referenced. */
    private static final Logger READER_LOGGER = Logger.getLogger("dev.hardwood");

    static {
        READER_LOGGER.setLevel(Level.WARNING);
    }

    private long sum;

    private ResultDigest() {}

    /** {@code resultPath} is a file, or a directory of parts. */
    static long computeDigest(Path resultPath) {
        try (Stream<Path> paths = Files.walk(resultPath)) {
            return paths.filter(Files::isRegularFile)
                    .mapToLong(ResultDigest::computeFileDigest)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long computeFileDigest(Path resultFile) {
        TableFile file = new TableFile(resultFile, resultFile.toString());
        FileLayout layout = TableFiles.inspect(file);
        ResultDigest digest = new ResultDigest();
        for (FileSplit split : layout.splits()) {
            TableFiles.read(file, split, layout.columns(), digest::addRows);
        }
        return digest.sum;
    }

    private void addRows(Batch batch) {
        for (int row = 0; row < batch.rowCount(); row++) {
            long hash = 1;
            for (int column = 0; column < batch.columns().size(); column++) {
                long bits = switch (batch.getColumn(column).getObject(row)) {
                    case null -> Long.MIN_VALUE;
                    case Double number -> Double.doubleToLongBits(number);
                    case Long number -> number;
                    case Object value -> value.hashCode();
                };
                hash = IdKeys.getKey(hash + bits) + 1;
            }
            sum += hash;
        }
    }
}
