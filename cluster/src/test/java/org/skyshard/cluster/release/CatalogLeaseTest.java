package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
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

    @Test
    void readsAnotherCatalogOfTheSameVersionAfterAnOutage() {
        MetadataStore metadata = Reflection.newProxy(MetadataStore.class, (_, method, _) -> {
            if (!hasQuorum) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "no quorum");
            }
            return createReply(method);
        });
        try (CatalogLease lease =
                new CatalogLease(metadata, "coordinator-0", Duration.ofSeconds(2), () -> {}, _ -> true)) {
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
                new CatalogLease(metadata, "coordinator-0", Duration.ofHours(1), () -> {}, _ -> true)) {
            new VisibleCatalog(lease, null).refreshCatalog(false);
            assertThat(lease.getSnapshot().catalog().getCurrentName()).isEqualTo("dr3");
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
