package org.skyshard.executor.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.IntColumn;

class SpillFileTest {
    @TempDir
    Path directory;

    @Test
    void detectsEveryFlippedByte() throws IOException {
        SpillTestContext context = new SpillTestContext(directory, 1 << 20);
        Batch batch =
                Batches.fromRows(TestRows.ALL_TYPES, TestRows.createRows(new Random(1), TestRows.ALL_TYPES, 3, 10));
        try (SpillFile file = new SpillFile(context)) {
            file.append(batch);
            assertThat(Batches.toRows(readFirstBatch(file))).isEqualTo(Batches.toRows(batch));
            byte[] bytes = Files.readAllBytes(context.spillFiles.getFirst());
            for (int offset = 0; offset < bytes.length; offset++) {
                bytes[offset] ^= 0x10;
                Files.write(context.spillFiles.getFirst(), bytes);
                bytes[offset] ^= 0x10;
                assertThatThrownBy(() -> readFirstBatch(file))
                        .isInstanceOf(SkyshardException.class)
                        .hasMessageContaining("spill file");
            }
        }
        context.verifyResourcesReleased();
    }

    @Test
    void detectsAnIntactFrameOfAnotherFileOrOffset() throws IOException {
        SpillTestContext context = new SpillTestContext(directory, 1 << 20);
        try (SpillFile file = new SpillFile(context);
                SpillFile otherFile = new SpillFile(context)) {
            for (int value = 0; value < 4; value++) {
                (value < 2 ? file : otherFile).append(new Batch(1, List.of(new IntColumn(new int[] {value}, null))));
            }
            assertThat(Batches.toRows(readFirstBatch(file))).hasToString("[[0]]");
            otherFile.finishWriting();
            byte[] rotatedBytes = Files.readAllBytes(context.spillFiles.getFirst());
            Bytes.rotate(rotatedBytes, rotatedBytes.length / 2);
            for (byte[] bytes : List.of(rotatedBytes, Files.readAllBytes(context.spillFiles.getLast()))) {
                Files.write(context.spillFiles.getFirst(), bytes);
                assertThatThrownBy(() -> readFirstBatch(file)).hasMessageContaining("fails its checksum");
            }
        }
    }

    @Test
    void detectsAStalePageOfAnArray() throws IOException {
        SpillTestContext context = new SpillTestContext(directory, 1 << 20);
        try (SpilledIntArray array = new SpilledIntArray(1 << 18, context)) {
            IntStream.range(0, array.size()).forEach(index -> array.set(index, 1));
            byte[] staleBytes = Files.readAllBytes(context.spillFiles.getFirst());
            IntStream.range(0, array.size()).forEach(index -> array.set(index, 2));
            Files.write(context.spillFiles.getFirst(), staleBytes);
            assertThatThrownBy(() -> array.getInt(0)).hasMessageContaining("checksum mismatch in page 0");
        }
    }

    private static Batch readFirstBatch(SpillFile file) {
        try (BatchSource source = file.openReader()) {
            return source.readBatch();
        }
    }
}
