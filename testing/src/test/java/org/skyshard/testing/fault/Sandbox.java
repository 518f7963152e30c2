package org.skyshard.testing.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cli.Main;
import org.skyshard.cli.cluster.LocalNode;
import org.skyshard.cluster.concurrent.Concurrency;

/** Faults that need the private mount and network namespaces of testing/tools/run-faults, and root. */
final class Sandbox {
    private static final String FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1";
    private static final Pattern PORTS = Pattern.compile(":(\\d+)\\s+\\S+:(\\d+|\\*)\\s");
    private static final String RULE_PRIORITY = "10";

    /** A connection is selected by both ports, because another process may use its local port for another server. */
    private record Socket(String localPort, String peerPort) {
        String selectIncoming() {
            return (peerPort.equals("*") ? "" : "sport " + peerPort + " ") + "dport " + localPort;
        }

        String selectOutgoing() {
            return "sport " + localPort + " dport " + peerPort;
        }
    }

    /** Lists selectors of {@code ip rule}, such as {@code dport 2181}. */
    private interface SelectorSource {
        List<String> listSelectors() throws IOException;
    }

    private Sandbox() {}

    /** Fails unless this process has other namespaces than its parent, so that it never alters the machine's. */
    static Sandbox openSandbox() throws IOException {
        long parentPid = ProcessHandle.current().parent().orElseThrow().pid();
        for (String namespace : List.of("mnt", "net")) {
            if (Files.readSymbolicLink(Path.of("/proc/self/ns", namespace))
                    .equals(Files.readSymbolicLink(Path.of("/proc/" + parentPid + "/ns", namespace)))) {
                throw new IllegalStateException(
                        "the fault run needs a private " + namespace + " namespace; use testing/tools/run-faults");
            }
        }
        runProgram("ip link set lo up");
        // Blackhole rules must precede the lookup of local addresses.
        runProgram("ip rule add priority 100 lookup local");
        runProgram("ip rule delete priority 0");
        return new Sandbox();
    }

    void mountSmallDisk(Path directory) throws IOException {
        runProgram(new ProcessBuilder(
                "mount",
                "-t",
                "tmpfs",
                "-o",
                "size=700m",
                "tmpfs",
                Files.createDirectories(directory).toString()));
    }

    /** Starts a node whose wall clock is offset by the contents of {@code offsetFile}, such as {@code +30d}. */
    void startWithFakeClock(LocalNode node, Path offsetFile) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "cluster",
                "start",
                "--dir=" + node.clusterDirectory(),
                "--node=" + node.getId());
        builder.environment()
                .putAll(Map.of(
                        "LD_PRELOAD",
                        FAKETIME_LIBRARY,
                        "FAKETIME_TIMESTAMP_FILE",
                        offsetFile.toString(),
                        "FAKETIME_CACHE_DURATION",
                        "1",
                        "FAKETIME_DONT_FAKE_MONOTONIC",
                        "1",
                        "FAKETIME_FORCE_MONOTONIC_FIX",
                        "0"));
        runProgram(builder);
    }

    /**
     * Drops the packets to a node's listening ports, except its HTTP port, while its own outgoing connections work. With
     * {@code bothDirections}, those are cut too, each within a fraction of a second after it opens.
     */
    void partitionNode(LocalNode node, boolean bothDirections, Duration duration) throws IOException {
        String httpPort = node.getUrl() == null
                ? ""
                : String.valueOf(URI.create(node.getUrl()).getPort());
        dropPackets(
                duration,
                () -> listSockets(node, bothDirections ? "-a" : "-l").stream()
                        .filter(socket -> !socket.localPort().equals(httpPort))
                        .map(Socket::selectIncoming)
                        .toList());
    }

    /** Drops the packets of a node's connections to {@code others}, each within a fraction of a second after it opens. */
    void partitionFromNodes(LocalNode node, List<LocalNode> others, Duration duration) throws IOException {
        Set<String> serverPorts = listServerPorts(others);
        dropPackets(
                duration,
                () -> listSockets(node, "-a").stream()
                        .filter(socket -> serverPorts.contains(socket.peerPort()))
                        .flatMap(socket -> Stream.of(socket.selectIncoming(), socket.selectOutgoing()))
                        .toList());
    }

    /** Resets each existing connection of a node to {@code others} at its next packet, as a firewall without their state does. */
    void resetConnections(LocalNode node, List<LocalNode> others, Duration duration) throws IOException {
        Set<String> serverPorts = listServerPorts(others);
        String rules = listSockets(node, "-a").stream()
                .filter(socket -> serverPorts.contains(socket.peerPort()))
                .map(socket -> "tcp sport %s tcp dport %s reject with tcp reset; "
                        .formatted(socket.localPort(), socket.peerPort()))
                .collect(Collectors.joining());
        runProgram(new ProcessBuilder(
                "nft", "table inet fault { chain output { type filter hook output priority 0; " + rules + "}; }"));
        try {
            Concurrency.sleepFor(duration);
        } finally {
            runProgram("nft delete table inet fault");
        }
    }

    private static Set<String> listServerPorts(List<LocalNode> nodes) throws IOException {
        Set<String> serverPorts = new HashSet<>();
        for (LocalNode node : nodes) {
            listSockets(node, "-l").forEach(socket -> serverPorts.add(socket.localPort()));
        }
        return serverPorts;
    }

    private static void dropPackets(Duration duration, SelectorSource source) throws IOException {
        Set<String> selectors = new HashSet<>();
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        try {
            while (System.nanoTime() - deadlineNanos < 0) {
                for (String selector : source.listSelectors()) {
                    if (selectors.add(selector)) {
                        runProgram("ip rule add priority " + RULE_PRIORITY + " ipproto tcp " + selector + " blackhole");
                    }
                }
                Concurrency.sleepFor(Duration.ofMillis(100));
            }
        } finally {
            runProgram("ip rule flush priority " + RULE_PRIORITY);
        }
    }

    private static List<Socket> listSockets(LocalNode node, String stateOption) throws IOException {
        String owner = "pid=" + node.findProcess().orElseThrow().pid() + ",";
        return runProgram("ss -Htnp " + stateOption)
                .lines()
                .filter(line -> line.contains(owner))
                .flatMap(line -> PORTS.matcher(line).results())
                .map(ports -> new Socket(ports.group(1), ports.group(2)))
                .toList();
    }

    private static String runProgram(String commandLine) throws IOException {
        return runProgram(new ProcessBuilder(commandLine.split(" ")));
    }

    static String runProgram(ProcessBuilder builder) throws IOException {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(builder.command().getFirst() + " failed: " + output);
        }
        return output;
    }
}
