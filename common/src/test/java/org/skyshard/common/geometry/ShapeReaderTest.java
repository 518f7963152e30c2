package org.skyshard.common.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;

class ShapeReaderTest {
    @Test
    void readsEachLongTextOfADictionaryOnlyOnce() {
        BytesColumn texts = createMocs(0);
        ShapeReader reader = new ShapeReader();
        Shape first = reader.getShape(texts, 0);
        Shape second = reader.getShape(texts, 1);
        // Reading a text again would now fail.
        Arrays.fill(texts.dictionary().data(), (byte) '?');
        BytesColumn nextBatch = new BytesColumn(new int[] {texts.codes()[0], texts.codes()[1]}, texts.dictionary());

        assertThat(reader.getShape(nextBatch, 0)).isSameAs(first);
        assertThat(reader.getShape(nextBatch, 1)).isSameAs(second);
        assertThat(reader.getShape(createMocs(2), 1)).isNotEqualTo(second);
    }

    private static BytesColumn createMocs(int firstCell) {
        ColumnBuilder builder = ColumnBuilder.create(DataType.VARCHAR);
        for (int cell : new int[] {firstCell, firstCell + 1}) {
            builder.appendObject(IntStream.range(0, 200)
                    .mapToObj(index -> "" + (cell + 8 * index))
                    .collect(Collectors.joining(" ", "8/", "")));
        }
        return (BytesColumn) builder.build();
    }
}
