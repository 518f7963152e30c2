package org.skyshard.executor.aggregate;

import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_long;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import org.skyshard.executor.kernel.GeneratedClasses;

/**
 * Generates a {@link ScatterLoop}.
 *
 * @param maximumWords has bit w set if word w is combined by maximum
 * @param selectsAll whether {@code positions[i]} is i
 */
record ScatterLoopGenerator(int width, long maximumWords, boolean selectsAll) {
    private static final LoadingCache<ScatterLoopGenerator, ScatterLoop> LOOPS = CacheBuilder.newBuilder()
            .maximumSize(1024)
            .build(CacheLoader.from(generator -> GeneratedClasses.implementInterface(
                    MethodHandles.lookup(), ScatterLoop.class, generator::emitMethod)));

    /**
     * The groups of this many rows are loaded before any of them is updated. A load after a store to a computed address
     * may wait for that address (journal/fused-aggregation.md).
     */
    private static final int UNROLLED_ROW_COUNT = Integer.getInteger("u", 4);

    // The slots of the parameters, and then of the local variables.
    private static final int INDEX = 1;
    private static final int END = 2;
    private static final int GROUP_IDS = 3;
    private static final int POSITIONS = 4;
    private static final int BLOCK_START = 5;
    private static final int WORDS = 6;
    private static final int STATES = 7;
    private static final int COUNTERS = 8;
    private static final int WORD_OFFSET = 9;
    private static final int FIRST_BASE = 10;

    ScatterLoop getLoop() {
        return LOOPS.getUnchecked(this);
    }

    private void emitMethod(CodeBuilder code) {
        code.iconst_0().istore(COUNTERS);
        emitLoop(code, UNROLLED_ROW_COUNT);
        emitLoop(code, 1);
        code.iload(COUNTERS).ireturn();
    }

    private void emitLoop(CodeBuilder code, int rowCount) {
        Label exit = code.newLabel();
        Label loop = code.newBoundLabel();
        code.iload(INDEX).iload(END).loadConstant(rowCount - 1).isub().if_icmpge(exit);
        for (int row = 0; row < rowCount; row++) {
            code.aload(GROUP_IDS).iload(INDEX).loadConstant(row).iadd().iaload();
            code.loadConstant(width).imul().istore(FIRST_BASE + row);
        }
        for (int row = 0; row < rowCount; row++) {
            emitRow(code, row);
        }
        code.iinc(INDEX, rowCount).goto_(loop).labelBinding(exit);
    }

    private void emitRow(CodeBuilder code, int row) {
        code.iload(INDEX).loadConstant(row).iadd();
        if (!selectsAll) {
            code.aload(POSITIONS).swap().iaload();
        }
        code.iload(BLOCK_START).isub().istore(WORD_OFFSET);
        for (int word = 0; word < width; word++) {
            code.aload(STATES)
                    .iload(FIRST_BASE + row)
                    .loadConstant(word)
                    .iadd()
                    .dup2()
                    .laload();
            code.aload(WORDS)
                    .iload(WORD_OFFSET)
                    .loadConstant(word * StateEncoder.WORD_STRIDE)
                    .iadd()
                    .laload();
            if ((maximumWords >>> word & 1) != 0) {
                code.invokestatic(CD_Long, "max", MethodTypeDesc.of(CD_long, CD_long, CD_long));
            } else {
                code.ladd();
            }
            if (word == 0) {
                code.dup2().l2i().iload(COUNTERS).ior().istore(COUNTERS);
            }
            code.lastore();
        }
    }
}
