package org.skyshard.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    private static final int PORT_COUNT = 4;

    @Test
    void choosesNoExcludedPort() {
        int firstPort = Ports.findFreeRange(PORT_COUNT);
        int excludedPort = firstPort + 1;

        assertThat(IntStream.range(0, 120).map(_ -> Ports.findFreeRange(PORT_COUNT, port -> port == excludedPort)))
                .allMatch(start -> excludedPort < start || excludedPort >= start + PORT_COUNT);
        assertThat(IntStream.range(0, 100).map(_ -> Ports.chooseBlockStart(port -> port < 26_001)))
                .allMatch(start -> start > 26_001);
    }

    @Test
    void reservesABlockWithABoundPortOnlyIfThereIsNoOther() throws IOException {
        int usedStart = Ports.findFreeRange(2 * PORT_COUNT);
        int unusedStart = usedStart + PORT_COUNT;
        try (ServerSocket _ = new ServerSocket(unusedStart - 1, 1, InetAddress.getLoopbackAddress())) {
            try (ServerSocket reservation =
                    Ports.reserveBlock(IntStream.of(usedStart, unusedStart).iterator()::nextInt, PORT_COUNT)) {
                assertThat(reservation.getLocalPort()).isEqualTo(unusedStart);
            }
            try (ServerSocket reservation = Ports.reserveBlock(() -> usedStart, PORT_COUNT)) {
                assertThat(reservation.getLocalPort()).isEqualTo(usedStart);
            }
        }
    }
}
