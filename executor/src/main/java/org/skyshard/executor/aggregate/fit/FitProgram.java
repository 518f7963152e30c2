package org.skyshard.executor.aggregate.fit;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.numeric.DoubleKernels;
import org.skyshard.plan.FitModel;
import org.skyshard.plan.FitStep;
import org.skyshard.plan.Function;

/** The instructions that compute a model and its derivatives in numbered registers, each of which holds a block of rows. Immutable. */
public final class FitProgram {
    /** A register that is uniform holds the same value in all rows, and is computed for one vector only. */
    record Register(int index, boolean isUniform) {
        int getMask() {
            return isUniform ? 0 : -1;
        }
    }

    /**
     * {@code function} is null for a constant or a parameter. {@code kernel} is null for the functions that {@link
     * ModelEvaluator} computes itself.
     */
    record Instruction(
            FitStep step,
            @Nullable Function function,
            Register result,
            Register[] operands,
            @Nullable Kernel kernel) {}

    final Instruction[] instructions;
    final List<FitStep> initialSteps;
    final int columnCount;
    final Register value;
    final Register[] derivatives;

    /** The first registers are the columns of the sample. */
    final int registerCount;

    public FitProgram(FitModel model, int columnCount) {
        this.columnCount = columnCount;
        initialSteps = model.getInitialStepsList().stream().map(model::getSteps).toList();
        Differentiator differentiator = new Differentiator(model);
        int valueStep = differentiator.getValue(model.getResultStep());
        int[] derivativeSteps = IntStream.range(0, initialSteps.size())
                .map(parameter -> differentiator.addDerivative(model.getResultStep(), parameter))
                .toArray();
        List<FitStep> steps = differentiator.getSteps();
        int[] lastUses = findLastUses(steps, Ints.concat(derivativeSteps, new int[] {valueStep}));
        Register[] registers = new Register[steps.size()];
        Deque<Integer> freeIndexes = new ArrayDeque<>();
        List<Instruction> program = new ArrayList<>();
        int count = columnCount;
        for (int index = 0; index < steps.size(); index++) {
            FitStep step = steps.get(index);
            if (step.hasArgument()) {
                registers[index] = new Register(step.getArgument(), false);
            } else if (lastUses[index] > 0) {
                Register[] operands = step.getOperandsList().stream()
                        .map(operand -> registers[operand])
                        .toArray(Register[]::new);
                registers[index] = new Register(
                        freeIndexes.isEmpty() ? count++ : freeIndexes.pop(),
                        Arrays.stream(operands).allMatch(Register::isUniform));
                program.add(new Instruction(
                        step,
                        step.hasFunction() ? step.getFunction() : null,
                        registers[index],
                        operands,
                        findKernel(step, steps)));
                for (int operand : new LinkedHashSet<>(step.getOperandsList())) {
                    if (lastUses[operand] == index && !steps.get(operand).hasArgument()) {
                        freeIndexes.push(registers[operand].index());
                    }
                }
            }
        }
        instructions = program.toArray(Instruction[]::new);
        registerCount = count;
        value = registers[valueStep];
        derivatives =
                Arrays.stream(derivativeSteps).mapToObj(step -> registers[step]).toArray(Register[]::new);
    }

    public int getParameterCount() {
        return derivatives.length;
    }

    /** Returns the index of the last step that reads each step; 0 for one that no output needs. */
    private static int[] findLastUses(List<FitStep> steps, int[] outputs) {
        int[] lastUses = new int[steps.size()];
        for (int output : outputs) {
            lastUses[output] = steps.size();
        }
        for (int index = steps.size() - 1; index >= 0; index--) {
            for (int operand : lastUses[index] > 0 ? steps.get(index).getOperandsList() : List.<Integer>of()) {
                lastUses[operand] = Math.max(lastUses[operand], index);
            }
        }
        return lastUses;
    }

    private static @Nullable Kernel findKernel(FitStep step, List<FitStep> steps) {
        if (!step.hasFunction() || ModelEvaluator.FUNCTIONS.contains(step.getFunction())) {
            return null;
        }
        FitStep last = steps.get(step.getOperandsList().getLast());
        Operation operation = step.getFunction() == Function.POWER && last.hasConstant()
                ? DoubleKernels.createWithConstant(Function.POWER, last.getConstant())
                : null;
        return (operation == null ? DoubleKernels.create(step.getFunction()) : operation).kernel();
    }
}
