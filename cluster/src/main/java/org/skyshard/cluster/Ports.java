package org.skyshard.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Finds loopback ports for local clusters. */
public final class Ports {
    /** Below the ephemeral range, so that no outgoing connection takes a port while its node is restarting. */
    private static final int MIN_PORT = 20_000;

    private static final int MAX_PORT = 32_000;

    private Ports() {}

    /** Returns the first of {@code portCount} consecutive ports that are free now. */
    public static int findFreeRange(int portCount) {
        for (int attempt = 0; attempt < 1000; attempt++) {
            int firstPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
            if (IntStream.range(firstPort, firstPort + portCount).allMatch(Ports::isFree)) {
                return firstPort;
            }
        }
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "no " + portCount + " consecutive ports are free between " + MIN_PORT + " and " + MAX_PORT);
    }

    public static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
