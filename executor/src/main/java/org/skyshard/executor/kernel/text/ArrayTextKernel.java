package org.skyshard.executor.kernel.text;

import org.skyshard.common.DataType;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.VectorBuffer;

/** The cast of an array to VARCHAR. */
public record ArrayTextKernel(DataType arrayType) implements Kernel {
    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {

        ArrayView array = new ArrayView(arrayType);
        TextBuilder builder = new TextBuilder(rowCount, output);

        for (int row = 0; row < rowCount; row++) {
            if (array.selectRow(arguments[0], row)) {
                String text = ArrayText.formatArray(array, arrayType);
                Preemption.countSteps(text.length());
                builder.appendString(text);
                builder.finishRow();

            } else {
                builder.appendNullRow();
            }
        }
        return builder.buildColumn();
    }
}
