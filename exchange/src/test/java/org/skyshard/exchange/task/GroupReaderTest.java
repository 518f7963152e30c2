package org.skyshard.exchange.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.api.MemoryBudget;

@Timeout(120)
class GroupReaderTest {
    private static final int MESSAGE_ROW_COUNT = 3000;
    private static final int MESSAGES_PER_STREAM = 20;

    @TempDir
    Path directory;

    private final AtomicLong diskBytes = new AtomicLong();
    private final AtomicInteger spillFileCount = new AtomicInteger();

    @Test
    void deliversEachRowOnceForAnyThreadCountAndReleasesEverything() throws Exception {
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            int groupSize = 2 + random.nextInt(7);
            int streamCount = 1 + random.nextInt(5);
            int[] indexes = IntStream.range(0, groupSize)
                    .filter(index -> index == 0 || random.nextInt(5) > 0)
                    .toArray();
            ExecutionContext context = createContext(random.nextBoolean() ? 100_000 : 1 << 30);
            AtomicInteger closeCount = new AtomicInteger();
            GroupReader reader = new GroupReader(
                    groupSize,
                    indexes,
                    IntStream.range(0, streamCount)
                            .mapToObj(stream -> createStream(stream, groupSize))
                            .toList(),
                    closeCount::incrementAndGet,
                    context);
            List<Callable<Object>> units = new ArrayList<>();
            for (int index : indexes) {
                int behavior = random.nextInt(6);
                units.add(Executors.callable(() -> {
                    try {
                        if (behavior == 0) {
                            assertThat(reader.openPartition(index).readBatch()).isNotNull();
                        } else if (behavior > 1) {
                            assertThat(readSortedValues(reader.openPartition(index)))
                                    .isEqualTo(LongStream.range(
                                                    0, (long) streamCount * MESSAGES_PER_STREAM * MESSAGE_ROW_COUNT)
                                            .filter(value -> getPartition(value, groupSize) == index)
                                            .toArray());
                        }
                    } finally {
                        reader.closePartition(index);
                    }
                }));
            }
            try (ExecutorService threads = Executors.newFixedThreadPool(1 + random.nextInt(groupSize))) {
                for (Future<Object> unit : threads.invokeAll(units)) {
                    unit.get();
                }
            }
            assertThat(closeCount).hasValue(1);
            assertThat(context.getMemory().getReservedBytes()).isZero();
            assertThat(diskBytes).hasValue(0);
        }
        assertThat(spillFileCount).hasPositiveValue();
    }

    @Test
    void failsEveryPartitionAfterOneHasMetAFailure() {
        SkyshardException failure = new SkyshardException(ErrorCode.UNAVAILABLE, "the holder is down");
        GroupReader reader = new GroupReader(
                2,
                new int[] {0, 1},
                List.of(createStream(0, 2), _ -> {
                    throw failure;
                }),
                () -> {},
                createContext(1 << 30));
        assertThatThrownBy(() -> readSortedValues(reader.openPartition(0))).isSameAs(failure);
        assertThatThrownBy(() -> readSortedValues(reader.openPartition(1))).isSameAs(failure);
    }

    /** Partition 0 has at least half of the rows. */
    private static int getPartition(long value, int groupSize) {
        return value % 2 == 0 ? 0 : (int) (value / 2 % groupSize);
    }

    private static GroupReader.MessageStream createStream(int streamIndex, int groupSize) {
        Iterator<BatchSource> messages = LongStream.range(0, MESSAGES_PER_STREAM)
                .mapToObj(message -> {
                    long first = ((long) streamIndex * MESSAGES_PER_STREAM + message) * MESSAGE_ROW_COUNT;
                    long[] values =
                            LongStream.range(first, first + MESSAGE_ROW_COUNT).toArray();
                    int[] partitions = Arrays.stream(values)
                            .mapToInt(value -> getPartition(value, groupSize))
                            .toArray();
                    return BatchSource.of(List.of(new Batch(
                            values.length, List.of(new LongColumn(values, null), new IntColumn(partitions, null)))));
                })
                .iterator();
        return _ -> messages.hasNext() ? messages.next() : null;
    }

    private static long[] readSortedValues(BatchSource source) {
        return Batches.readAll(source).stream()
                .flatMapToLong(batch -> Arrays.stream(
                        ((LongColumn) Iterables.getOnlyElement(batch.columns())).values(), 0, batch.rowCount()))
                .sorted()
                .toArray();
    }

    private ExecutionContext createContext(long memoryBytes) {
        MemoryBudget memory = new MemoryBudget(memoryBytes, null);
        return new ExecutionContext() {
            @Override
            public MemoryBudget getMemory() {
                return memory;
            }

            @Override
            public Path createSpillFile() {
                return directory.resolve("spill-" + spillFileCount.incrementAndGet());
            }

            @Override
            public void reserveDisk(long bytes) {
                diskBytes.addAndGet(bytes);
            }

            @Override
            public void checkCancelled() {}

            @Override
            public TableData getTable(String table) {
                throw new UnsupportedOperationException();
            }

            @Override
            public BatchSource openInput(int stageId, int partition) {
                throw new UnsupportedOperationException();
            }
        };
    }
}
