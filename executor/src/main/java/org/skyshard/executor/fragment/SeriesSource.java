package org.skyshard.executor.fragment;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.plan.Series;

/** Generates the rows of a {@link Series}, one batch at a time. For one thread. */
final class SeriesSource implements BatchSource {
    private final List<DataType> types;
    private final BigDecimal step;
    private final int rowCount;
    private BigDecimal value;
    private long rowIndex;

    SeriesSource(Series series, List<DataType> types) {
        this.types = types;
        step = new BigDecimal(series.getStep());
        rowCount = series.getRowCount();
        value = new BigDecimal(series.getStart());
    }

    @Override
    public @Nullable Batch readBatch() {
        if (rowIndex == rowCount) {
            return null;
        }
        BatchBuilder builder = new BatchBuilder(types);
        for (long endIndex = Math.min(rowCount, rowIndex + Batch.TARGET_ROW_COUNT); rowIndex < endIndex; rowIndex++) {
            builder.appendObjects(convertValue(), rowIndex);
            value = value.add(step);
        }
        return builder.build();
    }

    private Object convertValue() {
        return switch (types.getFirst()) {
            case BIGINT -> value.longValueExact();
            case DECIMAL -> value.toBigIntegerExact();
            default -> value.doubleValue();
        };
    }
}
