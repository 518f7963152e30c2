package org.skyshard.planner.scalar;

import org.skyshard.plan.ValueType;

/** A column of a relation. Columns are compared by identity, so rewrites never renumber references. */
public final class Column implements Scalar {
    private final ValueType type;

    public Column(ValueType type) {
        this.type = type;
    }

    @Override
    public ValueType type() {
        return type;
    }
}
