package org.skyshard.executor.loop;

import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.Vector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.executor.kernel.numeric.GeneratedClasses;
import org.skyshard.executor.loop.VectorProgram.Instruction;

/**
 * Translates a {@link VectorProgram} to bytecode. It calls the Vector API directly, since the JIT compiler always inlines those
 * methods, and its only branch ends the loop, so that no input can invalidate the compiled code.
 */
final class LoopEmitter {
    // The slots of the parameters, and then of the local variables: one for each instruction's value and one for its
    // array.
    private static final int BLOCKS = 1;
    private static final int BLOCK_COUNT = 2;
    private static final int PARAMETERS = 3;
    private static final int INPUTS = 4;
    private static final int LANES = 5;
    private static final int BUFFERS = 6;
    private static final int POSITION = 7;
    private static final int BLOCK_INDEX = 8;
    private static final int BLOCK = 9;
    private static final int ROW = 11;
    private static final int SELECTED = 12;
    private static final int FIRST_INSTRUCTION = 13;

    private final List<Instruction> instructions;
    private final CodeBuilder code;

    private LoopEmitter(VectorProgram program, CodeBuilder code) {
        instructions = program.instructions();
        this.code = code;
    }

    static VectorLoop generateLoop(VectorProgram program) {
        return GeneratedClasses.implementInterface(
                MethodHandles.lookup(), VectorLoop.class, code -> new LoopEmitter(program, code).emitMethod());
    }

    private void emitMethod() {
        for (int index = 0; index < instructions.size(); index++) {
            emitInvariant(index, instructions.get(index));
        }

        code.iconst_0().istore(BLOCK_INDEX);
        Label loop = code.newBoundLabel();
        code.aload(BLOCKS).iload(BLOCK_INDEX).laload().lstore(BLOCK);

        code.lload(BLOCK).loadConstant(VectorBlocks.ROW_SHIFT).lushr().l2i().istore(ROW);
        emitSelectedLanes();
        for (int index = 0; index < instructions.size(); index++) {
            emitInstruction(index, instructions.get(index));
        }
        for (Instruction instruction : instructions) {
            if (instruction.opcode() == Opcode.UPDATE) {
                code.aload(getValueSlot(instruction.operands().getLast()))
                        .astore(getValueSlot(instruction.operands().getFirst()));
            }
        }
        if (instructions.stream().anyMatch(instruction -> instruction.opcode() == Opcode.COMPRESS)) {
            emitLaneBits();
            callMethod(Integer.class, "bitCount", int.class)
                    .iload(POSITION)
                    .iadd()
                    .istore(POSITION);
        }
        code.iinc(BLOCK_INDEX, 1).iload(BLOCK_INDEX).iload(BLOCK_COUNT).if_icmplt(loop);
        for (int index = 0, accumulator = 0; index < instructions.size(); index++) {
            if (instructions.get(index).opcode() == Opcode.ACCUMULATOR) {
                code.aload(getValueSlot(index)).aload(LANES).loadConstant(VectorBlocks.LANE_COUNT * accumulator++);
                callMethod(DoubleVector.class, "intoArray", double[].class, int.class);
            }
        }
        code.return_();
    }

