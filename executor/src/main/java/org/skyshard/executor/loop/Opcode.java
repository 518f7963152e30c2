package org.skyshard.executor.loop;

/** The operations of a {@link VectorProgram}. A value is a vector of doubles or a mask, and is named by the index of its instruction. */
public enum Opcode {
    /** The element of {@code parameters} at the immediate index, in all lanes. */
    PARAMETER,
    /** The rows of the block, from the element of {@code inputs} at the immediate index. */
    LOAD_REAL,
    LOAD_DOUBLE,
    LOAD_INT,
    /** The index of each lane, modulo {@link VectorBlocks#LANE_PERIOD}. */
    LANE_INDEX,
    /** The mask of the block's selected rows. */
    SELECTED,
    /** The operand of the last {@link #UPDATE} in the previous block. Its own operand is a parameter with the initial value. */
    ACCUMULATOR,
    /** With a mask as the third operand, ADD and SUBTRACT leave the first one's other lanes unchanged. */
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    FMA,
    NEG,
    ABS,
    SQRT,
    /** With a mask as the third operand, a comparison is false in the other lanes. */
    LT,
    LE,
    EQ,
    /** The second operand in the lanes of the third, and the first elsewhere. */
    BLEND,
    /** Assigns the second operand to the first, which is an accumulator, at the end of the block. */
    UPDATE,
    /** Appends the first operand's selected lanes to the element of {@code buffers} at the immediate index, as bits less those of the second, a parameter. */
    COMPRESS
}
