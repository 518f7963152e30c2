package org.skyshard.ingest.unit;

import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.proto.FileEntry;

/** The unit of INSPECT that has {@code base_columns}. It reads each column up to its first value that is no NULL word. */
final class NullWordScanner {
    private NullWordScanner() {}

    static UnitResult scanColumns(UnitRequest unit, BaseFiles files, ExecutionContext context) {
        List<FileEntry> entries = files.listRowFiles(unit.getBaseColumns().getTable(), unit.getStoredChunksList());
        return UnitResult.newBuilder()
                .addAllNullWordColumns(unit.getBaseColumns().getColumnsList().stream()
                        .filter(column -> entries.stream()
                                .flatMap(entry -> FileParts.listFiles(entry).stream())
                                .allMatch(file -> hasOnlyNullWords(files, file, column, context)))
                        .toList())
                .build();
    }

    private static boolean hasOnlyNullWords(BaseFiles files, FileEntry file, int column, ExecutionContext context) {
        try (files) {
            BatchSource rows = files.openColumn(file, column);
            for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                context.checkCancelled();
                for (int row = 0; row < batch.rowCount(); row++) {
                    if (batch.getColumn(0).getObject(row) instanceof String value
                            && !TextValues.isNullValue(TextValues.normalizeText(value))) {
                        return false;
                    }
                }
            }
            return true;
        }
    }
}