    private void emitInvariant(int index, Instruction instruction) {
        switch (instruction.opcode()) {
            case PARAMETER -> {
                loadSpecies("DOUBLES")
                        .aload(PARAMETERS)
                        .loadConstant(instruction.immediate())
                        .daload();
                callMethod(DoubleVector.class, "broadcast", VectorSpecies.class, double.class);
                storeExactly(getValueSlot(index), false);
            }
            case ACCUMULATOR -> loadOperands(instruction.operands()).astore(getValueSlot(index));
            case LOAD_REAL -> storeArray(INPUTS, instruction, CD_float, index);
            case LOAD_DOUBLE -> storeArray(INPUTS, instruction, CD_double, index);
            case LOAD_INT -> storeArray(INPUTS, instruction, CD_int, index);
            case COMPRESS -> {
                storeArray(BUFFERS, instruction, CD_long, index);
                loadSpecies("LONGS")
                        .aload(PARAMETERS)
                        .loadConstant(instructions
                                .get(instruction.operands().getLast())
                                .immediate())
                        .daload();
                callMethod(Double.class, "doubleToRawLongBits", double.class);
                callMethod(LongVector.class, "broadcast", VectorSpecies.class, long.class)
                        .astore(getValueSlot(index));
            }
            case LANE_INDEX -> {
                loadSpecies("DOUBLES")
                        .getstatic(describeClass(VectorBlocks.class), "LANE_INDEXES", CD_double.arrayType())
                        .iconst_0();
                callMethod(DoubleVector.class, "fromArray", VectorSpecies.class, double[].class, int.class)
                        .astore(getValueSlot(index));
            }
            default -> {}
        }
    }

    private void storeArray(int sourceSlot, Instruction instruction, ClassDesc elementType, int index) {
        code.aload(sourceSlot)
                .loadConstant(instruction.immediate())
                .aaload()
                .checkcast(elementType.arrayType())
                .astore(getArraySlot(index));
    }

    private void emitSelectedLanes() {
        loadSpecies("DOUBLES");
        if (VectorBlocks.HAS_MASK_REGISTERS) {
            code.lload(BLOCK);
            callMethod(VectorMask.class, "fromLong", VectorSpecies.class, long.class);
        } else {
            code.getstatic(describeClass(VectorBlocks.class), "LANE_FLAGS", CD_double.arrayType());
            emitLaneBits().loadConstant(VectorBlocks.LANE_COUNT).imul();
            callMethod(DoubleVector.class, "fromArray", VectorSpecies.class, double[].class, int.class);
            loadOperator("GT", VectorOperators.Comparison.class).dconst_0();
            callMethod(DoubleVector.class, "compare", VectorOperators.Comparison.class, double.class);
        }
        storeExactly(SELECTED, true);
    }

    private CodeBuilder emitLaneBits() {
        return code.lload(BLOCK).l2i().loadConstant(VectorBlocks.ALL_LANES).iand();
    }

    private void emitInstruction(int index, Instruction instruction) {
        List<Integer> operands = instruction.operands();
        switch (instruction.opcode()) {
            case PARAMETER, LANE_INDEX, UPDATE -> {
                return;
            }
            case ACCUMULATOR -> code.aload(getValueSlot(index));
            case COMPRESS -> {
                loadOperands(operands.subList(0, 1)).aload(SELECTED);
                callMethod(DoubleVector.class, "compress", VectorMask.class);
                callMethod(Vector.class, "reinterpretAsLongs").aload(getValueSlot(index));
                callMethod(LongVector.class, "sub", Vector.class)
                        .aload(getArraySlot(index))
                        .iload(POSITION);
                callMethod(LongVector.class, "intoArray", long[].class, int.class);
                return;
            }
            case SELECTED -> code.aload(SELECTED);
            case LOAD_DOUBLE -> loadRows(index, "DOUBLES", DoubleVector.class, double[].class);
            case LOAD_REAL -> {
                loadRows(index, "FLOATS", FloatVector.class, float[].class);
                widenLanes("F2D");
            }
            case LOAD_INT -> {
                loadRows(index, "INTS", IntVector.class, int[].class);
                widenLanes("I2D");
            }
            case ADD -> applyOperator("ADD", VectorOperators.Associative.class, operands);
            case MULTIPLY -> applyOperator("MUL", VectorOperators.Associative.class, operands);
            case SUBTRACT -> applyOperator("SUB", VectorOperators.Binary.class, operands);
            case DIVIDE -> applyOperator("DIV", VectorOperators.Binary.class, operands);
            case FMA -> applyOperator("FMA", VectorOperators.Ternary.class, operands);
            case NEG, ABS, SQRT -> applyOperator(instruction.opcode().name(), VectorOperators.Unary.class, operands);
            case LT, LE, EQ -> applyOperator(instruction.opcode().name(), VectorOperators.Comparison.class, operands);

            case BLEND -> {
                loadOperands(operands);
                callMethod(DoubleVector.class, "blend", Vector.class, VectorMask.class);
            }
        }
        boolean isMask = switch (instruction.opcode()) {
            case SELECTED, LT, LE, EQ -> true;
            default -> false;
        };
        storeExactly(getValueSlot(index), isMask);
    }

