package org.skyshard.executor.loop;

import java.util.List;

/** The body of a loop over {@link VectorBlocks}, without branches. It contains no constant, so it identifies the shape of a computation. */
public record VectorProgram(List<Instruction> instructions) {
    /** @param operands indexes of earlier instructions */
    public record Instruction(Opcode opcode, int immediate, List<Integer> operands) {}

    public VectorProgram {
        instructions = List.copyOf(instructions);
    }
}
