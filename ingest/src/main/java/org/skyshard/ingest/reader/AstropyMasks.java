package org.skyshard.ingest.reader;

import dev.hardwood.reader.ParquetFileReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;

/**
 * Astropy writes a masked column to Parquet without NULLs: {@code x} holds arbitrary values in the masked rows, and a
 * BOOLEAN column {@code x.mask} marks them.
 */
final class AstropyMasks {
    private static final String METADATA_KEY = "table_meta_yaml";

    private AstropyMasks() {}

    /** Returns the index of each masked column's mask, by the column's index; empty unless astropy wrote the file. */
    static Map<Integer, Integer> findMasks(ParquetFileReader reader, List<ParquetColumn> columns) {
        Map<Integer, Integer> masks = new HashMap<>();
        if (reader.getFileMetaData().keyValueMetadata().containsKey(METADATA_KEY)) {
            List<String> names = columns.stream().map(ParquetColumn::getName).toList();
            for (int column = 0; column < names.size(); column++) {
                int mask = names.indexOf(names.get(column) + ".mask");
                if (mask >= 0 && columns.get(mask).getType() == DataType.BOOLEAN) {
                    masks.put(column, mask);
                }
            }
        }
        return masks;
    }

    static ColumnVector applyMask(ColumnVector values, BooleanColumn mask, int rowCount) {
        ColumnBuilder builder = Vectors.createBuilder(values);
        for (int row = 0; row < rowCount; row++) {
            if (mask.isTrue(row)) {
                builder.appendNull();
            } else {
                builder.appendRow(values, row);
            }
        }
        return builder.build();
    }
}
