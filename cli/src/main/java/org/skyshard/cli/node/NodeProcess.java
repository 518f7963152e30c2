package org.skyshard.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.skyshard.cli.terminal.LogConfigurator;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.s3.S3Store;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.ingest.reader.page.NativeCodecs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node until the process is terminated, and then closes its components in reverse order. */
final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(8);

    @FunctionalInterface
    interface Starter {
        /** Starts the components and returns once the node serves; each is passed to {@code components}. */
        void startNode(Consumer<AutoCloseable> components) throws IOException;
    }

    private NodeProcess() {}

    static void runNode(NodeRole role, NodeOptions options, PrintWriter output, Starter starter) throws IOException {
        if (options.printJvmOptions) {
            JvmOptions.createOptions(role, options.coreCount, JvmOptions.computeHeapBytes(options.memoryBytes))
                    .forEach(output::println);
            return;
        }
        Settings settings = new Settings(options.settings);
        LogConfigurator.configureNodeLogging(settings);
        S3Store.configureInstance(settings);
        Thread.setDefaultUncaughtExceptionHandler(new FatalErrorHandler(Runtime.getRuntime()::halt));
        if (options.readyFile != null) {
            Files.deleteIfExists(options.readyFile);
        }
        if (role != NodeRole.METADATA) {
            NativeCodecs.loadLibraries(options.directory);
        }
        Deque<AutoCloseable> components = new ConcurrentLinkedDeque<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            Thread closer = Thread.ofPlatform()
                    .daemon()
                    .name("shutdown")
                    .start(() -> components.forEach(NodeProcess::closeComponent));
            Uninterruptibles.joinUninterruptibly(closer, SHUTDOWN_TIMEOUT);
        }));
        components.push(HeapWatchdog.startWatchdog());
        starter.startNode(components::push);
        // It is closed first, because the other components end their threads.
        components.push(LibraryThreadWatchdog.startWatchdog());
        if (options.readyFile != null) {
            Files.write(options.readyFile, new byte[0]);
        }
        LOG.info("the node is ready");
        Uninterruptibles.awaitUninterruptibly(new CountDownLatch(1));
    }

    static void closeComponent(AutoCloseable component) {
        try {
            component.close();
        } catch (Exception failure) {
            LOG.warn("cannot close {}", component.getClass().getSimpleName(), failure);
        }
    }
}
