package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.QueryKey;

class ResidentPartialTest {
    private static final QueryKey QUERY = QueryKey.newBuilder().setId("query").build();
    private static final int PARTITION_COUNT = 3;

    @TempDir
    Path directory;

    private QueryScopes scopes;
    private QueryScope scope;

    @BeforeEach
    void openScope() {
        scopes = PartialDirectoriesTest.openScopes(List.of(directory), 1);
        scope = scopes.addTask(QUERY, false, () -> {});
    }

    @Test
    void sealsWithoutAFileAndReservesMemoryUntilTheScopeCloses() {
        Partial partial = writeAndVerifyPartial();
        assertThat(directory.resolve("partials")).doesNotExist();
        assertThat(scopes.getReservedMemoryBytes()).isGreaterThan(partial.getByteCount());
        assertThat(scope.selectIntactFiles(partial, _ -> {})).isEqualTo(partial);

        scope.close();
        assertThat(scopes.getReservedMemoryBytes()).isZero();
    }

    @Test
    void writesAllFramesToAFileOnceTheBudgetIsExhausted() {
        long otherBytes = scope.getResidentMemory().getLimitBytes() - (2 << 20);
        scope.getResidentMemory().forceReserve(otherBytes);

        Partial partial = writeAndVerifyPartial();
        assertThat(directory.resolve("partials/sync/query").resolve(partial.getName()))
                .hasSize(partial.getByteCount());
        assertThat(scopes.getReservedMemoryBytes()).isEqualTo(otherBytes);
    }

    @Test
    void releasesTheMemoryOfInlineAndUnsealedPartials() {
        try (PartialWriter inline = new PartialWriter(scope, PARTITION_COUNT, false);
                PartialWriter unsealed = new PartialWriter(scope, PARTITION_COUNT, false)) {
            var _ = writeRandomFrames(unsealed);
            List<ByteString> expected = writeRandomFrames(inline);
            assertThat(inline.seal(Partial.newBuilder(), Long.MAX_VALUE).getInlinePartitionsOrThrow(1))
                    .isEqualTo(expected.get(1));
        }
        assertThat(scopes.getReservedMemoryBytes()).isZero();
    }

    @Test
    void reportsThePartialAsLostAfterARestart() {
        Partial partial = writeAndVerifyPartial();
        QueryScopes restarted = PartialDirectoriesTest.openScopes(List.of(directory), 2);

        assertThat(restarted.addTask(QUERY, false, () -> {}).selectIntactFiles(partial, _ -> {}))
                .isEqualTo(Partial.getDefaultInstance());
        assertThatThrownBy(() -> restarted.getFile(QUERY.getId(), partial.getName()))
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
    }

    @Test
    void detectsAnIntactFileOrIndexOfAnotherPartial() throws IOException {
        scope.getResidentMemory().forceReserve(scope.getResidentMemory().getLimitBytes());
        Partial partial = writeSingleValue(1);
        Path path = scopes.getFile(QUERY.getId(), partial.getName()).path();
        Path otherPath =
                scopes.getFile(QUERY.getId(), writeSingleValue(2).getName()).path();
        assertThat(scope.selectIntactFiles(partial, PartialFile::verifyFrames)).isEqualTo(partial);

        Files.write(path, Files.readAllBytes(otherPath));
        assertThatThrownBy(() -> scopes.getFile(QUERY.getId(), partial.getName())
                        .readPartition(0)
                        .next())
                .hasMessageContaining("checksum mismatch");

        Files.write(PartialFile.getIndexPath(path), Files.readAllBytes(PartialFile.getIndexPath(otherPath)));
        assertThat(scope.selectIntactFiles(partial, PartialFile::verifyFrames)).isEqualTo(Partial.getDefaultInstance());
    }

    private Partial writeSingleValue(int value) {
        try (PartialWriter writer = new PartialWriter(scope, 1, false)) {
            writer.write(0, new Batch(1, List.of(new IntColumn(new int[] {value}, null))));
            return writer.seal(Partial.newBuilder(), 0).build();
        }
    }

    private Partial writeAndVerifyPartial() {
        List<ByteString> expected;
        Partial partial;
        try (PartialWriter writer = new PartialWriter(scope, PARTITION_COUNT, false)) {
            expected = writeRandomFrames(writer);
            partial = writer.seal(Partial.newBuilder(), 0).build();
        }
        PartialFile file = scopes.getFile(QUERY.getId(), partial.getName());
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            assertThat(ByteString.copyFrom(ImmutableList.copyOf(file.readPartition(partition))))
                    .isEqualTo(expected.get(partition));
        }
        return partial;
    }

    /** Writes about 5 MB, and returns the contents of each partition. */
    private static List<ByteString> writeRandomFrames(PartialWriter writer) {
        Random random = new Random(1);
        List<ByteString> contents = new ArrayList<>(Collections.nCopies(PARTITION_COUNT, ByteString.EMPTY));
        for (int index = 0; index < 200; index++) {
            byte[] bytes = new byte[random.nextInt(1, 50_000)];
            random.nextBytes(bytes);
            ByteString frame = ByteString.copyFrom(bytes);
            int partition = random.nextInt(PARTITION_COUNT);
            writer.writeFrames(partition, frame, 1, 0);
            contents.set(partition, contents.get(partition).concat(frame));
        }
        return contents;
    }
}
