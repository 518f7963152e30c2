package org.skyshard.cluster.security;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalLong;

/** Asks Linux which account owns a TCP socket, with one exact lookup of {@code sock_diag(7)}. */
final class SocketOwners {
    private static final int AF_INET = 2;
    private static final int AF_INET6 = 10;
    private static final int AF_NETLINK = 16;
    private static final int SOCK_DGRAM_CLOEXEC = 2 | 0x80000;
    private static final int NETLINK_SOCK_DIAG = 4;
    private static final short SOCK_DIAG_BY_FAMILY = 20;
    private static final short NLM_F_REQUEST = 1;
    private static final byte IPPROTO_TCP = 6;
    private static final byte TCP_LISTEN = 10;

    /** The size of an {@code nlmsghdr} and an {@code inet_diag_req_v2}. */
    private static final int REQUEST_BYTES = 72;

    /** The size of an {@code nlmsghdr} and an {@code inet_diag_msg}. The kernel discards the attributes that follow. */
    private static final int RESPONSE_BYTES = 88;

    private static final int TYPE_OFFSET = 4;
    private static final int STATE_OFFSET = 17;
    private static final int USER_ID_OFFSET = 80;
    private static final int INODE_OFFSET = 84;

    private static final MethodHandle SOCKET = linkFunction("socket", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    private static final MethodHandle WRITE = linkFunction("write", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle READ = linkFunction("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);

    private SocketOwners() {}

    /** Returns the user ID of the open socket at {@code source} that is connected to {@code destination}, if this machine has one. */
    static OptionalLong findUserId(InetSocketAddress source, InetSocketAddress destination) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(REQUEST_BYTES);
            MemorySegment response = arena.allocate(RESPONSE_BYTES);
            encodeRequest(request.asByteBuffer().order(ByteOrder.nativeOrder()), source, destination);
            exchangeMessages(request, response);
            ByteBuffer message = response.asByteBuffer().order(ByteOrder.nativeOrder());
            // Without a match, the kernel answers with an error or a listener. A closed socket has no inode, and the
            // user ID of root.
            return message.getShort(TYPE_OFFSET) == SOCK_DIAG_BY_FAMILY
                            && message.get(STATE_OFFSET) != TCP_LISTEN
                            && message.getInt(INODE_OFFSET) != 0
                    ? OptionalLong.of(Integer.toUnsignedLong(message.getInt(USER_ID_OFFSET)))
                    : OptionalLong.empty();
        }
    }

    private static void encodeRequest(ByteBuffer request, InetSocketAddress source, InetSocketAddress destination) {
        request.putInt(REQUEST_BYTES)
                .putShort(SOCK_DIAG_BY_FAMILY)
                .putShort(NLM_F_REQUEST)
                .putLong(0);
        int family = source.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6;
        int allStates = -1;
        request.put((byte) family).put(IPPROTO_TCP).putShort((short) 0).putInt(allStates);
        request.order(ByteOrder.BIG_ENDIAN).putShort((short) source.getPort()).putShort((short) destination.getPort());
        request.put(request.position(), source.getAddress().getAddress());
        request.put(request.position() + 16, destination.getAddress().getAddress());
        long noCookie = -1;
        request.putLong(REQUEST_BYTES - Long.BYTES, noCookie);
    }

    /** The kernel queues its response during the write, so the read never blocks. */
    private static void exchangeMessages(MemorySegment request, MemorySegment response) throws IOException {
        boolean isAnswered = false;
        try {
            int descriptor = (int) SOCKET.invokeExact(AF_NETLINK, SOCK_DGRAM_CLOEXEC, NETLINK_SOCK_DIAG);
            if (descriptor >= 0) {
                isAnswered = (long) WRITE.invokeExact(descriptor, request, request.byteSize()) > 0
                        && (long) READ.invokeExact(descriptor, response, response.byteSize()) > 0;
                var _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable failure) {
            throw new IOException("cannot call sock_diag", failure);
        }
        if (!isAnswered) {
            throw new IOException("cannot identify the account of a local connection: the kernel has no sock_diag,"
                    + " or this process has no free file descriptor");
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
    }
}
