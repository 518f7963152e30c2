package org.skyshard.cluster.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Finds loopback ports for local clusters. A port is unbound until its node has started, and while that node restarts.
 * So that concurrent processes do not choose the same one, each takes its ports from a block of its own, which it
 * reserves by listening on the block's first port until it exits. Thread-safe.
 */
public final class Ports {
    /** Below the ephemeral range, so that no outgoing connection takes a port while its node is restarting. */
    private static final int MIN_PORT = 20_000;

    private static final int MAX_PORT = 32_000;
    private static final int BLOCK_PORT_COUNT = 120;
    private static final int MAX_ATTEMPT_COUNT = 1000;

    private static @Nullable ServerSocket reservation;
    /** The offset in the block at which the next search starts, so that successive ranges do not overlap. */
    private static int nextOffset;

    private Ports() {}

    /** Returns the first of {@code portCount} consecutive ports that are free now. */
    public static int findFreeRange(int portCount) {
        return findFreeRange(portCount, _ -> false);
    }

    /** Neither returns nor binds a port that {@code isExcluded} accepts, such as one that the caller has yet to bind. */
    public static synchronized int findFreeRange(int portCount, IntPredicate isExcluded) {
        if (reservation == null) {
            reservation = reserveBlock(() -> chooseBlockStart(isExcluded), BLOCK_PORT_COUNT);
            nextOffset = ThreadLocalRandom.current().nextInt(1, BLOCK_PORT_COUNT);
        }
        int blockStart = reservation.getLocalPort();
        for (int step = 0; step < BLOCK_PORT_COUNT; step++) {
            int offset = (nextOffset + step) % BLOCK_PORT_COUNT;
            if (offset + portCount <= BLOCK_PORT_COUNT
                    && IntStream.range(blockStart + offset, blockStart + offset + portCount)
                            .allMatch(isExcluded.negate().and(Ports::isFree))) {
                nextOffset = offset + portCount;
                return blockStart + offset;
            }
        }
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "no " + portCount + " consecutive ports are free between " + blockStart + " and "
                        + (blockStart + BLOCK_PORT_COUNT));
    }

    public static boolean isFree(int port) {
        try (ServerSocket _ = bindPort(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /**
     * Reserves a block that starts at a port from {@code blockStarts}, preferably one without any bound port. Nodes outlive the
     * {@code cluster start} that reserved their block, and the ports of one that is restarting would appear free.
     */
    static ServerSocket reserveBlock(IntSupplier blockStarts, int portCount) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int blockStart = blockStarts.getAsInt();
            try {
                ServerSocket socket = bindPort(blockStart);
                if (attempt >= MAX_ATTEMPT_COUNT / 2
                        || IntStream.range(blockStart + 1, blockStart + portCount)
                                .allMatch(Ports::isFree)) {
                    return socket;
                }
                socket.close();
            } catch (IOException _) {
                // Another process has reserved this block.
            }
        }
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "all blocks of " + BLOCK_PORT_COUNT + " ports between " + MIN_PORT + " and " + MAX_PORT
                        + " are reserved by other processes");
    }

    /** Returns the first port of a random block without an excluded port. */
    static int chooseBlockStart(IntPredicate isExcluded) {
        return ThreadLocalRandom.current()
                .ints(MAX_ATTEMPT_COUNT, 0, (MAX_PORT - MIN_PORT) / BLOCK_PORT_COUNT)
                .map(index -> MIN_PORT + BLOCK_PORT_COUNT * index)
                .filter(start ->
                        IntStream.range(start, start + BLOCK_PORT_COUNT).noneMatch(isExcluded))
                .findFirst()
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "no " + BLOCK_PORT_COUNT + " consecutive ports between " + MIN_PORT + " and " + MAX_PORT
                                + " are left for the metadata members"));
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
