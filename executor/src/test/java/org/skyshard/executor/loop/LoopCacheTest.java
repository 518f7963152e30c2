package org.skyshard.executor.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.executor.loop.VectorProgram.Instruction;

class LoopCacheTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Test
    void compilesOnlyAfterManyRowsAndInTheBackground() {
        LoopCache.Entry entry = LoopCache.createBackgroundCache().getEntry(createProgram(0));
        entry.requestLoop(1000);
        assertThat(entry.findLoop()).isNull();

        // Each request also permits another attempt, should the JIT compiler have been busy.
        await().atMost(TIMEOUT).until(() -> {
            entry.requestLoop(1L << 30);
            return entry.findLoop() != null;
        });

        VectorBlocks blocks = new VectorBlocks(Long.SIZE);
        assertThat(blocks.listRows(new long[] {0x8000_0000_0001_0006L}, 2, Long.SIZE))
                .isEqualTo(3);
        double[] lanes = new double[VectorBlocks.LANE_COUNT];
        Object[] inputs = {IntStream.range(0, Long.SIZE).asDoubleStream().toArray()};
        Objects.requireNonNull(entry.findLoop())
                .executeBlocks(blocks.getBlocks(), blocks.getCount(), new double[1], inputs, lanes, new long[0][], 0);
        assertThat(Arrays.stream(lanes).sum()).isEqualTo(2 + 16 + 63);
    }

    @Test
    void rejectsALoopThatAllocates() {
        AtomicReference<double[]> escaped = new AtomicReference<>();
        VectorLoop allocating = (_, _, _, _, lanes, _, _) -> escaped.set(lanes.clone());
        VectorLoop notAllocating = (_, _, _, _, lanes, _, _) -> escaped.set(lanes);

        assertThat(new LoopWarmUp(createProgram(0), allocating).waitUntilCompiled(Duration.ofMillis(200)))
                .isFalse();
        assertThat(new LoopWarmUp(createProgram(0), notAllocating).waitUntilCompiled(TIMEOUT))
                .isTrue();
    }

    @Test
    void unloadsTheClassesOfEvictedPrograms() {
        LoopCache cache = LoopCache.createImmediateCache();
        List<WeakReference<Class<?>>> classes = IntStream.range(0, 3 * LoopCache.MAXIMUM_PROGRAM_COUNT)
                .mapToObj(shape -> new WeakReference<Class<?>>(Objects.requireNonNull(
                                cache.getEntry(createProgram(shape)).findLoop())
                        .getClass()))
                .toList();

        await().atMost(TIMEOUT).untilAsserted(() -> {
            System.gc();
            assertThat(classes.stream().filter(type -> type.get() != null).count())
                    .isEqualTo(LoopCache.MAXIMUM_PROGRAM_COUNT);
        });
        assertThat(cache.getEntry(createProgram(0)).findLoop()).isNotNull();
    }

    /** Sums the selected rows of a DOUBLE input, after one unary operation for each bit of {@code shape}. */
    private static VectorProgram createProgram(int shape) {
        List<Instruction> instructions = new ArrayList<>(List.of(
                new Instruction(Opcode.PARAMETER, 0, List.of()),
                new Instruction(Opcode.ACCUMULATOR, 0, List.of(0)),
                new Instruction(Opcode.SELECTED, 0, List.of()),
                new Instruction(Opcode.LOAD_DOUBLE, 0, List.of())));
        for (int bits = shape; bits > 0; bits >>= 1) {
            instructions.add(
                    new Instruction(bits % 2 == 0 ? Opcode.NEG : Opcode.ABS, 0, List.of(instructions.size() - 1)));
        }
        instructions.add(new Instruction(Opcode.ADD, 0, List.of(1, instructions.size() - 1, 2)));
        instructions.add(new Instruction(Opcode.UPDATE, 0, List.of(1, instructions.size() - 1)));
        return new VectorProgram(instructions);
    }
}
