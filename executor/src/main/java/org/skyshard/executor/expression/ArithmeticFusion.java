package org.skyshard.executor.expression;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.executor.expression.Arithmetic.ConstantDividend;
import org.skyshard.executor.expression.Arithmetic.WithConstant;
import org.skyshard.executor.expression.graph.KernelNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram.Apply;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram.Load;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram.Parameter;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram.Step;
import org.skyshard.plan.Function;

/**
 * Computes an arithmetic node and the arithmetic beneath it in one generated loop, without their intermediate vectors. A
 * shared subexpression is computed again unless it divides or takes a root, since reading its vector would cost as much.
 */
final class ArithmeticFusion {
    private static final int MAXIMUM_NODE_COUNT = 16;

    private final KernelNode root;
    private final List<Step> steps = new ArrayList<>();
    private final List<Node> inputs = new ArrayList<>();
    private final DoubleArrayList constants = new DoubleArrayList();
    private final IdentityHashMap<Node, Integer> stepIndexes = new IdentityHashMap<>();
    private int fusedNodeCount;

    private ArithmeticFusion(KernelNode root) {
        this.root = root;
    }

    /** Replaces the node's kernel and inputs if it has arguments to fuse. The graph's reference counts must be set. */
    static void fuseArguments(Node node) {
        if (node instanceof KernelNode root && isArithmetic(root)) {
            ArithmeticFusion fusion = new ArithmeticFusion(root);
            fusion.addNode(root, false);
            if (fusion.fusedNodeCount > 1) {
                root.replaceKernel(
                        new ArithmeticProgram(fusion.steps).createKernel(fusion.constants.toDoubleArray()),
                        fusion.inputs.toArray(Node[]::new));
            }
        }
    }

    /** Returns the index of the step that has the node's value. */
    private int addNode(Node node, boolean hasSharedAncestor) {
        Integer index = stepIndexes.get(node);
        if (index == null) {
            boolean isShared = node != root && (hasSharedAncestor || node.referenceCount > 1);
            if (isArithmetic(node)
                    && fusedNodeCount < MAXIMUM_NODE_COUNT
                    && !(isShared && node.ownNanosPerRow > Operation.SIMD_NANOS)) {
                fusedNodeCount++;
                index = addFunction(node, isShared);
            } else {
                index = addStep(new Load(inputs.size(), node.type == DataType.REAL));
                inputs.add(node);
            }
            stepIndexes.put(node, index);
        }
        return index;
    }

    private int addFunction(Node node, boolean isShared) {
        int first = addNode(node.arguments[0], isShared);
        return switch (node.signature) {
            case WithConstant(Function function, double constant) ->
                addStep(
                        function == Function.SUBTRACT
                                ? new Apply(function, addConstant(constant), first)
                                : new Apply(function, first, addConstant(constant)));
            case ConstantDividend(double constant) -> addStep(new Apply(Function.DIVIDE, addConstant(constant), first));
            // A load widens a REAL.
            default ->
                node.signature == Function.CAST
                        ? first
                        : addStep(new Apply(
                                (Function) node.signature,
                                first,
                                addNode(node.arguments[node.arguments.length - 1], isShared)));
        };
    }

    private int addConstant(double constant) {
        constants.add(constant);
        return addStep(new Parameter(constants.size() - 1));
    }

    private int addStep(Step step) {
        steps.add(step);
        return steps.size() - 1;
    }

    private static boolean isArithmetic(Node node) {
        return node.type == DataType.DOUBLE
                && switch (node.signature) {
                    case Function function ->
                        ArithmeticProgram.supportsFunction(function)
                                || (function == Function.CAST && node.arguments[0].type == DataType.REAL);
                    case WithConstant form -> ArithmeticProgram.supportsFunction(form.function());
                    default -> node.signature instanceof ConstantDividend;
                };
    }
}
