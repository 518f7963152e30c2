package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.FileReferenceMessage;

class MaintenanceIndexTest {

    private final MaintenanceIndex index = new MaintenanceIndex(2);
    private final Map<String, Long> incarnations = new HashMap<>(Map.of("a", 1L, "b", 1L, "c", 1L));
    private long millis = 1;

    private void putJob(String id, long destructionMillis, String... holderIds) {
        index.putJob(
                id,
                destructionMillis,
                List.of(FileReferenceMessage.newBuilder()
                        .addAllHolderIds(List.of(holderIds))
                        .build()));
    }

    private List<String> selectJobs() {
        index.beginSweep(incarnations.entrySet().stream()
                .map(entry -> new NodeInfo(
                        entry.getKey(), NodeRole.WORKER, entry.getValue(), "host", 1, entry.getKey(), 1, 1, ""))
                .toList());
        return index.selectJobs(time -> millis > time);
    }

    private List<String> verifyJobs() {
        List<String> ids = selectJobs();
        ids.forEach(index::recordVerification);
        return ids;
    }

    @Test
    void verifiesNewFilesOnce() {
        putJob("job", 100, "a", "b");
        index.putJob("without files", 100, List.of());
        assertThat(verifyJobs()).containsExactly("job");
        for (int sweep = 1; sweep < 10; sweep++) {
            putJob("job", 100 + sweep, "a", "b");
            assertThat(verifyJobs()).isEmpty();
        }
        assertThat(index.listJobsOfHolder("a")).containsExactly("job");
        assertThat(index.listJobsOfHolder("other")).isEmpty();
        putJob("job", 100, "a", "c");
        assertThat(verifyJobs()).containsExactly("job");
    }

    @Test
    void selectsJobsOfRestartedHolderUntilTheyAreVerified() {
        putJob("affected", 100, "a", "b");
        putJob("unaffected", 100, "b", "c");
        assertThat(verifyJobs()).hasSize(2);
        incarnations.put("a", 2L);
        assertThat(selectJobs()).containsExactly("affected");
        assertThat(verifyJobs()).containsExactly("affected");
        assertThat(verifyJobs()).isEmpty();
    }

    @Test
    void samplesSmallJobsAndVerifiesAllJobsOfHolderThatLostAFile() {
        putJob("small", 100, "a", "b");
        putJob("unaffected", 100, "b", "c");
        index.putJob(
                "large",
                100,
                Collections.nCopies(
                        10_000,
                        FileReferenceMessage.newBuilder()
                                .addHolderIds("a")
                                .addHolderIds("c")
                                .build()));
        assertThat(verifyJobs()).hasSize(3);
        assertThat(selectJobs()).isEmpty();
        assertThat(index.selectSample()).containsExactlyInAnyOrder("small", "unaffected");

        index.recordDamage("small", "a");
        assertThat(index.describeReplication().getUnsafeJobCount()).isEqualTo(2);
        assertThat(verifyJobs()).containsExactlyInAnyOrder("small", "large");
        assertThat(index.describeReplication().getUnsafeJobCount()).isZero();
    }

    @Test
    void selectsExpiredAndUnderReplicatedJobs() {
        putJob("absent holder", 100, "a", "b");
        putJob("one holder", 100, "c");
        putJob("expired", 5, "b", "c");
        putJob("intact", 100, "b", "c");
        assertThat(verifyJobs()).hasSize(4);
        index.putJob("tombstone", 0, List.of());
        incarnations.remove("a");
        millis = 6;
        assertThat(verifyJobs()).containsExactlyInAnyOrder("absent holder", "one holder", "expired", "tombstone");
    }

    @Test
    void rotatesFailingJobsWithinTheirLimitAndDelaysNoOtherReason() {
        int limit = MaintenanceIndex.Reason.UNDER_REPLICATED.jobLimit;
        IntStream.range(0, 2 * limit).forEach(number -> putJob("lost-" + number, 100, "x", "y"));
        index.putJob("tombstone", 0, List.of());
        List<String> firstIds = selectJobs();
        List<String> secondIds = selectJobs();
        assertThat(firstIds).hasSize(limit + 1).contains("tombstone");
        assertThat(secondIds)
                .hasSize(limit + 1)
                .filteredOn(Set.copyOf(firstIds)::contains)
                .containsExactly("tombstone");
    }
}
