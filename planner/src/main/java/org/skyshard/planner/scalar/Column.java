package org.skyshard.planner.scalar;

import org.jspecify.annotations.Nullable;
import org.skyshard.plan.ValueType;

/** A column of a relation. Columns are compared by identity, so rewrites never renumber references. */
public final class Column implements Scalar {
    private final ValueType type;
    private final @Nullable Constant literal;

    public Column(ValueType type) {
        this(type, null);
    }

    private Column(ValueType type, @Nullable Constant literal) {
        this.type = type;
        this.literal = literal;
    }

    /** Returns a column that holds either {@code value} or NULL in each row. */
    public static Column createNullableCopy(Scalar value) {
        return new Column(value.type(), value instanceof Constant constant ? constant : null);
    }

    /** Returns the literal that this column is a nullable copy of, and whose implicit conversions it has; or null. */
    public @Nullable Constant findLiteral() {
        return literal;
    }

    @Override
    public ValueType type() {
        return type;
    }
}
