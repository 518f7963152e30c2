package org.skyshard.executor;

import java.util.List;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.expression.ExpressionEvaluator;
import org.skyshard.executor.expression.Literals;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.plan.Call;
import org.skyshard.plan.Expression;
import org.skyshard.plan.FunctionDefinition;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.plan.PlanTypes;

/** Evaluates constant subexpressions with the executor's own kernels, so that folding never changes a value. */
public final class ConstantFolder {
    private ConstantFolder() {}

    /**
     * Replaces each subexpression without column references by a literal. A subexpression whose evaluation fails is
     * kept, so that it fails only if a row reaches it.
     */
    public static Expression fold(Expression expression) {
        if (!expression.hasCall()) {
            return expression;
        }
        if (isConstant(expression)) {
            try {
                Object value = Vectors.getValue(
                        new ExpressionEvaluator(expression).evaluate(new PlainRowBatch(new Batch(1, List.of()))),
                        PlanTypes.toDataType(expression.getType()),
                        0);
                return expression.toBuilder()
                        .setLiteral(Literals.toLiteral(value))
                        .build();
            } catch (SkyshardException _) {
                return foldArguments(expression);
            }
        }
        return foldArguments(expression);
    }

    private static Expression foldArguments(Expression expression) {
        Call.Builder call = Call.newBuilder().setFunction(expression.getCall().getFunction());
        for (Expression argument : expression.getCall().getArgumentsList()) {
            call.addArguments(fold(argument));
        }
        return expression.toBuilder().setCall(call).build();
    }

    private static boolean isConstant(Expression expression) {
        if (!expression.hasCall()) {
            return expression.hasLiteral();
        }
        if (FunctionRegistry.getDefinition(expression.getCall().getFunction()).family()
                == FunctionDefinition.Family.MODEL) {
            return false;
        }
        for (Expression argument : expression.getCall().getArgumentsList()) {
            if (!isConstant(argument)) {
                return false;
            }
        }
        return true;
    }
}
