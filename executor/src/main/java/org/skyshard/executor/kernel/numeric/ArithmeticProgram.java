package org.skyshard.executor.kernel.numeric;

import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_float;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.plan.Function;

/**
 * Cheap DOUBLE functions as a list of steps, of which the last is the result. It becomes one scalar loop without
 * branches, which the JIT compiler vectorizes. Constants are parameters, so queries that differ only in them share a class.
 */
public record ArithmeticProgram(List<Step> steps) {
    private static final Set<Function> FUNCTIONS = EnumSet.of(
            Function.ADD,
            Function.SUBTRACT,
            Function.MULTIPLY,
            Function.DIVIDE,
            Function.NEGATE,
            Function.ABS,
            Function.FLOOR,
            Function.CEILING,
            Function.SQRT);

    private static final LoadingCache<ArithmeticProgram, ArithmeticLoop> LOOPS = Caffeine.newBuilder()
            .maximumSize(2048)
            .build(program -> GeneratedClasses.implementInterface(
                    MethodHandles.lookup(), ArithmeticLoop.class, program::emitMethod));

    // The slots of the parameters, and then of the local variables: two for each step's value and one for its array.
    private static final int INPUTS = 1;
    private static final int CONSTANTS = 2;
    private static final int ROW_COUNT = 3;
    private static final int RESULTS = 4;
    private static final int ROW = 5;
    private static final int FIRST_STEP = 6;

    public sealed interface Step {}

    public record Load(int inputIndex, boolean isReal) implements Step {}

    /** A constant, which is not zero if it is a divisor. */
    public record Parameter(int constantIndex) implements Step {}

    /** The operands are indexes of earlier steps. A function of one argument has it as both. */
    public record Apply(Function function, int left, int right) implements Step {}

    public static boolean supportsFunction(Function function) {
        return FUNCTIONS.contains(function);
    }

    /** The kernel's arguments are the inputs. */
    public Kernel createKernel(double... constants) {
        ArithmeticLoop loop = LOOPS.get(this);
        return (arguments, rowCount, output) -> {
            Object[] inputs = new Object[arguments.length];
            for (int index = 0; index < inputs.length; index++) {
                inputs[index] = arguments[index] instanceof FloatColumn(float[] values)
                        ? values
                        : ((DoubleColumn) arguments[index]).values();
            }
            double[] results = output.getDoubles(rowCount);
            loop.computeRows(inputs, constants, rowCount, results);
            return new DoubleColumn(results);
        };
    }

    private void emitMethod(CodeBuilder code) {
        for (int index = 0; index < steps.size(); index++) {
            if (steps.get(index) instanceof Load(int input, boolean isReal)) {
                code.aload(INPUTS)
                        .loadConstant(input)
                        .aaload()
                        .checkcast((isReal ? CD_float : CD_double).arrayType())
                        .astore(getArraySlot(index));
            } else if (steps.get(index) instanceof Parameter(int constant)) {
                code.aload(CONSTANTS).loadConstant(constant).daload().dstore(getValueSlot(index));
            }
        }
        Label exit = code.newLabel();
        code.iconst_0().istore(ROW);
        Label loop = code.newBoundLabel();
        code.iload(ROW).iload(ROW_COUNT).if_icmpge(exit);
        for (int index = 0; index < steps.size(); index++) {
            if (steps.get(index) instanceof Load load) {
                TypeKind type = load.isReal() ? TypeKind.FLOAT : TypeKind.DOUBLE;
                code.aload(getArraySlot(index))
                        .iload(ROW)
                        .arrayLoad(type)
                        .conversion(type, TypeKind.DOUBLE)
                        .dstore(getValueSlot(index));
            } else if (steps.get(index) instanceof Apply(Function function, int left, int right)) {
                emitFunction(code.dload(getValueSlot(left)), function, right).dstore(getValueSlot(index));
            }
        }
        code.aload(RESULTS).iload(ROW).dload(getValueSlot(steps.size() - 1)).dastore();
        code.iinc(ROW, 1).goto_(loop).labelBinding(exit).return_();
    }

    /** Replaces the left operand on the stack by the result. */
    private CodeBuilder emitFunction(CodeBuilder code, Function function, int right) {
        int rightSlot = getValueSlot(right);
        return switch (function) {
            case ADD -> code.dload(rightSlot).dadd();
            case SUBTRACT -> code.dload(rightSlot).dsub();
            case MULTIPLY -> code.dload(rightSlot).dmul();
            case DIVIDE -> {
                code.dload(rightSlot).ddiv();
                if (steps.get(right) instanceof Parameter) {
                    yield code;
                }

                // Division by zero gives NULL: |divisor| * infinity is then NaN, and is otherwise infinite.
                callMath(code.dload(rightSlot), "abs", CD_double);
                yield callMath(code.loadConstant(Double.POSITIVE_INFINITY).dmul(), "min", CD_double, CD_double);
            }
            case NEGATE -> code.dneg();
            case ABS -> callMath(code, "abs", CD_double);
            case FLOOR -> callMath(code, "floor", CD_double);
            case CEILING -> callMath(code, "ceil", CD_double);
            case SQRT -> callMath(code, "sqrt", CD_double);
            default -> throw new IllegalArgumentException("function " + function + " has no generated code");
        };
    }

    private static CodeBuilder callMath(CodeBuilder code, String name, ClassDesc... parameterTypes) {
        return code.invokestatic(
                ClassDesc.of(Math.class.getName()), name, MethodTypeDesc.of(CD_double, parameterTypes));
    }

    private static int getValueSlot(int stepIndex) {
        return FIRST_STEP + 3 * stepIndex;
    }

    private static int getArraySlot(int stepIndex) {
        return getValueSlot(stepIndex) + 2;
    }
}
