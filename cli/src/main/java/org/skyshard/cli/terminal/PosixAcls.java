package org.skyshard.cli.terminal;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The access ACLs of Linux, which are an extended attribute that the JDK has no API for. An empty array means no ACL. */
final class PosixAcls {
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    private static final String ATTRIBUTE_NAME = "system.posix_acl_access";
    private static final int XATTR_SIZE_MAX = 1 << 16;
    private static final int ENODATA = 61;
    private static final int EOPNOTSUPP = 95;

    private PosixAcls() {}

    static byte[] readAcl(Path file) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment acl = arena.allocate(XATTR_SIZE_MAX);
            FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG);
            long byteCount = callFunction("getxattr", descriptor, file, acl, acl.byteSize());
            return acl.asSlice(0, Math.max(0, byteCount)).toArray(JAVA_BYTE);
        }
    }

    /** An ACL also sets the file's permissions. */
    static void writeAcl(Path file, byte[] acl) throws IOException {
        if (acl.length == 0) {
            var _ = callFunction("removexattr", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS), file);
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            FunctionDescriptor descriptor =
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT);
            if (callFunction("setxattr", descriptor, file, arena.allocateFrom(JAVA_BYTE, acl), (long) acl.length, 0)
                    < 0) {
                throw new IOException("cannot set the ACL of " + file);
            }
        }
    }

    /** Passes the path and the attribute's name before {@code arguments}. Returns -1 if the file has no ACL or cannot have one. */
    @SuppressWarnings("restricted")
    private static long callFunction(String name, FunctionDescriptor descriptor, Path file, Object... arguments)
            throws IOException {
        if (!IS_LINUX) {
            return -1;
        }
        Linker linker = Linker.nativeLinker();
        long result;
        int errno;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            byte[] path = (file + "\0").getBytes(Charset.forName(System.getProperty("sun.jnu.encoding")));
            List<Object> allArguments = new ArrayList<>(
                    List.of(state, arena.allocateFrom(JAVA_BYTE, path), arena.allocateFrom(ATTRIBUTE_NAME)));
            allArguments.addAll(List.of(arguments));
            result = ((Number) linker.downcallHandle(
                                    linker.defaultLookup().findOrThrow(name),
                                    descriptor,
                                    Linker.Option.captureCallState("errno"))
                            .invokeWithArguments(allArguments))
                    .longValue();
            errno = state.get(
                    JAVA_INT, Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno")));
        } catch (Throwable e) {
            throw new IOException("cannot call " + name + " for " + file, e);
        }
        if (result < 0 && errno != ENODATA && errno != EOPNOTSUPP) {
            throw new IOException(name + " failed for " + file + " with errno " + errno);
        }
        return result;
    }
}
