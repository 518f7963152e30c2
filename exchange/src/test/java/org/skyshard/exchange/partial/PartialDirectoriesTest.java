package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.QueryKey;

class PartialDirectoriesTest {
    private static final QueryKey JOB =
            QueryKey.newBuilder().setId("job").setEpoch(1).build();

    @Test
    void spreadsPartialsOverAllDisksAndFindsThemAfterARestart(@TempDir Path directory) {
        List<Path> disks = List.of(directory.resolve("main"), directory.resolve("extra"));
        QueryScope scope = openScopes(disks, 1).addTask(JOB, false, () -> {});
        List<String> names = new ArrayList<>();
        // The disks have equal free space, so one stays empty with a probability of 2^-63.
        for (int index = 0; index < 64; index++) {
            try (PartialWriter writer = new PartialWriter(scope, 1, false)) {
                writer.writeFrames(0, ByteString.copyFromUtf8("rows " + index), 1, 0);
                names.add(writer.seal(Partial.newBuilder(), 0).getName());
            }
        }
        assertThat(disks)
                .allSatisfy(
                        disk -> assertThat(disk.resolve("partials/async/job")).isNotEmptyDirectory());

        QueryScopes restarted = openScopes(disks, 2);
        for (int index = 0; index < names.size(); index++) {
            assertThat(restarted
                            .getFile(JOB.getId(), names.get(index))
                            .readPartition(0)
                            .next()
                            .toStringUtf8())
                    .isEqualTo("rows " + index);
        }
        restarted.release(JOB);
        assertThat(disks)
                .allSatisfy(disk -> assertThat(disk.resolve("partials/async")).isEmptyDirectory());
    }

    private static QueryScopes openScopes(List<Path> disks, long incarnation) {
        return new QueryScopes(
                NodeConfiguration.createLocal(
                        "worker-0", NodeRole.WORKER, disks.getFirst(), "", new Settings(Map.of())),
                new NodeInfo("worker-0", NodeRole.WORKER, incarnation, "127.0.0.1", 0, "", 2, 0, ""),
                null,
                null,
                new LocalFileStore(Lists.transform(disks, disk -> new DataDirectory(disk).prepareDirectories()), 0));
    }
}
