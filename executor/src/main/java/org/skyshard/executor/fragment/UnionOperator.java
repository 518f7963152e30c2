package org.skyshard.executor.fragment;

import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;

/** UNION ALL: the downstream operator of all its inputs. It ends a unit, or flushes, once all of them have. */
final class UnionOperator extends ForwardingOperator {
    private final int inputCount;
    private int finishedCount;
    private int flushedCount;

    UnionOperator(int inputCount, Operator downstream) {
        super(downstream);
        this.inputCount = inputCount;
    }

    @Override
    public void consume(RowBatch batch) {
        downstream.consume(batch);
    }

    @Override
    public void finishUnit() {
        if (++finishedCount == inputCount) {
            finishedCount = 0;
            downstream.finishUnit();
        }
    }

    @Override
    public void flush() {
        if (++flushedCount == inputCount) {
            flushedCount = 0;
            downstream.flush();
        }
    }

    @Override
    public boolean prefersLargeBatches() {
        return downstream.prefersLargeBatches();
    }
}
