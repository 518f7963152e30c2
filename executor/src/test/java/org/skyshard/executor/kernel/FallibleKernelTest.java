package org.skyshard.executor.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.executor.array.ArrayKernels;
import org.skyshard.executor.kernel.numeric.GeometryKernels;
import org.skyshard.executor.kernel.text.RegionKernels;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.plan.ValueType;

/** The kernels that can fail are those of the functions for which the planner assumes it. */
class FallibleKernelTest {
    /** These fail only for text that has not been validated, which no plan gives them. */
    private static final Set<Function> TEXT_READERS = Set.of(
            Function.REGION_CONTAINS,
            Function.REGIONS_INTERSECT,
            Function.REGION_WITHIN_REGION,
            Function.BOUNDING_RA,
            Function.BOUNDING_DEC,
            Function.BOUNDING_RADIUS);

    @Test
    void agreesWithTheRegistry() {
        for (FunctionDefinition definition : FunctionRegistry.getDefinitions()) {
            Function function = definition.function();
            Operation operation = createOperation(definition);
            if (operation != null) {
                assertThat(operation.canFail())
                        .as("%s", function)
                        .isEqualTo(FunctionRegistry.canFail(function, ValueType.DOUBLE_ARRAY)
                                || TEXT_READERS.contains(function));
            }
        }
    }

    /** Returns null for a function whose kernel depends on its arguments. */
    private static Operation createOperation(FunctionDefinition definition) {
        Function function = definition.function();
        return switch (definition.family()) {
            case ARRAY -> ArrayKernels.create(function, DataType.DOUBLE_ARRAY, DataType.DOUBLE);
            case GEOMETRY -> function.name().startsWith("FRAME_") ? null : GeometryKernels.create(function);
            case REGION ->
                RegionKernels.createOperation(
                        function, function == Function.NORMALIZE_GEOMETRY ? Map.of(1, "POINT", 2, "ICRS") : Map.of());
            case TIMESTAMP -> TimestampKernels.create(function);
            case INTRINSIC, NUMERIC, TEXT, MODEL -> null;
        };
    }
}
