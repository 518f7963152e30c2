package org.skyshard.ingest.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.ingest.proto.FetchRequest;
import org.skyshard.ingest.proto.PhaseKey;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.ingest.shuffle.UnitStore;

class UnitStoreTest {
    @Test
    void refusesAndDeletesTheIntactFileOfAnotherUnit(@TempDir Path directory) throws IOException {
        UnitStore store = new UnitStore(new LocalFileStore(directory, 0));
        PhaseKey key = PhaseKey.newBuilder().setRelease("r").build();
        Files.createDirectories(store.resolvePath(key, 1).getParent());
        try (UnitFileWriter output = new UnitFileWriter(store.resolvePath(key, 1), 1, 1)) {
            output.writeRows(0, new Batch(1, List.of(new IntColumn(new int[] {7}, null))));
            output.finish(UnitResult.getDefaultInstance());
        }
        Files.copy(store.resolvePath(key, 1), store.resolvePath(key, 2));
        FetchRequest.Builder request = FetchRequest.newBuilder().setKey(key).addFingerprints(1);

        assertThat(store.fetchBlocks(request.build()).getBlocksList()).hasSize(1);
        assertThat(store.findResult(key, 2)).isNull();
        assertThatThrownBy(() -> store.fetchBlocks(request.setFingerprints(0, 2).build()))
                .hasMessageContaining("belongs to another file");
        assertThat(store.listUnits(key)).containsExactly(1L);
    }
}
