package org.skyshard.testing;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** SEC11: on a cluster without credentials, only the account that started it is an operator. */
class LocalAccountsTest {
    private static final int OTHER_USER_ID = 54321;
    private static final String LISTEN_STATE = "0A";

    @Test
    @Timeout(240)
    void limitsAnotherAccountToItsOwnQueries(@TempDir Path directory) throws Throwable {
        assumeTrue(new UnixSystem().getUid() == 0, "only root can open a socket for another account");
        try (ProcessCluster cluster =
                ProcessCluster.startCluster(directory, 1, 1, 1, Map.of("scan.warm_up", "false"))) {
            int httpPort = URI.create(cluster.getUrl(0)).getPort();
            assertThat(sendRequest(0, httpPort, "GET /admin/releases")).startsWith("HTTP/1.1 200");
            for (String request : List.of("GET /admin/releases", "DELETE /admin/releases/dr1", "GET /metrics")) {
                assertThat(sendRequest(OTHER_USER_ID, httpPort, request))
                        .startsWith("HTTP/1.1 403")
                        .contains("operator role");
            }
            assertThat(sendRequest(OTHER_USER_ID, httpPort, "GET /tap/sync?FORMAT=csv&QUERY=SELECT+6*7+AS+n"))
                    .contains("n\n42");
            for (int userId : new int[] {0, OTHER_USER_ID}) {
                assertThat(sendRequest(userId, httpPort, "POST /tap/async?QUERY=SELECT+1&RUNID=user" + userId))
                        .startsWith("HTTP/1.1 303");
            }
            assertThat(sendRequest(OTHER_USER_ID, httpPort, "GET /tap/async"))
                    .contains("user54321")
                    .doesNotContain("user0");

            List<Integer> ports = new ArrayList<>();
            for (String nodeId : List.of("metadata-0", "coordinator-0", "worker-0")) {
                ports.addAll(listListeningPorts(
                        cluster.getNode(nodeId).findProcess().orElseThrow().pid()));
            }
            ports.removeIf(port -> port == httpPort);
            assertThat(ports).hasSizeGreaterThanOrEqualTo(6);
            for (int port : ports) {
                // A server's timeout for silent peers would close both connections together.
                try (Socket other = connect(OTHER_USER_ID, port);
                        Socket own = connect(0, port)) {
                    assertThat(other.getInputStream().read())
                            .as("port %d", port)
                            .isEqualTo(-1);
                    own.setSoTimeout(100);
                    assertThatThrownBy(() -> own.getInputStream().read(), "port %d", port)
                            .isInstanceOf(SocketTimeoutException.class);
                }
            }
        }
    }

    private static String sendRequest(int userId, int port, String methodAndPath) throws Throwable {
        try (Socket socket = connect(userId, port)) {
            socket.getOutputStream()
                    .write((methodAndPath + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                            .getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    /** A socket belongs to the file system user ID of the thread that creates it. */
    @SuppressWarnings("restricted")
    private static Socket connect(int userId, int port) throws Throwable {
        Linker linker = Linker.nativeLinker();
        MethodHandle setUserId = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setfsuid"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        int previousUserId = (int) setUserId.invokeExact(userId);
        try {
            return new Socket(InetAddress.getLoopbackAddress(), port);
        } finally {
            var _ = (int) setUserId.invokeExact(previousUserId);
        }
    }

    private static List<Integer> listListeningPorts(long processId) throws IOException {
        Set<String> targets = new HashSet<>();
        try (var descriptors = Files.newDirectoryStream(Path.of("/proc/" + processId + "/fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    targets.add(Files.readSymbolicLink(descriptor).toString());
                } catch (NoSuchFileException _) {
                    // The process has closed it.
                }
            }
        }
        List<String> lines = new ArrayList<>(Files.readAllLines(Path.of("/proc/net/tcp")));
        if (Files.exists(Path.of("/proc/net/tcp6"))) {
            lines.addAll(Files.readAllLines(Path.of("/proc/net/tcp6")));
        }
        return lines.stream()
                .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                .filter(fields ->
                        fields.get(3).equals(LISTEN_STATE) && targets.contains("socket:[" + fields.get(9) + "]"))
                .map(fields -> Integer.parseInt(fields.get(1).replaceFirst(".*:", ""), 16))
                .toList();
    }
}
