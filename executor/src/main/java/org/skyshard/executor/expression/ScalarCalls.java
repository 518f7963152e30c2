package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.RowSample;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.executor.array.ArrayKernels;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.Comparison;
import org.skyshard.executor.kernel.ControlKernels;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.SampleKernel;
import org.skyshard.executor.kernel.TimestampKernels;
import org.skyshard.executor.kernel.numeric.GeometryKernels;
import org.skyshard.executor.kernel.numeric.HealpixKernel;
import org.skyshard.executor.kernel.numeric.IntegerKernels;
import org.skyshard.executor.kernel.numeric.ShiftKernels;
import org.skyshard.executor.kernel.text.RegexKernel;
import org.skyshard.executor.kernel.text.RegionKernels;
import org.skyshard.executor.kernel.text.StringKernels;
import org.skyshard.executor.model.LoadedModels;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition;
import org.skyshard.plan.FunctionRegistry;

/** Builds the functions whose arguments are all values, as opposed to conditions. */
final class ScalarCalls {
    private ScalarCalls() {}

    private record WithPolygon(Function function, List<Object> coordinates) {}

    /** The result has the function's natural type, which may be wider than the type in the plan. */
    static Node create(Function function, DataType type, Node[] arguments) {
        ExpressionGraph graph = arguments[0].graph;
        return switch (function) {
            case CAST -> Conversions.createCast(arguments[0], type);
            case COALESCE -> createCoalesce(arguments);
            case GREATEST, LEAST ->
                Arrays.stream(widenAll(arguments))
                        .reduce((left, right) -> createExtreme(function, left, right))
                        .orElseThrow();
            case SHIFT_LEFT, SHIFT_RIGHT ->
                graph.applyOperation(function, ShiftKernels.createShift(function), widenAll(arguments));
            case IN_SAMPLE -> createSampleTest(arguments);
            case RANDOM -> graph.applyOperation(function, ControlKernels.createRandom(), arguments);
            case POLYGON_CONTAINS, POLYGON_EDGE_DISTANCE -> createPolygonCall(function, widenAll(arguments));
            case REGEXP_LIKE -> {
                String pattern = String.valueOf(((ConstantNode) arguments[1]).value);
                yield graph.applyOperation(
                        List.of(function, pattern), RegexKernel.createOperation(pattern), arguments[0]);
            }
            case PREDICT, PREDICT_ARRAY -> {
                String hash = String.valueOf(((ConstantNode) arguments[0]).value);
                yield graph.applyOperation(
                        List.of(function, hash),
                        LoadedModels.createOperation(
                                hash, getNumber(arguments[1]).longValue(), type),
                        Arrays.copyOfRange(arguments, 2, arguments.length));
            }
            case HEALPIX_INDEX -> createHealpixIndex(widenAll(arguments));
            case FRAME_LONGITUDE, FRAME_LATITUDE -> createFrameConversion(function, widenAll(arguments));
            default ->
                FunctionRegistry.getDefinition(function).family() == FunctionDefinition.Family.ARRAY
                        ? graph.applyOperation(
                                function, ArrayKernels.create(function, arguments[0].type, type), arguments)
                        : createByFamily(function, widenAll(arguments));
        };
    }

    private static Node createByFamily(Function function, Node[] arguments) {
        ExpressionGraph graph = arguments[0].graph;
        return switch (FunctionRegistry.getDefinition(function).family()) {
            case NUMERIC -> Arithmetic.create(function, arguments);
            case TEXT -> graph.applyOperation(function, StringKernels.create(function, arguments.length), arguments);
            case GEOMETRY -> graph.applyOperation(function, GeometryKernels.create(function), arguments);
            case REGION -> createRegionCall(function, arguments);
            case TIMESTAMP -> graph.applyOperation(function, TimestampKernels.create(function), arguments);
            case INTRINSIC, ARRAY, MODEL ->
                throw new IllegalArgumentException("function " + function + " has no kernel");
        };
    }

    private static Node[] widenAll(Node[] arguments) {
        Node[] widened = new Node[arguments.length];
        Arrays.setAll(widened, index -> Conversions.widen(arguments[index]));
        return widened;
    }

