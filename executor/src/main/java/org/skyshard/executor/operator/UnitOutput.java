package org.skyshard.executor.operator;

/** The downstream of a nested operator, whose units end without ending those of the enclosing operator. */
public record UnitOutput(Operator downstream) implements Operator {
    @Override
    public void consume(RowBatch batch) {
        downstream.consume(batch);
    }

    @Override
    public void finishUnit() {}

    @Override
    public void flush() {}

    @Override
    public boolean isSatisfied() {
        return downstream.isSatisfied();
    }
}
