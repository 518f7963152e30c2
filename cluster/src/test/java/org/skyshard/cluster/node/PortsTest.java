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
