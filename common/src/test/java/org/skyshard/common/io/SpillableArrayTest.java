package org.skyshard.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillableArrayTest {
    private static final int BYTE_COUNT = 1 << 20;

    @ParameterizedTest
    @ValueSource(ints = {0, 10_000, 10_000_000})
    void returnsTheStoredValues(int heapBytes, @TempDir Path directory) {
        Random random = new Random(1);
        byte[] expectedBytes = new byte[BYTE_COUNT];
        random.nextBytes(expectedBytes);
        int[] expectedInts = new int[BYTE_COUNT / Integer.BYTES];
        try (SpillAllocator allocator = new SpillAllocator(heapBytes, () -> directory.resolve("spill"))) {
            SpillableArray bytes = new SpillableArray(allocator);
            SpillableArray ints = new SpillableArray(allocator);
            ints.appendZeros(BYTE_COUNT);
            for (int offset = 0, length; offset < BYTE_COUNT; offset += length) {
                length = Math.min(random.nextInt(3000), BYTE_COUNT - offset);
                bytes.appendBytes(expectedBytes, offset, length);
                int startOffset = random.nextInt(offset + length + 1);
                assertThat(bytes.copyBytes(startOffset, offset + length))
                        .isEqualTo(Arrays.copyOfRange(expectedBytes, startOffset, offset + length));
                int index = random.nextInt(expectedInts.length);
                ints.setInt(index, ints.getInt(index) + length);
                expectedInts[index] += length;
            }
            int[] actualInts = new int[expectedInts.length];
            Arrays.setAll(actualInts, ints::getInt);
            assertThat(actualInts).isEqualTo(expectedInts);
        }
    }

    /** The value 0 makes the block a stale one. */
    @ParameterizedTest
    @ValueSource(bytes = {0, 6})
    void detectsAChangedByteOfAWrittenBlock(byte damagedValue) {
        byte[] file = new byte[BYTE_COUNT];
        SpillSegment segment = new SpillSegment(MemorySegment.ofArray(file), Path.of("spill"));
        segment.getBuffer().set(ValueLayout.JAVA_BYTE, segment.loadOffset(5, true), (byte) 7);
        SpillSegment.copyBytes(segment, new SpillSegment(BYTE_COUNT), BYTE_COUNT);
        assertThat(file[5]).isEqualTo((byte) 7);

        file[5] = damagedValue;

        assertThatThrownBy(() -> segment.loadOffset(5, false)).hasMessageContaining("checksum mismatch in block 0");
        assertThatThrownBy(() -> segment.loadOffset(5, false)).hasMessageContaining("checksum mismatch in block 0");
    }

    @Test
    void detectsAChangedByteOfAnUnwrittenBlock() {
        byte[] file = new byte[BYTE_COUNT];
        SpillSegment segment = new SpillSegment(MemorySegment.ofArray(file), Path.of("spill"));

        file[BYTE_COUNT - 1] = 1;

        assertThatThrownBy(() -> segment.loadOffset(BYTE_COUNT - 8, true)).hasMessageContaining("checksum mismatch");
    }
}
