package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.executor.array.ArrayKernels;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.numeric.Casts;
import org.skyshard.plan.Function;
import org.skyshard.plan.PlanTypes;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

/** The planner and the executor take a cast to be fallible exactly if it fails for one of the extreme values of its source type. */
class FallibleCastTest {
    private static final List<DataType> TYPES = Arrays.stream(DataType.values())
            .filter(type -> type != DataType.BINARY)
            .toList();

    @Test
    void agreesWithTheKernelOfEachPairOfTypes() {
        SoftAssertions assertions = new SoftAssertions();
        for (DataType source : TYPES) {
            for (DataType target : TYPES) {
                boolean isDefined = source.isArray() == target.isArray()
                        || source == DataType.VARCHAR
                        || target == DataType.VARCHAR;
                if (source == target || !isDefined) {
                    continue;
                }
                boolean fails = createExtremeValues(source).stream()
                        .anyMatch(value -> !(foldCast(value, target) instanceof Constant));
                Operation operation = source.isArray() || target.isArray()
                        ? ArrayKernels.createCast(source, target)
                        : Casts.create(source, target);
                Scalar columnCast = foldCast(new Column(PlanTypes.toValueType(source)), target);
                assertions
                        .assertThat(List.of(Scalars.canOverflow(columnCast), operation.canFail()))
                        .as("canFail of the planner and the executor for %s to %s", source, target)
                        .containsOnly(fails);
            }
        }
        assertions.assertAll();
    }

    private static List<Scalar> createExtremeValues(DataType type) {
        List<String> texts = switch (type.getElementType()) {
            case BOOLEAN -> List.of("false", "true");
            case SMALLINT -> List.of("-32768", "32767");
            case INTEGER -> List.of("-2147483648", "2147483647");
            case BIGINT -> List.of("-9223372036854775808", "9223372036854775807");
            case DECIMAL -> List.of("-" + "9".repeat(38), "9".repeat(38));
            case REAL -> List.of("-Infinity", "1.4e-45", "3.4028234e38", "NaN");
            case DOUBLE -> List.of("-Infinity", "4.9e-324", "1.7976931348623157e308", "NaN");
            case TIMESTAMP -> List.of("0001-01-01T00:00:00", "9999-12-31T23:59:59.999999");
            default -> List.of("unknown", "1");
        };
        List<Scalar> values = texts.stream()
                .map(text -> foldCast(Constant.of(text), type.getElementType()))
                .map(value -> type.isArray()
                        ? Simplifier.simplify(Call.of(Function.ARRAY_CONSTRUCT, PlanTypes.toValueType(type), value))
                        : value)
                .toList();
        assertThat(values).as("the values of %s", type).hasOnlyElementsOfType(Constant.class);
        return values;
    }

    /** A cast that fails stays a call. */
    private static Scalar foldCast(Scalar value, DataType target) {
        return Simplifier.simplify(Scalars.cast(value, PlanTypes.toValueType(target)));
    }
}
