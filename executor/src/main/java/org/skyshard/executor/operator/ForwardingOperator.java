package org.skyshard.executor.operator;

/** An operator that by default passes control calls to its downstream operator, and is satisfied when that is. */
public abstract class ForwardingOperator implements Operator {
    protected final Operator downstream;

    protected ForwardingOperator(Operator downstream) {
        this.downstream = downstream;
    }

    @Override
    public void finishUnit() {
        downstream.finishUnit();
    }

    @Override
    public void flush() {
        downstream.flush();
    }

    @Override
    public boolean isSatisfied() {
        return downstream.isSatisfied();
    }
}
