package org.skyshard.executor.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;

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

    private static Batch readFirstBatch(SpillFile file) {
        try (BatchSource source = file.openReader()) {
            return source.readBatch();
        }
    }
}
