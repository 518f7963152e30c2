package org.skyshard.executor.aggregate;

import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_int;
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
 * @param selectsAll whether the loop may ignore {@code selected}
 * @param mapsCells if false, the cells are the groups
 */
record ScatterLoopGenerator(int width, long maximumWords, boolean selectsAll, boolean mapsCells) {
    private static final LoadingCache<ScatterLoopGenerator, ScatterLoop> LOOPS = CacheBuilder.newBuilder()
            .maximumSize(1024)
            .build(CacheLoader.from(generator -> GeneratedClasses.implementInterface(
                    MethodHandles.lookup(), ScatterLoop.class, generator::emitMethod)));

    // The slots of the parameters, and then of the local variables.
    private static final int SELECTED = 1;
    private static final int START = 2;
    private static final int END = 3;
    private static final int CELLS = 4;
    private static final int CELL_GROUPS = 5;
    private static final int WORDS = 6;
    private static final int STATES = 7;
    private static final int EVENTS = 8;
    private static final int EVENT_COUNT = 9;
    private static final int POSITION = 10;
    private static final int INDEX = 11;
    private static final int BASE = 12;
    private static final int WORD_START = 13;
    private static final int BITS = 14;
    private static final int COUNTERS = 16;

    ScatterLoop getLoop() {
        return LOOPS.getUnchecked(this);
    }

    private void emitMethod(CodeBuilder code) {
        int counter = selectsAll ? POSITION : WORD_START;
        Label exit = code.newLabel();
        code.iconst_0().istore(EVENT_COUNT).iload(START).istore(counter);
        Label loop = code.newBoundLabel();
        code.iload(counter).iload(END).if_icmpge(exit);
        if (selectsAll) {
            emitRow(code);
        } else {
            emitBitLoop(code);
        }
        code.iinc(counter, selectsAll ? 1 : Long.SIZE).goto_(loop);
        code.labelBinding(exit).iload(EVENT_COUNT).ireturn();
    }

    private void emitBitLoop(CodeBuilder code) {
        Label exit = code.newLabel();
        code.aload(SELECTED).iload(WORD_START).loadConstant(6).iushr().laload().lstore(BITS);
        Label loop = code.newBoundLabel();
        code.lload(BITS).lconst_0().lcmp().ifeq(exit);
        code.lload(BITS).invokestatic(CD_Long, "numberOfTrailingZeros", MethodTypeDesc.of(CD_int, CD_long));
        code.iload(WORD_START).iadd().istore(POSITION);
        code.lload(BITS).lload(BITS).lconst_1().lsub().land().lstore(BITS);
        emitRow(code);
        code.goto_(loop).labelBinding(exit);
    }

    private void emitRow(CodeBuilder code) {
        code.aload(CELLS).iload(POSITION).iaload();
        if (mapsCells) {
            code.aload(CELL_GROUPS).swap().iaload();
        }
        code.iconst_1().iadd().loadConstant(width).imul().istore(BASE);
        code.iload(POSITION).iload(START).isub().istore(INDEX);
        for (int word = 0; word < width; word++) {
            code.aload(STATES).iload(BASE).loadConstant(word).iadd().dup2().laload();
            code.aload(WORDS)
                    .iload(INDEX)
                    .loadConstant(word * StateEncoder.WORD_STRIDE)
                    .iadd()
                    .laload();
            if ((maximumWords >>> word & 1) != 0) {
                code.invokestatic(CD_Long, "max", MethodTypeDesc.of(CD_long, CD_long, CD_long));
            } else {
                code.ladd();
            }
            if (word == 0) {
                code.dup2().l2i().istore(COUNTERS);
            }
            code.lastore();
        }
        Label event = code.newLabel();
        Label next = code.newLabel();
        if (mapsCells) {
            code.iload(BASE).ifeq(event);
        }
        code.iload(COUNTERS).loadConstant(ScatterLoop.FULL_ROW_COUNT - 1).iand().ifne(next);
        code.labelBinding(event)
                .aload(EVENTS)
                .iload(EVENT_COUNT)
                .iload(POSITION)
                .iastore();
        code.iinc(EVENT_COUNT, 1).labelBinding(next);
    }
}
