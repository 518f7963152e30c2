package org.skyshard.ingest.reader.column;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ArrayText;

/** An array in a file. Its elements are values that {@link ValueConverter#append} accepts. */
public record ArrayCell(List<? extends @Nullable Object> elements) {
    public static ArrayCell readElements(int length, IntFunction<@Nullable Object> getElement) {
        List<@Nullable Object> elements = new ArrayList<>(length);
        for (int index = 0; index < length; index++) {
            elements.add(getElement.apply(index));
        }
        return new ArrayCell(elements);
    }

    @Override
    public String toString() {
        return ArrayText.formatElements(elements);
    }
}
