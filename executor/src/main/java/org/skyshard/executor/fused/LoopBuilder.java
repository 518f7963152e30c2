package org.skyshard.executor.fused;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.common.DataType;
import org.skyshard.executor.expression.Arithmetic.ConstantDividend;
import org.skyshard.executor.expression.Arithmetic.WithConstant;
import org.skyshard.executor.expression.ArithmeticFusion;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.loop.Opcode;
import org.skyshard.executor.loop.VectorProgram;
import org.skyshard.executor.loop.VectorProgram.Instruction;
import org.skyshard.plan.Function;

/**
 * Builds one loop over the nodes of a graph. It inlines the functions that are one IEEE operation, and reads a value of the parent as a
 * parameter. The graph computes every other node, so that its kernel remains the function's only definition.
 */
final class LoopBuilder {
    /** The graph computes a larger arithmetic expression. */
    private static final int MAXIMUM_INLINED_NODE_COUNT = 12;

    final List<Instruction> instructions = new ArrayList<>();
    final DoubleArrayList parameters = new DoubleArrayList();
    final List<Input> inputs = new ArrayList<>();
    final List<ParentNode> parentValues = new ArrayList<>();
    final IntArrayList parentParameters = new IntArrayList();

    /** The caller's identifier of each accumulator, and of each buffer. */
    final IntArrayList accumulatorIds = new IntArrayList();

    final IntArrayList bufferIds = new IntArrayList();

    private final Map<Object, Integer> values = new HashMap<>();

    record Input(Node node, boolean readsCodes) {}

    /** Returns the value of an operation, which is computed once for equal operands. */
    int applyOpcode(Opcode opcode, Integer... operands) {
        Instruction instruction = new Instruction(opcode, 0, List.of(operands));
        return values.computeIfAbsent(instruction, _ -> addInstruction(instruction));
    }

    /** Equal values get separate parameters, since the program must not depend on them. */
    int addParameter(double value) {
        parameters.add(value);
        return addInstruction(new Instruction(Opcode.PARAMETER, parameters.size() - 1, List.of()));
    }

    /** Returns a parameter whose value is the same for all queries. */
    int getConstant(double value) {
        return values.computeIfAbsent(value, _ -> addParameter(value));
    }

    int addAccumulator(int id, int initialValue) {
        accumulatorIds.add(id);
        return addInstruction(new Instruction(Opcode.ACCUMULATOR, 0, List.of(initialValue)));
    }

    /** The buffer receives the bits of the value less those of {@code bias}. */
    void addBuffer(int id, int value, int bias) {
        bufferIds.add(id);
        addInstruction(new Instruction(Opcode.COMPRESS, bufferIds.size() - 1, List.of(value, bias)));
    }

    /** Returns the mask of the selected rows, or of those among {@code mask}, at which the value is not NULL. */
    int excludeNulls(int value, int mask) {
        return applyOpcode(Opcode.EQ, value, value, mask);
    }

    /** Returns the value of one of the {@link Numbers}. */
    int compileValue(Node node) {
        return compileNode(node, countInlinedNodes(node, MAXIMUM_INLINED_NODE_COUNT) <= MAXIMUM_INLINED_NODE_COUNT);
    }

    /** Returns the dictionary codes of an input column. */
    int loadCodes(Node column) {
        return addInput(Opcode.LOAD_INT, new Input(column, true));
    }

    /** Estimates the loop's size for the JIT compiler, in arithmetic instructions. */
    int countOperations() {
        return instructions.size() - parameters.size() - 2 * accumulatorIds.size() + 6 * bufferIds.size();
    }

    VectorProgram buildProgram() {
        return new VectorProgram(instructions);
    }

    private int addInstruction(Instruction instruction) {
        instructions.add(instruction);
        return instructions.size() - 1;
    }

    private int addInput(Opcode opcode, Input input) {
        inputs.add(input);
        return addInstruction(new Instruction(opcode, inputs.size() - 1, List.of()));
    }

