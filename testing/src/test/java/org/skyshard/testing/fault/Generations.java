package org.skyshard.testing.fault;

/**
 * The sequence of releases in a run. Generation g reuses the name of generation g - 2, and its data differs from both
 * of its predecessors, so an answer identifies its generation.
 */
record Generations(String namePrefix) {
    static final int VARIANT_COUNT = 3;

    static int getVariant(int generation) {
        return generation % VARIANT_COUNT;
    }

    String getName(int generation) {
        return namePrefix + "_" + generation % 2;
    }
}
