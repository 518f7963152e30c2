package org.skyshard.ingest.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.LongColumn;

/**
 * Widens a table with variants of its measurement columns, as other apertures and models would give. {@code NAME_vN} is
 * {@code NAME} with independent noise, which depends only on the seed and on the row's ID in column 0.
 */
final class MeasurementVariants {
    private static final double RELATIVE_NOISE = 0.03;

    private final TableSchema table;
    private final int[] measurementColumns;
    private final int variantCount;

    private MeasurementVariants(TableSchema table, String measurementPattern, int wideColumnCount) {
        this.table = table;
        measurementColumns = IntStream.range(0, table.columns().size())
                .filter(column -> table.columns().get(column).name().matches(measurementPattern))
                .toArray();
        variantCount = wideColumnCount - table.columns().size();
    }

    static MeasurementVariants createForObjects(TableSchema table) {
        return new MeasurementVariants(table, ".*_flux.*|shape_.*|photo_z.*", 1000);
    }

    static MeasurementVariants createForDetections(TableSchema table) {
        return new MeasurementVariants(table, ".*_flux.*|sky_background|psf_fwhm", 58);
    }

    int getAddedRowBytes() {
        return variantCount * Float.BYTES;
    }

    TableSchema widenSchema() {
        List<ColumnSchema> columns = new ArrayList<>();
        for (int variant = 0; variant < variantCount; variant++) {
            ColumnSchema base = table.columns().get(getBaseColumn(variant));
            int number = 1 + variant / measurementColumns.length;
            columns.add(new ColumnSchema(
                    base.name() + "_v" + number,
                    base.type(),
                    base.unit(),
                    base.ucd(),
                    base.description() + " (variant " + number + ")"));
        }
        return table.withAddedColumns(columns);
    }

    BatchSource widenRows(BatchSource rows, long seed) {
        KeyedRandom random = new KeyedRandom(seed, KeyedRandom.Purpose.VARIANTS);
        return () -> {
            Batch batch = rows.readBatch();
            return batch == null ? null : widenBatch(batch, random);
        };
    }

    private Batch widenBatch(Batch batch, KeyedRandom random) {
        long[] ids = ((LongColumn) batch.getColumn(0)).values();
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        for (int variant = 0; variant < variantCount; variant++) {
            float[] base = ((FloatColumn) batch.getColumn(getBaseColumn(variant))).values();
            float[] values = new float[batch.rowCount()];
            long columnKey = KeyedRandom.mixBits(variant);
            for (int row = 0; row < values.length; row++) {
                values[row] =
                        (float) (base[row] * random.seek(ids[row] ^ columnKey).nextNormal(1, RELATIVE_NOISE));
            }
            columns.add(new FloatColumn(values));
        }
        return new Batch(batch.rowCount(), columns);
    }

    private int getBaseColumn(int variant) {
        return measurementColumns[variant % measurementColumns.length];
    }
}
