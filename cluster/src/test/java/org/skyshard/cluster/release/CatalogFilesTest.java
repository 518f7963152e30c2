package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.transfer.FileFetcher;

class CatalogFilesTest {
    @Test
    void interruptsAQueryThatWaitsForAnotherThreadsLoad(@TempDir Path directory) throws InterruptedException {
        CountDownLatch loadStarted = new CountDownLatch(1);
        Membership hangingMembership = Reflection.newProxy(Membership.class, (_, _, _) -> {
            loadStarted.countDown();
            Thread.sleep(Duration.ofDays(1));
            return null;
        });
        LocalFileStore store = new LocalFileStore(directory, 0);
        NodeInfo node = new NodeInfo("coordinator", NodeRole.COORDINATOR, 1, "", 0, "", 1, 1, "");
        CatalogFiles files = new CatalogFiles(new ReleaseServices(
                node, null, null, null, hangingMembership, null, store, null, new FileFetcher(store, null), null));
        FileReferenceMessage placement = FileReferenceMessage.newBuilder()
                .setName("placement")
                .addHolderIds("worker")
                .build();

        Thread loader = Thread.startVirtualThread(new FutureTask<>(() -> files.loadPlacement(placement)));
        try {
            loadStarted.await();
            Thread query = Thread.startVirtualThread(new FutureTask<>(() -> files.loadPlacement(placement)));
            query.interrupt();
            assertThat(query.join(Duration.ofMinutes(1))).isTrue();
            assertThat(loader.isAlive()).isTrue();
        } finally {
            loader.interrupt();
        }
    }
}
