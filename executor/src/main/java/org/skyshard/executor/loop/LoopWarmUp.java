package org.skyshard.executor.loop;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.skyshard.executor.loop.VectorProgram.Instruction;
import org.skyshard.executor.operator.RowSelection;

/**
 * Calls a loop on synthetic rows until it allocates nothing. Only then has the optimizing compiler turned its vectors into registers.
 * Before that, and forever if the loop exceeds that compiler's limits or the processor lacks an instruction, it is far slower than separate kernels.
 */
final class LoopWarmUp {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** With few blocks, the compiler would peel the loop and leave its invariant tests inside. */
    private static final int ROW_COUNT = 32 * VectorBlocks.LANE_COUNT;

    private static final int CALLS_PER_ROUND = 128;

    /** The calls of these rounds exceed the default threshold of the optimizing compiler. Later ones, at growing intervals, keep the loop's priority in its queue. */
    private static final int CONSECUTIVE_ROUND_COUNT = 16;

    private final VectorLoop loop;
    private final VectorBlocks blocks = new VectorBlocks(ROW_COUNT);
    private final double[] parameters;
    private final Object[] inputs;
    private final double[] lanes;
    private final long[][] buffers;

    LoopWarmUp(VectorProgram program, VectorLoop loop) {
        this.loop = loop;
        int size = program.instructions().size();
        parameters = new double[size];
        Arrays.fill(parameters, 1);
        inputs = new Object[size];
        lanes = new double[size * VectorBlocks.LANE_COUNT];
        int bufferCount = 0;
        for (Instruction instruction : program.instructions()) {
            switch (instruction.opcode()) {
                case LOAD_REAL -> inputs[instruction.immediate()] = new float[ROW_COUNT];
                case LOAD_DOUBLE -> inputs[instruction.immediate()] = new double[ROW_COUNT];
                case LOAD_INT -> inputs[instruction.immediate()] = new int[ROW_COUNT];
                case COMPRESS -> bufferCount = Math.max(bufferCount, instruction.immediate() + 1);
                default -> {}
            }
        }
        buffers = new long[bufferCount][ROW_COUNT];
        blocks.listRows(RowSelection.createAll(ROW_COUNT).getBitmap(), 1, ROW_COUNT);
    }

    /** Returns false if the loop still allocates after the timeout. */
    boolean waitUntilCompiled(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int round = 0; isAllocating(); round++) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            executeCalls(CALLS_PER_ROUND);
            if (round >= CONSECUTIVE_ROUND_COUNT) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(round - CONSECUTIVE_ROUND_COUNT));
            }
        }
        return true;
    }

    private boolean isAllocating() {
        long previousBytes = THREADS.getCurrentThreadAllocatedBytes();
        executeCalls(1);
        return previousBytes < 0 || THREADS.getCurrentThreadAllocatedBytes() > previousBytes;
    }

    private void executeCalls(int count) {
        for (int call = 0; call < count; call++) {
            loop.executeBlocks(blocks.getBlocks(), blocks.getCount(), parameters, inputs, lanes, buffers, 0);
        }
    }
}
