package org.skyshard.cluster.file;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Group commit for renames from one directory of a disk to another: concurrent ones share the syncs of both. Thread-safe. */
final class RenameBatcher {
    private record Rename(Path source, Path destination, CompletableFuture<Boolean> outcome) {}

    private final DataDirectory disk;
    private final BlockingQueue<Rename> pendingRenames = new LinkedBlockingQueue<>();
    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("rename-batcher").factory());

    RenameBatcher(DataDirectory disk) {
        this.disk = disk;
    }

    /** Returns false if the rename fails, and throws if a sync does. */
    boolean tryRenameDurably(Path source, Path destination) throws IOException {
        Rename rename = new Rename(source, destination, new CompletableFuture<>());
        pendingRenames.add(rename);
        thread.execute(this::runBatch);
        try {
            return rename.outcome().join();
        } catch (CompletionException failure) {
            Throwables.throwIfInstanceOf(requireNonNull(failure.getCause()), IOException.class);
            throw failure;
        }
    }

    private void runBatch() {
        List<Rename> batch = new ArrayList<>();
        try {
            pendingRenames.drainTo(batch);
            batch.forEach(RenameBatcher::runRename);
            if (!batch.isEmpty()) {
                disk.syncAncestors(batch.getFirst().destination());
                // On a file system without a journal, the old names could otherwise survive a power loss beside the new
                // ones.
                LocalFileStore.syncPath(requireNonNull(batch.getFirst().source().getParent()));
            }
            batch.forEach(rename -> rename.outcome().complete(true));
        } catch (IOException | RuntimeException | Error failure) {
            batch.forEach(rename -> rename.outcome().completeExceptionally(failure));
        }
    }

    private static void runRename(Rename rename) {
        try {
            Files.move(rename.source(), rename.destination(), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException _) {
            rename.outcome().complete(false);
        }
    }
}
