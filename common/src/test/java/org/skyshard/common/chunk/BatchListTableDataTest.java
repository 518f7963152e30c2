package org.skyshard.common.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;

class BatchListTableDataTest {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.VARCHAR);

    @Test
    void readsAnyRangeAcrossBatchesOfAnySize() {
        Random random = new Random(1);
        List<List<Object>> rows = new ArrayList<>();
        List<Batch> batches = new ArrayList<>();
        while (batches.size() < 100) {
            int firstRow = rows.size();
            for (int count = random.nextInt(3) * random.nextInt(70); count > 0; count--) {
                rows.add(Arrays.asList(
                        random.nextBoolean() ? null : random.nextLong(),
                        random.nextBoolean() ? null : "value " + random.nextInt(500)));
            }
            batches.add(Batches.fromRows(TYPES, rows.subList(firstRow, rows.size())));
        }
        TableData table = new BatchListTableData(TYPES, batches);
        assertThat(table.getRowCount()).isEqualTo(rows.size());
        for (int attempt = 0; attempt < 200; attempt++) {
            int firstRow = random.nextInt(rows.size());
            int count = random.nextInt(rows.size() - firstRow + 1);
            List<ColumnVector> columns = List.of(
                    table.openColumn(0).read(firstRow, count),
                    table.openColumn(1).read(firstRow, count));
            assertThat(Batches.toRows(new Batch(count, columns))).isEqualTo(rows.subList(firstRow, firstRow + count));
        }
    }

    /** A copy would have 16 GB. */
    @Test
    void doesNotCopyItsBatches() {
        long[] values = new long[1_000_000];
        values[5] = 7;
        TableData table = new BatchListTableData(
                List.of(DataType.BIGINT),
                Collections.nCopies(2000, new Batch(values.length, List.of(new LongColumn(values, null)))));
        assertThat(table.openColumn(0).read(1_999_000_005, 1).getObject(0)).isEqualTo(7L);
    }
}
