package org.skyshard.ingest.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.ingest.shuffle.UnitStore;
import org.skyshard.storage.proto.FileEntry;

class UnitRunnerTest {
    @Test
    void reusesNoUnitWhoseFileKeepsItsSizeOnAFailedDisk(@TempDir Path directory) throws IOException {
        LocalFileStore files = new LocalFileStore(directory, 0);
        UnitStore store = new UnitStore(files);
        PhaseContext.Builder builder = PhaseContext.newBuilder().setDirectory("releases/r");
        builder.getKeyBuilder().setRelease("r");
        PhaseContext context = builder.build();
        UnitRequest request = UnitRequest.newBuilder().setFingerprint(1).build();
        files.writeFile("releases/r/table", new byte[10]);
        Path outputPath = files.createTemporaryPath();
        try (UnitFileWriter output = new UnitFileWriter(outputPath, request.getFingerprint(), 0)) {
            output.finish(UnitResult.newBuilder()
                    .setFile(FileEntry.newBuilder().setName("table").setSize(10))
                    .build());
        }
        store.addOutput(outputPath, context.getKey(), request.getFingerprint());
        UnitRunner runner =
                new UnitRunner(null, new Counters(), files, null, store, 1, MemoryPool.createStandalone(1 << 20));
        assertThat(runner.findResult(context, request)).isNotNull();

        // Address 0 of a process is not mapped, so the probe's read gives EIO.
        Path identity = directory.resolve(DataDirectory.IDENTITY_FILE_NAME);
        Files.deleteIfExists(identity);
        Files.createSymbolicLink(identity, Path.of("/proc/self/mem"));
        files.probeDisks();

        assertThat(runner.findResult(context, request)).isNull();
    }
}
