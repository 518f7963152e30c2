package org.skyshard.cluster.release;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.proto.LeaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Observes the leases of all coordinators, and deletes those that ran out by the local monotonic clock. Thread-safe. */
final class LeaseTable {
    static final String LEASES_PATH = "/releases/leases";

    /** Allows for a holder whose monotonic clock runs slower than the observer's. */
    private static final double CLOCK_RATE_MARGIN = 1.1;

    private record Observation(int version, long firstSeenNanos) {}

    private final MetadataStore metadata;
    private final Map<String, Observation> observations = new HashMap<>();

    LeaseTable(MetadataStore metadata) {
        this.metadata = metadata;
    }

    /** Returns the leases that may still be valid. */
    synchronized List<LeaseRecord> listValidLeases() {
        List<String> names = metadata.listChildren(LEASES_PATH);
        observations.keySet().retainAll(names);
        List<LeaseRecord> leases = new ArrayList<>();
        for (String name : names) {
            metadata.getValue(LEASES_PATH + "/" + name).ifPresent(value -> {
                LeaseRecord lease = parseLease(value);
                if (!deleteIfExpired(name, value.version(), lease)) {
                    leases.add(lease);
                }
            });
        }
        return leases;
    }

    private boolean deleteIfExpired(String name, int version, LeaseRecord lease) {
        Observation observation = observations.get(name);
        if (observation == null || observation.version() != version) {
            observations.put(name, new Observation(version, System.nanoTime()));
            return false;
        }
        if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - observation.firstSeenNanos())
                < lease.getDurationMillis() * CLOCK_RATE_MARGIN) {
            return false;
        }
        try {
            metadata.commit(new MetadataOperation.Delete(LEASES_PATH + "/" + name, version));
            return true;
        } catch (CommitConflictException _) {
            return false;
        }
    }

    private static LeaseRecord parseLease(VersionedValue value) {
        try {
            return LeaseRecord.parseFrom(value.data());
        } catch (InvalidProtocolBufferException failure) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "malformed release lease", failure);
        }
    }
}
