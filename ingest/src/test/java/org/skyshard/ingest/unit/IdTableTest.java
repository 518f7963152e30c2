package org.skyshard.ingest.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.DataType;
import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;

class IdTableTest {
    private static final int ROW_COUNT = 20_000;

    @ParameterizedTest
    @CsvSource({"BIGINT, 0", "BIGINT, 50000", "VARCHAR, 0", "VARCHAR, 50000", "VARCHAR, 10000000"})
    void numbersIdsAsAMapDoes(DataType type, long heapBytes, @TempDir Path directory) {
        Random random = new Random(1);
        ColumnBuilder builder = ColumnBuilder.create(type);
        random.longs(ROW_COUNT, -5000, 5000)
                .forEach(id -> builder.appendObject(type == DataType.BIGINT ? (Object) id : id == 0 ? "" : "α" + id));
        ColumnVector ids = builder.build();
        Map<Object, Integer> expected = new HashMap<>();
        try (SpillAllocator allocator = new SpillAllocator(heapBytes, () -> directory.resolve("spill"));
                IdTable table = new IdTable(allocator)) {
            for (int row = 0; row < ROW_COUNT; row++) {
                assertThat(table.find(ids, row)).isEqualTo(expected.getOrDefault(ids.getObject(row), IdTable.ABSENT));
                expected.putIfAbsent(ids.getObject(row), expected.size());
                assertThat(table.add(ids, row)).isEqualTo(expected.get(ids.getObject(row)));
            }
        }
        assertThat(directory).isEmptyDirectory();
    }
}
