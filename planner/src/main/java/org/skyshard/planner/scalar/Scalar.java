package org.skyshard.planner.scalar;

import org.skyshard.plan.ValueType;

/** An immutable scalar expression. Equal expressions have equal values. */
public sealed interface Scalar permits Column, Constant, Call {
    ValueType type();
}
