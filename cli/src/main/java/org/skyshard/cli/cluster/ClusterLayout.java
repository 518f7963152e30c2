package org.skyshard.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.skyshard.cli.node.JvmOptions;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The shape and options of a local cluster, stored as {@code cluster.json}.
 *
 * @param workerCores 0 divides the machine's cores; the two memory sizes, which are maximum heaps, work likewise
 */
public record ClusterLayout(
        int formatVersion,
        String metadataAddresses,
        int coordinatorCount,
        int workerCount,
        int httpPort,
        int workerCores,
        long workerMemoryBytes,
        long coordinatorMemoryBytes,
        Map<String, String> settings,
        List<String> jvmOptions) {
    public static final int FORMAT_VERSION = 1;

    static final ObjectMapper JSON = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private static final String FILE_NAME = "cluster.json";

    public ClusterLayout {
        if (formatVersion != FORMAT_VERSION) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    FILE_NAME + " has format version " + formatVersion + ", expected " + FORMAT_VERSION);
        }
        if (coordinatorCount < 1 || workerCount < 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "a cluster needs at least 1 coordinator and 1 worker, but has " + coordinatorCount + " and "
                            + workerCount);
        }
        if (httpPort < 1 || httpPort + coordinatorCount > 65_536) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "port " + httpPort + " is not between 1 and " + (65_536 - coordinatorCount));
        }
        settings = ImmutableSortedMap.copyOf(settings);
        jvmOptions = List.copyOf(jvmOptions);
    }

    public static Optional<ClusterLayout> findLayout(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        return Files.exists(file) ? Optional.of(JSON.readValue(file.toFile(), ClusterLayout.class)) : Optional.empty();
    }

    static ClusterLayout readLayout(Path directory) throws IOException {
        return findLayout(directory)
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.NOT_FOUND,
                        directory + " contains no cluster; create one with 'skyshard cluster start --dir " + directory
                                + "'"));
    }

    void writeLayout(Path directory) throws IOException {
        Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
        JSON.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), this);
        LocalFileStore.syncPath(temporaryFile);
        Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
        LocalFileStore.syncPath(directory);
    }

    public int countNodes(NodeRole role) {
        return switch (role) {
            case METADATA -> MemberAddress.parseAddresses(metadataAddresses).size();
            case COORDINATOR -> coordinatorCount;
            case WORKER -> workerCount;
        };
    }

    int computeCores(NodeRole role) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return switch (role) {
            case METADATA -> Math.min(2, coreCount);
            case COORDINATOR -> Math.min(coreCount, Math.max(2, coreCount / 2 / coordinatorCount));
            case WORKER -> workerCores > 0 ? workerCores : Math.ceilDiv(coreCount, workerCount);
        };
    }

    /** Leaves half of the memory to the page cache and to native allocations. */
    long computeHeapBytes(NodeRole role) {
        long memoryBytes = JvmOptions.getUsableMemoryBytes();
        return switch (role) {
            case METADATA -> Math.clamp(memoryBytes / 64, 128L << 20, 2L << 30);
            case COORDINATOR ->
                coordinatorMemoryBytes > 0
                        ? coordinatorMemoryBytes
                        : Math.clamp(memoryBytes / 10 / coordinatorCount, 384L << 20, 4L << 30);
            case WORKER ->
                workerMemoryBytes > 0
                        ? workerMemoryBytes
                        : Math.clamp(memoryBytes * 2 / 5 / workerCount, 256L << 20, 16L << 30);
        };
    }
}
