package org.skyshard.coordinator.job.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.skyshard.exchange.protocol.Partial;

class PackingPlanTest {
    private static List<Partial> createPartials(LongStream sizes) {
        return sizes.mapToObj(size -> Partial.newBuilder().setByteCount(size).build())
                .toList();
    }

    @Test
    void keepsEveryPartialInOrderInGroupsOfBoundedSize() {
        Random random = new Random(1);
        for (int maximumBytes = 16 << 10; maximumBytes <= 1 << 20; maximumBytes *= 2) {
            List<Partial> partials = createPartials(random.longs(450, 1, maximumBytes));
            List<List<Partial>> groups = PackingPlan.groupPartials(partials);
            assertThat(groups.stream().flatMap(List::stream).toList()).isEqualTo(partials);
            assertThat(groups)
                    .allSatisfy(group -> assertThat(group.stream()
                                    .mapToLong(Partial::getByteCount)
                                    .sum())
                            .isBetween(1L << 20, 4L << 20));
        }
    }

    @Test
    void leavesFewBytesAndLargePartialsToTheCoordinator() {
        assertThat(PackingPlan.groupPartials(List.of())).isEmpty();
        assertThat(PackingPlan.groupPartials(createPartials(LongStream.range(1, 451))))
                .isEmpty();
        assertThat(PackingPlan.groupPartials(createPartials(LongStream.of(1000, 1L << 30))))
                .isEmpty();
    }
}
