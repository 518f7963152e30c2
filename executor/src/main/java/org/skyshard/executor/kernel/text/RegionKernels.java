package org.skyshard.executor.kernel.text;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.Preemption;
import org.skyshard.common.geometry.Shape;
import org.skyshard.common.geometry.ShapeReader;
import org.skyshard.common.geometry.ShapeText;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition.Trait;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.plan.ValueType;

/** Functions of geometries as text. Only NORMALIZE_GEOMETRY gets text that has not been validated. */
public final class RegionKernels {
    /** The time to find a cached shape and to test it. */
    private static final double SHAPE_NANOS = 8 * Operation.CALL_NANOS;

    @FunctionalInterface
    private interface Operand {
        @Nullable
        Shape getShape(int row);
    }

    @FunctionalInterface
    private interface RowFunction {
        @Nullable
        Object computeValue(int row);
    }

    private RegionKernels() {}

    /** {@code constantTexts} has the arguments that are VARCHAR literals, by index. */
    public static Operation createOperation(Function function, Map<Integer, String> constantTexts) {
        if (function == Function.NORMALIZE_GEOMETRY) {
            GeometryType type = GeometryType.valueOf(Objects.requireNonNull(constantTexts.get(1)));
            SkyFrame frame = SkyFrame.valueOf(Objects.requireNonNull(constantTexts.get(2)));
            return createRowOperation(
                            DataType.VARCHAR, arguments -> createNormalizer((BytesColumn) arguments[0], type, frame))
                    .withCanFail(FunctionRegistry.canFail(function, ValueType.VARCHAR));
        }
        Map<Integer, Shape> constants = Map.copyOf(Maps.transformValues(constantTexts, ShapeReader::loadShape));
        Operation operation = switch (function) {
            case REGION_CONTAINS -> {
                ShapeReader reader = new ShapeReader();
                yield createRowOperation(DataType.BOOLEAN, arguments -> createPointTest(arguments, constants, reader));
            }
            case REGIONS_INTERSECT -> createComparison(Shape::intersects, constants);
            case REGION_WITHIN_REGION -> createComparison(Shape::isWithin, constants);
            case BOUNDING_RA -> createMeasure(shape -> shape.getBoundingCone().ra());
            case BOUNDING_DEC -> createMeasure(shape -> shape.getBoundingCone().dec());
            case BOUNDING_RADIUS ->
                createMeasure(shape -> shape.getBoundingCone().radius());
            case REGION_AREA -> createMeasure(Shape::getArea);
            case CENTROID_RA -> createMeasure(shape -> shape.getCentroid().ra());
            case CENTROID_DEC -> createMeasure(shape -> shape.getCentroid().dec());
            default -> throw new IllegalArgumentException("function " + function + " is not a region function");
        };
        // Parsing a column can fail. That also keeps the kernel from parsing a whole dictionary for a few rows.
        boolean parsesColumn = FunctionRegistry.hasTrait(function, Trait.PARSES_GEOMETRY)
                && (function != Function.REGION_CONTAINS || constants.isEmpty());
        return operation.withCanFail(parsesColumn || FunctionRegistry.canFail(function, ValueType.VARCHAR));
    }

    private static RowFunction createNormalizer(BytesColumn texts, GeometryType type, SkyFrame frame) {
        Map<Integer, String> valuesByCode = new HashMap<>();
        return row -> texts.isNull(row)
                ? null
                : valuesByCode.computeIfAbsent(texts.codes()[row], code -> {
                    Preemption.countSteps(texts.dictionary().getLength(code));
                    return ShapeText.normalizeText(texts.dictionary().getString(code), type, frame);
                });
    }

    private static RowFunction createPointTest(
            ColumnVector[] arguments, Map<Integer, Shape> constants, ShapeReader reader) {
        double[] ra = ((DoubleColumn) arguments[0]).values();
        double[] dec = ((DoubleColumn) arguments[1]).values();
        Operand region = createOperand(arguments, 2, constants, reader);
        return row -> {
            Shape shape = region.getShape(row);
            return shape == null || Double.isNaN(ra[row]) || Double.isNaN(dec[row])
                    ? null
                    : shape.contains(ra[row], dec[row]);
        };
    }

    private static Operation createComparison(BiPredicate<Shape, Shape> comparison, Map<Integer, Shape> constants) {
        ShapeReader firstReader = new ShapeReader();
        ShapeReader secondReader = new ShapeReader();
        return createRowOperation(DataType.BOOLEAN, arguments -> {
            Operand firstOperand = createOperand(arguments, 0, constants, firstReader);
            Operand secondOperand =
                    createOperand(arguments, arguments[0] instanceof BytesColumn ? 1 : 3, constants, secondReader);
            return row -> {
                Shape first = firstOperand.getShape(row);
                Shape second = secondOperand.getShape(row);
                return first == null || second == null ? null : comparison.test(first, second);
            };
        });
    }

    private static Operation createMeasure(ToDoubleFunction<Shape> measure) {
        ShapeReader reader = new ShapeReader();
        return createRowOperation(DataType.DOUBLE, arguments -> {
            BytesColumn texts = (BytesColumn) arguments[0];
            return row -> {
                Shape shape = reader.getShape(texts, row);
                if (shape == null) {
                    return null;
                }
                Preemption.countSteps(texts.dictionary().getLength(texts.codes()[row]));
                return measure.applyAsDouble(shape);
            };
        });
    }

    /** The operand starts at {@code index}, and is a text or the three numbers of a circle. */
    private static Operand createOperand(
            ColumnVector[] arguments, int index, Map<Integer, Shape> constants, ShapeReader reader) {
        Shape constant = constants.get(index);
        if (constant != null) {
            return _ -> constant;
        }
        if (arguments[index] instanceof BytesColumn texts) {
            return row -> reader.getShape(texts, row);
        }
        double[] ra = ((DoubleColumn) arguments[index]).values();
        double[] dec = ((DoubleColumn) arguments[index + 1]).values();
        double[] radius = ((DoubleColumn) arguments[index + 2]).values();
        return row -> Double.isNaN(ra[row]) || Double.isNaN(dec[row]) || Double.isNaN(radius[row])
                ? null
                : new Shape(List.of(new Cone(ra[row], dec[row], radius[row])));
    }

    private static Operation createRowOperation(
            DataType type, java.util.function.Function<ColumnVector[], RowFunction> bindArguments) {
        Kernel kernel = (arguments, rowCount, _) -> {
            RowFunction function = bindArguments.apply(arguments);
            ColumnBuilder builder = ColumnBuilder.create(type);
            builder.reserve(rowCount);
            for (int row = 0; row < rowCount; row++) {
                Object value = function.computeValue(row);
                Preemption.countSteps(value instanceof String text ? text.length() : 1);
                builder.appendObject(value);
            }
            return builder.build();
        };
        return new Operation(kernel, type, SHAPE_NANOS);
    }
}
