package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.exchange.protocol.Partial;

class TransferTest {
    @Test
    void keepsEveryPartialInOrderAndContactsOneOfItsHolders() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            List<Partial> partials = new ArrayList<>();
            for (int count = random.nextInt(200); count > 0; count--) {
                partials.add(createPartial(random.nextInt(8) == 0 ? "" : "w" + random.nextInt(40), count, 100));
            }
            List<Transfer> transfers = Transfer.planRelayed(partials, random.nextInt(30), "c" + round, 1 + round);
            assertThat(transfers.stream()
                            .flatMap(transfer -> transfer.partials().stream())
                            .toList())
                    .isEqualTo(partials);
            for (Transfer transfer : transfers) {
                assertThat(transfer.partials()).contains(transfer.contact());
                assertThat(transfer.partials().stream()
                                .filter(partial -> partial.getHolderId().isEmpty()))
                        .hasSize(
                                transfer.contact().getHolderId().isEmpty()
                                        ? transfer.partials().size()
                                        : 0);
            }
        }
    }

    @Test
    void opensFewConnectionsWhenEveryWorkerReadsFromAllOthers() {
        List<Partial> partials = createPartials(1024, 1000);
        SetMultimap<String, String> connections = HashMultimap.create();
        for (Partial consumer : partials) {
            for (Transfer transfer : Transfer.planRelayed(partials, 100, consumer.getHolderId(), partials.size())) {
                String relayId = transfer.contact().getHolderId();
                connections.put(consumer.getHolderId(), relayId);
                transfer.partials().forEach(partial -> connections.put(relayId, partial.getHolderId()));
            }
        }
        assertThat(connections.asMap().values().stream().map(Collection::size)).allMatch(count -> count <= 2 * 32);
    }

    @Test
    void readsLargePayloadsAndFewHoldersDirectly() {
        assertThat(Transfer.planRelayed(createPartials(400, 2 << 20), 100, "c", 16))
                .hasSize(400);
        assertThat(Transfer.planRelayed(createPartials(100, 1000), 100, "c", 16))
                .hasSize(100);
        assertThat(Transfer.planRelayed(createPartials(400, 1000), 100, "c", 16))
                .hasSize(20);
    }

    @Test
    void batchesAdjacentSmallPartialsOfOneHolder() {
        List<Partial> partials = new ArrayList<>(List.of(createPartial("", 0, 10), createPartial("", 1, 10)));
        IntStream.range(2, 42).forEach(index -> partials.add(createPartial("w0", index, 100)));
        IntStream.range(42, 45).forEach(index -> partials.add(createPartial("w1", index, 500_000)));

        List<Transfer> transfers = Transfer.planDirect(partials);

        assertThat(transfers).map(transfer -> transfer.partials().size()).containsExactly(1, 1, 32, 8, 2, 1);
        assertThat(transfers).flatMap(Transfer::partials).isEqualTo(partials);
        assertThat(transfers).noneMatch(Transfer::isRelayed);
    }

    private static List<Partial> createPartials(int count, long byteCount) {
        return IntStream.range(0, count)
                .mapToObj(index -> createPartial("w" + index, index, byteCount))
                .toList();
    }

    private static Partial createPartial(String holderId, int index, long byteCount) {
        return Partial.newBuilder()
                .setName("p" + index)
                .setHolderId(holderId)
                .setByteCount(byteCount)
                .build();
    }
}
