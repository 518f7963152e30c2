package org.skyshard.cli.node;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.terminal.ByteSizeConverter;
import picocli.CommandLine.Option;

/** The options that every node has. */
final class NodeOptions {
    @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "The node's data directory.")
    Path directory = Path.of("");

    @Option(
            names = "--metadata",
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "All metadata members, in the same order on every node.")
    String metadataAddresses = "";

    @Option(
            names = "--bind",
            paramLabel = "HOST",
            description = "The address to listen on; any but loopback needs --credentials (default: ${DEFAULT-VALUE}).")
    String bindHost = "127.0.0.1";

    @Option(
            names = "--credentials",
            paramLabel = "DIRECTORY",
            description = "The output of 'skyshard credentials create'; enables TLS and authentication.")
    @Nullable
    Path credentialsDirectory;

    @Option(names = "--cores", paramLabel = "N", description = "The processor cores to use (default: all).")
    int coreCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description =
                    "The memory of the whole process, such as 8g, apart from the page cache (default: a third of the machine's memory).")
    long memoryBytes = JvmOptions.getUsableMemoryBytes() / 3;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting from docs/deployment.md; repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--ready-file", paramLabel = "FILE", description = "A file to create once the node serves.")
    @Nullable
    Path readyFile;

    /** Used by bin/skyshard, which then starts the node in a JVM with these options. */
    @Option(names = "--print-jvm-options", hidden = true)
    boolean printJvmOptions;
}
