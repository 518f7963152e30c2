package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.grpc.Context;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.exchange.memory.WorkerMemory;
import org.skyshard.exchange.protocol.PackPartialsRequest;
import org.skyshard.exchange.protocol.QueryKey;

class PartialPackerTest {
    private static final PackPartialsRequest REQUEST = PackPartialsRequest.newBuilder()
            .setQuery(QueryKey.newBuilder().setId("job").setEpoch(1))
            .addColumnTypes("BIGINT")
            .build();

    @Test
    void endsACancelledCallWhileBlockedWritesHoldAllPermits(@TempDir Path directory) throws Exception {
        CountDownLatch writeStarts = new CountDownLatch(2);
        FileStore hungStore = Reflection.newProxy(FileStore.class, (_, method, _) -> {
            if (method.getName().equals("writeFile")) {
                writeStarts.countDown();
                new CountDownLatch(1).await();
            }
            return method.getReturnType() == List.class ? List.of(directory) : Long.MAX_VALUE;
        });
        NodeConfiguration configuration =
                NodeConfiguration.createLocal("worker-0", NodeRole.WORKER, directory, "", new Settings(Map.of()));
        QueryScopes scopes = new QueryScopes(
                configuration,
                new WorkerMemory(configuration).tasks,
                new NodeInfo("worker-0", NodeRole.WORKER, 1, "127.0.0.1", 0, "", 2, 0, ""),
                null,
                null,
                hungStore);
        PartialPacker packer = new PartialPacker(
                scopes, new PartialFetcher(configuration, new Counters(), null, null, null, scopes), new Counters());
        ExecutorService threads = Executors.newCachedThreadPool();
        try (Context.CancellableContext call = Context.current().withCancellation()) {
            var _ = threads.submit(() -> packer.packPartials(REQUEST));
            var _ = threads.submit(() -> packer.packPartials(REQUEST));
            assertThat(writeStarts.await(1, TimeUnit.MINUTES)).isTrue();
            Future<?> waitingCall = threads.submit(call.wrap(() -> packer.packPartials(REQUEST)));

            call.cancel(null);

            assertThat(waitingCall)
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withMessageContaining("waited for a permit");
        } finally {
            threads.shutdownNow();
        }
    }
}
