package org.skyshard.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.concurrent.EssentialThreadError;

class EventLoopsTest {
    @Test
    void reportsTheEndOfALoopWhateverItsName() {
        CompletableFuture<Throwable> uncaught = new CompletableFuture<>();
        var group = EventLoops.createGroup(Thread.ofPlatform()
                .daemon()
                .name("any-name")
                .uncaughtExceptionHandler((_, failure) -> uncaught.complete(failure))
                .factory());
        group.execute(() -> {});
        var _ = group.shutdownGracefully();
        assertThat(uncaught).succeedsWithin(Duration.ofMinutes(1)).isInstanceOf(EssentialThreadError.class);
    }
}
