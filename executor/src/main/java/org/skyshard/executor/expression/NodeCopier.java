package org.skyshard.executor.expression;

import java.util.Arrays;
import java.util.IdentityHashMap;
import org.skyshard.executor.expression.graph.CaseNode;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.KernelNode;
import org.skyshard.executor.expression.graph.LogicalNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.expression.graph.ParentNode;

/** Copies expressions to a graph whose rows are a subset of their own graph's. */
abstract class NodeCopier {
    final ExpressionGraph graph;
    private final IdentityHashMap<Node, Node> copies = new IdentityHashMap<>();

    NodeCopier(ExpressionGraph sourceGraph) {
        graph = new ExpressionGraph(sourceGraph.pool);
    }

    abstract Node copyInput(InputNode source);

    /** Returns the mapping of this graph's rows to the parents of {@code source}. */
    abstract ParentMapping getParentMapping(ParentMapping source);

    Node copyKernel(KernelNode source, Node[] arguments) {
        return new KernelNode(graph, source.signature, source.operation, arguments);
    }

    final Node[] copyNodes(Node[] nodes) {
        return Arrays.stream(nodes).map(this::copyNode).toArray(Node[]::new);
    }

    private Node copyNode(Node source) {
        Node copy = copies.get(source);
        if (copy == null) {
            copy = switch (source) {
                case ConstantNode constant -> graph.getConstant(constant.type, constant.value);
                case KernelNode kernel -> copyKernel(kernel, copyNodes(kernel.arguments));
                case CaseNode _ -> new CaseNode(graph, copyNodes(source.arguments));
                case LogicalNode logical -> new LogicalNode(graph, logical.getFunction(), copyNodes(source.arguments));
                case ParentNode parent -> new ParentNode(graph, getParentMapping(parent.mapping), parent.arguments[0]);
                default -> copyInput((InputNode) source);
            };
            if (source instanceof KernelNode kernel) {
                ((KernelNode) copy).dictionaryResults = kernel.dictionaryResults;
            }
            copies.put(source, copy);
        }
        return copy;
    }
}