    /** Without a value's exact class, the compiler depends on profiles, and may keep a test of the class that boxes the vector. */
    private void storeExactly(int slot, boolean isMask) {
        code.getstatic(
                        describeClass(VectorBlocks.class),
                        isMask ? "MASK_CLASS" : "VECTOR_CLASS",
                        describeClass(Class.class))
                .swap();
        callMethod(Class.class, "cast", Object.class)
                .checkcast(describeClass(isMask ? VectorMask.class : DoubleVector.class))
                .astore(slot);
    }

    private void loadRows(int index, String species, Class<?> vectorType, Class<?> arrayType) {
        loadSpecies(species).aload(getArraySlot(index)).iload(ROW);
        callMethod(vectorType, "fromArray", VectorSpecies.class, arrayType, int.class);
    }

    private void widenLanes(String conversion) {
        loadOperator(conversion, VectorOperators.Conversion.class);
        loadSpecies("DOUBLES").iconst_0();
        callMethod(Vector.class, "convertShape", VectorOperators.Conversion.class, VectorSpecies.class, int.class)
                .checkcast(describeClass(DoubleVector.class));
    }

    /** The first operand is the receiver. The third operand of any operator but a ternary one is a mask. */
    private void applyOperator(String name, Class<?> operatorType, List<Integer> operands) {
        loadOperands(operands.subList(0, 1));
        loadOperator(name, operatorType);
        loadOperands(operands.subList(1, operands.size()));
        Class<?>[] parameterTypes = {
            operatorType == VectorOperators.Associative.class ? VectorOperators.Binary.class : operatorType,
            Vector.class,
            operatorType == VectorOperators.Ternary.class ? Vector.class : VectorMask.class
        };
        callMethod(
                DoubleVector.class,
                operatorType == VectorOperators.Comparison.class ? "compare" : "lanewise",
                Arrays.copyOf(parameterTypes, operands.size()));
    }

    private CodeBuilder loadOperands(List<Integer> operands) {
        operands.forEach(operand -> code.aload(getValueSlot(operand)));
        return code;
    }

    private CodeBuilder loadSpecies(String name) {
        return code.getstatic(describeClass(VectorBlocks.class), name, describeClass(VectorSpecies.class));
    }

    private CodeBuilder loadOperator(String name, Class<?> type) {
        return code.getstatic(describeClass(VectorOperators.class), name, describeClass(type));
    }

    private CodeBuilder callMethod(Class<?> owner, String name, Class<?>... parameterTypes) {
        Method method;
        try {
            method = owner.getMethod(name, parameterTypes);
        } catch (NoSuchMethodException e) {
            throw new LinkageError(owner.getName() + " has no method " + name + Arrays.toString(parameterTypes), e);
        }
        var descriptor = MethodType.methodType(method.getReturnType(), parameterTypes)
                .describeConstable()
                .orElseThrow();
        return Modifier.isStatic(method.getModifiers())
                ? code.invokestatic(describeClass(owner), name, descriptor)
                : code.invokevirtual(describeClass(owner), name, descriptor);
    }

    private static ClassDesc describeClass(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }

    private static int getValueSlot(int instructionIndex) {
        return FIRST_INSTRUCTION + 2 * instructionIndex;
    }

    private static int getArraySlot(int instructionIndex) {
        return getValueSlot(instructionIndex) + 1;
    }
}