    private static Node createCoalesce(Node[] arguments) {
        List<Node> branches = new ArrayList<>();
        for (int index = 0; index < arguments.length - 1; index++) {
            branches.add(Conditions.createIsNotNull(arguments[index]));
            branches.add(arguments[index]);
        }
        branches.add(arguments[arguments.length - 1]);
        return Conditions.createCase(branches);
    }

    /** GREATEST and LEAST ignore NULL. */
    private static Node createExtreme(Function function, Node left, Node right) {
        if (left.type == DataType.DOUBLE) {
            return Arithmetic.create(function, left, right);
        }
        if (left.type == DataType.BIGINT) {
            return left.graph.applyOperation(
                    List.of(function, left.type), IntegerKernels.createExtreme(function), left, right);
        }
        Comparison comparison = function == Function.GREATEST ? Comparison.LESS : Comparison.GREATER;
        Node prefersRight = Conditions.createOr(
                left.graph,
                List.of(
                        Comparisons.create(comparison, left, right),
                        Conditions.createComplement(Conditions.createIsNotNull(left))));
        return Conditions.createCase(List.of(prefersRight, right, left));
    }

    private static Node createSampleTest(Node[] arguments) {
        RowSample sample = new RowSample(
                getNumber(arguments[1]).longValue(),
                getNumber(arguments[2]).doubleValue(),
                getNumber(arguments[3]).intValue());
        return arguments[0].graph.applyOperation(sample, SampleKernel.createOperation(sample), arguments[0]);
    }

    private static Number getNumber(Node literal) {
        return (Number) Objects.requireNonNull(((ConstantNode) literal).value);
    }

    private static Node createRegionCall(Function function, Node[] arguments) {
        Map<Integer, String> constantTexts = new HashMap<>();
        for (int index = 0; index < arguments.length; index++) {
            if (arguments[index] instanceof ConstantNode constant && constant.value instanceof String text) {
                constantTexts.put(index, text);
            }
        }
        return arguments[0].graph.applyOperation(
                function, RegionKernels.createOperation(function, constantTexts), arguments);
    }

    private static Node createHealpixIndex(Node[] arguments) {
        ExpressionGraph graph = arguments[0].graph;
        if (arguments[0] instanceof ConstantNode constant
                && constant.value instanceof Long order
                && GeometryKernels.isValidOrder(order)) {
            HealpixKernel kernel = new HealpixKernel(order.intValue());
            return graph.applyOperation(kernel, kernel.toOperation(), arguments[1], arguments[2]);
        }
        return graph.applyOperation(Function.HEALPIX_INDEX, GeometryKernels.create(Function.HEALPIX_INDEX), arguments);
    }

    private static Node createFrameConversion(Function function, Node[] arguments) {
        SkyFrame source = SkyFrame.valueOf(String.valueOf(((ConstantNode) arguments[2]).value));
        SkyFrame target = SkyFrame.valueOf(String.valueOf(((ConstantNode) arguments[3]).value));
        return arguments[0].graph.applyOperation(
                List.of(function, source, target),
                GeometryKernels.createFrameConversion(function, source, target),
                arguments[0],
                arguments[1]);
    }

    private static Node createPolygonCall(Function function, Node[] arguments) {
        List<Object> coordinates = new ArrayList<>();
        for (int index = 2; index < arguments.length; index++) {
            if (arguments[index] instanceof ConstantNode constant && constant.value != null) {
                coordinates.add(constant.value);
            }
        }
        ExpressionGraph graph = arguments[0].graph;
        Operation operation = coordinates.size() == arguments.length - 2
                ? GeometryKernels.createWithPolygon(function, coordinates.toArray())
                : null;
        if (operation == null) {
            return graph.applyOperation(function, GeometryKernels.create(function), arguments);
        }
        Node result =
                graph.applyOperation(new WithPolygon(function, coordinates), operation, arguments[0], arguments[1]);
        if (function == Function.POLYGON_EDGE_DISTANCE) {
            return result;
        }
        Node isOutside = Conditions.createAnd(
                graph,
                List.of(
                        Conditions.createIsNotNull(arguments[0]),
                        Conditions.createIsNotNull(arguments[1]),
                        Conditions.createComplement(result)));
        return Conditions.createTruthValue(result, isOutside);
    }
}
