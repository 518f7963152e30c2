package org.skyshard.ingest.manifest;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.event.Consumers;
import org.apache.parquet.format.event.EventBasedThriftReader;
import org.apache.parquet.format.event.TypedConsumer.StructConsumer;
import org.skyshard.ingest.reader.input.DeclaredRowCount;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** The file {@code _metadata} of a Parquet dataset: a footer with the row groups of all data files. */
final class ParquetSummary {
    private static final String MAGIC = "PAR1";

    private ParquetSummary() {}

    /**
     * Checks that {@code paths} has every listed file that {@code isSelected} accepts, and returns their row counts. Unlisted
     * files are accepted, because writers append to a dataset without updating the summary.
     */
    static List<DeclaredRowCount> checkFiles(Path directory, Set<Path> paths, Predicate<Path> isSelected)
            throws IOException {
        Path summaryPath = directory.resolve("_metadata");
        List<DeclaredRowCount> rowCounts = new ArrayList<>();
        if (Files.isRegularFile(summaryPath)) {
            readRowCounts(summaryPath).forEach((name, rowCount) -> {
                Path path = directory.resolve(Path.of(name).normalize());
                if (paths.contains(path)) {
                    rowCounts.add(new DeclaredRowCount(summaryPath, List.of(path), rowCount));
                } else if (isSelected.test(path)) {
                    throw DeclaredRowCount.createError(summaryPath, "lists the file " + name + ", which is missing");
                }
            });
        }
        return rowCounts;
    }

    /** Streams the row groups, because a summary can exceed the heap. */
    private static Map<String, Long> readRowCounts(Path summaryPath) throws IOException {
        Map<String, Long> rowCountsByName = new LinkedHashMap<>();
        try (InputStream stream = new BufferedInputStream(Files.newInputStream(summaryPath))) {
            if (!MAGIC.equals(new String(stream.readNBytes(MAGIC.length()), StandardCharsets.US_ASCII))) {
                return rowCountsByName;
            }
            StructConsumer rowGroupConsumer = Consumers.struct(RowGroup.class, rowGroup -> {
                String name = rowGroup.getColumns().isEmpty()
                        ? null
                        : rowGroup.getColumns().getFirst().getFile_path();
                if (name != null && !name.isEmpty()) {
                    rowCountsByName.merge(name, rowGroup.getNum_rows(), Long::sum);
                }
            });
            try {
                new EventBasedThriftReader(new TCompactProtocol(new TIOStreamTransport(stream)))
                        .readStruct(Consumers.fieldConsumer()
                                .onField(FileMetaData._Fields.ROW_GROUPS, Consumers.listElementsOf(rowGroupConsumer)));
            } catch (TException _) {
                throw DeclaredRowCount.createError(summaryPath, "is truncated or damaged");
            }
        }
        return rowCountsByName;
    }
}
