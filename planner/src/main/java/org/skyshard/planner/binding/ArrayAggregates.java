package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlNode;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.ArrayOrder;
import org.skyshard.plan.FitModel;
import org.skyshard.plan.Function;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.function.ArrayFunctions;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.OrderItem;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/** Builds the calls of ARRAY_AGG. */
final class ArrayAggregates {
    static final String NAME = "ARRAY_AGG";

    private ArrayAggregates() {}

    static Aggregation bindCall(
            ExpressionBinder expressions, List<SqlNode> operands, List<SqlNode> order, boolean distinct) {
        Coercions.checkArgumentCount(NAME, operands.size(), 1, 1);
        Scalar value = bindArgument(expressions, operands.getFirst());
        List<Scalar> arguments = new ArrayList<>();
        ArrayOrder.Builder arrayOrder = ArrayOrder.newBuilder();
        for (SqlNode node : order) {
            OrderItem item = OrderItem.parse(node);
            arrayOrder
                    .addKeysBuilder()
                    .setColumn(arguments.size())
                    .setDescending(item.descending())
                    .setNullsFirst(item.nullsFirst());
            arguments.add(bindArgument(expressions, item.expression()));
        }
        if (!arguments.contains(value)) {
            arguments.add(value);
        }
        if (distinct && arguments.size() > 1) {
            throw new InvalidCallException(NAME + " with DISTINCT can be ordered only by its argument");
        }
        return new Aggregation(
                AggregateFunction.ARRAY_AGG,
                Types.getArrayType(value.type()),
                arguments,
                distinct,
                Constant.TRUE,
                0,
                distinct && !order.isEmpty() && arrayOrder.getKeys(0).getDescending(),
                arrayOrder.setElementArgument(arguments.indexOf(value)).build(),
                FitModel.getDefaultInstance());
    }

    /**
     * Returns the value of a call. ARRAY_AGG with DISTINCT collects only values that are not NULL, and a BOOL_OR decides whether to add a NULL.
     *
     * @param register returns the placeholder of an aggregate
     */
    static Scalar restoreNull(Aggregation call, java.util.function.Function<Aggregation, Column> register) {
        if (call.function() != AggregateFunction.ARRAY_AGG || !call.distinct()) {
            return register.apply(call);
        }
        Scalar argument = call.arguments().getFirst();
        Column values = register.apply(call.withFilter(
                Scalars.conjoin(call.filter(), Scalars.createPredicate(Function.IS_NOT_NULL, argument))));
        Column hasNull = register.apply(Aggregation.of(
                        AggregateFunction.BOOL_OR,
                        ValueType.BOOLEAN,
                        Scalars.createPredicate(Function.IS_NULL, argument))
                .withFilter(call.filter()));
        List<Scalar> parts = List.of(
                Scalars.apply(Function.COALESCE, values, ArrayFunctions.createEmptyArray(call.type())),
                ArrayFunctions.constructArray(List.of(Constant.createNull(argument.type()))));
        boolean nullsFirst = call.arrayOrder().getKeysList().stream().anyMatch(SortKey::getNullsFirst);
        return Scalars.createCase(
                hasNull, ArrayFunctions.concatenateArrays(nullsFirst ? parts.reversed() : parts), values);
    }

    /**
     * Makes the calls with the same ORDER BY and FILTER break ties by all their values, so that the elements at one position come from
     * one row. They then also share their state.
     */
    static void alignCalls(Map<Column, Aggregation> calls) {
        Map<List<Object>, List<Scalar>> argumentsByOrder = new HashMap<>();
        Map<Column, List<Scalar>> argumentsByCall = new HashMap<>();
        calls.forEach((column, call) -> {
            if (call.function() == AggregateFunction.ARRAY_AGG && !call.distinct()) {
                List<Scalar> keys =
                        call.arguments().subList(0, call.arrayOrder().getKeysCount());
                List<Scalar> arguments = argumentsByOrder.computeIfAbsent(
                        List.of(keys, call.arrayOrder().getKeysList(), call.filter()), _ -> new ArrayList<>(keys));
                if (!arguments.contains(getElement(call))) {
                    arguments.add(getElement(call));
                }
                argumentsByCall.put(column, arguments);
            }
        });
        argumentsByCall.forEach((column, arguments) -> calls.computeIfPresent(
                column,
                (_, call) -> new Aggregation(
                        call.function(),
                        call.type(),
                        arguments,
                        false,
                        call.filter(),
                        0,
                        false,
                        call.arrayOrder().toBuilder()
                                .setElementArgument(arguments.indexOf(getElement(call)))
                                .build(),
                        call.fitModel())));
    }

    private static Scalar bindArgument(ExpressionBinder expressions, SqlNode node) {
        Scalar value = Coercions.requireScalar(NAME, expressions.bind(node));
        return Scalars.cast(value, Types.toPlanType(value.type()));
    }

    private static Scalar getElement(Aggregation call) {
        return call.arguments().get(call.arrayOrder().getElementArgument());
    }
}