    private int compileNode(Node node, boolean inlines) {
        Integer value = values.get(node);
        if (value == null) {
            value = inlines && isInlinable(node) ? compileFunction(node) : compileLeaf(node);
            values.put(node, value);
        }
        return value;
    }

    private int compileLeaf(Node node) {
        if (node instanceof ConstantNode constant) {
            return addParameter(constant.value instanceof Number number ? number.doubleValue() : Double.NaN);
        }
        if (node instanceof ParentNode parent) {
            parentValues.add(parent);
            parentParameters.add(parameters.size());
            return addParameter(Double.NaN);
        }
        return addInput(
                Numbers.isInteger(node)
                        ? Opcode.LOAD_INT
                        : node.type == DataType.REAL ? Opcode.LOAD_REAL : Opcode.LOAD_DOUBLE,
                new Input(node, false));
    }

    private int compileFunction(Node node) {
        int first = compileNode(node.arguments[0], true);
        return switch (node.signature) {
            case WithConstant(Function function, double constant) ->
                function == Function.SUBTRACT
                        ? applyOpcode(Opcode.SUBTRACT, addParameter(constant), first)
                        : applyOpcode(getOpcode(function), first, addParameter(constant));
            case ConstantDividend(double constant) -> divideValues(addParameter(constant), first);
            default -> {
                if (node.signature == Function.CAST) {
                    yield first;
                }
                Opcode opcode = getOpcode((Function) node.signature);
                if (node.arguments.length == 1) {
                    yield applyOpcode(opcode, first);
                }
                int second = compileNode(node.arguments[1], true);
                yield opcode == Opcode.DIVIDE ? divideValues(first, second) : applyOpcode(opcode, first, second);
            }
        };
    }

    /** Division by zero gives NULL. */
    private int divideValues(int dividend, int divisor) {
        int isZero = applyOpcode(Opcode.EQ, divisor, getConstant(0));
        return applyOpcode(
                Opcode.DIVIDE, dividend, applyOpcode(Opcode.BLEND, divisor, getConstant(Double.NaN), isZero));
    }

    private static Opcode getOpcode(Function function) {
        return switch (function) {
            case ADD -> Opcode.ADD;
            case SUBTRACT -> Opcode.SUBTRACT;
            case MULTIPLY -> Opcode.MULTIPLY;
            case DIVIDE -> Opcode.DIVIDE;
            case NEGATE -> Opcode.NEG;
            case ABS -> Opcode.ABS;
            case SQRT -> Opcode.SQRT;
            default -> throw new IllegalArgumentException("function " + function + " has no vector instruction");
        };
    }

    private static boolean isInlinable(Node node) {
        if (node.signature == Function.CAST) {
            return node.type == DataType.DOUBLE && Numbers.isSupported(node.arguments[0]);
        }
        // A view's reference counts twice. Reading a quotient that the graph computes for several scans is faster than
        // dividing again.
        boolean isSharedAndCostly = node.referenceCount > 2 && node.ownNanosPerRow > Operation.SIMD_NANOS;
        return ArithmeticFusion.isArithmetic(node)
                && !isSharedAndCostly
                && switch (node.signature instanceof Function function ? function : Function.DIVIDE) {
                    case ADD, SUBTRACT, MULTIPLY, DIVIDE, NEGATE, ABS, SQRT -> true;
                    default -> false;
                };
    }

    /** Counts a repeated operand once, and stops soon after {@code limit}. */
    private static int countInlinedNodes(Node node, int limit) {
        if (!isInlinable(node)) {
            return 0;
        }
        int count = node.signature == Function.CAST ? 0 : 1;
        for (int index = 0; index < node.arguments.length && count <= limit; index++) {
            if (index == 0 || node.arguments[index] != node.arguments[0]) {
                count += countInlinedNodes(node.arguments[index], limit - count);
            }
        }
        return count;
    }
}
