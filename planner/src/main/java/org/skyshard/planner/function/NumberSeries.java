package org.skyshard.planner.function;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.syntax.QueryLimits;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/** The table function {@code generate_series(start, stop[, step])}. */
public final class NumberSeries {
    public static final String NAME = "generate_series";

    private NumberSeries() {}

    /** Returns a relation whose first column has the numbers. Steps are added in decimal, so that three steps of 0.1 reach 0.3. */
    public static Relation createRelation(List<Scalar> arguments) {
        Coercions.checkArgumentCount(NAME, arguments.size(), 2, 3);
        List<Scalar> converted = Coercions.toArithmetic(NAME, arguments);
        ValueType type = converted.getFirst().type();
        List<Column> columns = List.of(new Column(type));
        List<BigDecimal> numbers = new ArrayList<>();
        for (Scalar argument : converted) {
            if (!(Simplifier.simplify(argument) instanceof Constant constant)
                    || Double.isInfinite(Constant.getNumber(constant))) {
                throw new InvalidCallException("the arguments of " + NAME + " must be finite constants");
            }
            if (constant.isNull()) {
                return Relations.createEmpty(columns);
            }
            numbers.add(new BigDecimal(String.valueOf(constant.value())));
        }
        BigDecimal step = numbers.size() == 3 ? numbers.get(2) : BigDecimal.ONE;
        if (step.signum() == 0) {
            throw new InvalidCallException("the step of " + NAME + " must not be 0");
        }
        BigDecimal distance = numbers.get(1).subtract(numbers.getFirst());
        if (distance.signum() == -step.signum()) {
            return Relations.createEmpty(columns);
        }
        int rowCount = 1
                + distance.divideToIntegralValue(step)
                        .min(BigDecimal.valueOf(Integer.MAX_VALUE - 1))
                        .intValue();
        QueryLimits.SERIES_ROWS.check(rowCount);
        return new Relation.Series(
                columns.getFirst(), new Column(ValueType.BIGINT), numbers.getFirst(), step, rowCount);
    }
}
