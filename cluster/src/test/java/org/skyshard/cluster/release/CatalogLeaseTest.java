package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.concurrent.PauseDetector;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

class CatalogLeaseTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private volatile String currentName = "dr2";
    private volatile boolean hasQuorum = true;
    private long nanos;
    private final PauseDetector pauses = new PauseDetector(() -> nanos);

    @Test
    void readsAnotherCatalogOfTheSameVersionAfterAnOutage() {
        MetadataStore metadata = Reflection.newProxy(MetadataStore.class, (_, method, _) -> {
            if (!hasQuorum) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "no quorum");
            }
            return createReply(method);
        });
        try (CatalogLease lease =
                new CatalogLease(metadata, "coordinator-0", Duration.ofSeconds(2), () -> {}, _ -> true, pauses)) {
            await().atMost(TIMEOUT).until(lease::isValid);
            hasQuorum = false;
            await().atMost(TIMEOUT).until(() -> lease.isRenewalStalled(Duration.ofSeconds(2)));
            currentName = "dr3";
            hasQuorum = true;
            await().atMost(TIMEOUT).until(lease::isValid);
            assertThat(lease.getSnapshot().catalog().getCurrentName()).isEqualTo("dr3");
        }
    }

    /** After a pause, the lease has expired without a failed renewal, and the session is not connected yet. */
    @Test
    void awaitsTheFirstRenewalOfAnExpiredLeaseWithoutASession() {
        Thread caller = Thread.currentThread();
        MetadataStore metadata = Reflection.newProxy(MetadataStore.class, (_, method, _) -> {
            if (method.getName().equals("commit")) {
                await().atMost(TIMEOUT).until(() -> caller.getState() == Thread.State.TIMED_WAITING);
                currentName = "dr3";
            }
            return createReply(method);
        });
        try (CatalogLease lease =
                new CatalogLease(metadata, "coordinator-0", Duration.ofHours(1), () -> {}, _ -> true, pauses)) {
            recordTicks(7200);
            new VisibleCatalog(lease, null).refreshCatalog(false);
            assertThat(lease.getSnapshot().catalog().getCurrentName()).isEqualTo("dr3");
        }
    }

    @Test
    void countsNoPauseAsATimeOfFailedRenewals() {
        MetadataStore metadata = Reflection.newProxy(MetadataStore.class, (_, method, _) -> {
            if (method.getName().equals("commit")) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "no quorum");
            }
            return createReply(method);
        });
        try (CatalogLease lease =
                new CatalogLease(metadata, "coordinator-0", Duration.ofSeconds(1), () -> {}, _ -> true, pauses)) {
            recordTicks(2);
            await().pollInSameThread().atMost(TIMEOUT).until(lease::isRenewalFailing);

            nanos += Duration.ofSeconds(10).toNanos();

            assertThat(lease.isRenewalFailing()).isFalse();
            recordTicks(2);
            assertThat(lease.isRenewalFailing()).isFalse();
            recordTicks(1);
            assertThat(lease.isRenewalFailing()).isTrue();
        }
    }

    private void recordTicks(int tickCount) {
        for (int index = 0; index < tickCount; index++) {
            nanos += PauseDetector.TICK_INTERVAL.toNanos();
            pauses.recordTick();
        }
    }

    private Object createReply(Method method) {
        CatalogRecord catalog = CatalogRecord.newBuilder()
                .setFormatVersion(1)
                .setCurrentName(currentName)
                .build();
        return switch (method.getName()) {
            case "getValue" -> Optional.of(new VersionedValue(catalog.toByteArray(), 4));
            case "watchSubtree" -> (Subscription) () -> {};
            default -> null;
        };
    }
}
