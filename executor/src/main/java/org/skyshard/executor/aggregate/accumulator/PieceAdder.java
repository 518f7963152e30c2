package org.skyshard.executor.aggregate.accumulator;

/** Sums values or products over {@link RunPieces} exactly, in vector registers. */
sealed interface PieceAdder permits FloatPieceAdder, ScaledPieceAdder {
    int REJECTED = -1;

    /**
     * Adds the current piece, and returns the number of its values that are not NULL. If their magnitudes have too wide a range, it adds
     * nothing and returns {@link #REJECTED}.
     */
    int addPiece(RunPieces piece);
}
