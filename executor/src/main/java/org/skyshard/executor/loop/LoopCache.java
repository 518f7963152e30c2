package org.skyshard.executor.loop;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The loops of the recently used programs. A program is compiled in the background once scans have processed enough rows without it,
 * and no scan waits for that. A class is unloaded when the cache has evicted it and its last scan has ended. Thread-safe.
 */
public final class LoopCache {
    static final int MAXIMUM_PROGRAM_COUNT = 1024;

    /** Small scans compile nothing. A loop takes up to a second to compile; see journal/generated-loops.md. */
    private static final long COMPILATION_ROW_COUNT = 1 << 23;

    private static final int MAXIMUM_PENDING_COUNT = 256;
    private static final Duration COMPILATION_TIMEOUT = Duration.ofSeconds(4);

    /** After a timeout, which a busy compiler can cause too, the next attempt needs this many times the rows. */
    private static final int RETRY_FACTOR = 4;

    private final Cache<VectorProgram, Entry> entries = Caffeine.newBuilder()
            .maximumSize(MAXIMUM_PROGRAM_COUNT)
            .executor(Runnable::run)
            .build();
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final @Nullable Executor compiler;

    private LoopCache(@Nullable Executor compiler) {
        this.compiler = compiler;
    }

    /** Its threads leave most of the JIT compiler's threads to other code, and end when they are idle. */
    public static LoopCache createBackgroundCache() {
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
        ThreadPoolExecutor compiler = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("loop-compiler-", 0).factory());
        compiler.allowCoreThreadTimeOut(true);
        return new LoopCache(compiler);
    }

    /** Returns a cache for tests, which generates each loop at its first request and does not wait for the JIT compiler. */
    public static LoopCache createImmediateCache() {
        return new LoopCache(null);
    }

    public Entry getEntry(VectorProgram program) {
        return entries.get(program, Entry::new);
    }

    /** One program's loop, or its progress toward one. */
    public final class Entry {
        private final VectorProgram program;
        private final AtomicLong requestedRowCount = new AtomicLong();
        private final AtomicBoolean isPending = new AtomicBoolean();
        private volatile long requiredRowCount = COMPILATION_ROW_COUNT;
        private volatile @Nullable VectorLoop loop;

        private Entry(VectorProgram program) {
            this.program = program;
            loop = compiler == null ? LoopEmitter.generateLoop(program) : null;
        }

        /** Returns null until the loop is compiled. */
        public @Nullable VectorLoop findLoop() {
            return loop;
        }

        /** Records that a scan has processed {@code rowCount} rows for which it would have used the loop. */
        public void requestLoop(long rowCount) {
            if (compiler != null
                    && loop == null
                    && requestedRowCount.addAndGet(rowCount) >= requiredRowCount
                    && pendingCount.get() < MAXIMUM_PENDING_COUNT
                    && isPending.compareAndSet(false, true)) {
                pendingCount.incrementAndGet();
                compiler.execute(this::compileLoop);
            }
        }

        private void compileLoop() {
            try {
                VectorLoop generated = LoopEmitter.generateLoop(program);
                if (new LoopWarmUp(program, generated).waitUntilCompiled(COMPILATION_TIMEOUT)) {
                    loop = generated;
                }

            } finally {
                requiredRowCount = RETRY_FACTOR * requestedRowCount.get();
                pendingCount.decrementAndGet();
                isPending.set(loop != null);
            }
        }
    }
}
