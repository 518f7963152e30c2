package org.skyshard.testing.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.RestoreSystemProperties;
import org.skyshard.cluster.s3.S3Object;
import org.skyshard.cluster.s3.S3Path;
import org.skyshard.cluster.s3.S3Store;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.ingest.objectcache.BlockCache;
import org.skyshard.testing.s3.S3Proxy.Fault;

@RestoreSystemProperties
class BlockCacheTest {
    private static final byte[] CONTENTS = new byte[2 * BlockCache.BLOCK_BYTES + 12_345];
    private static final Duration LONG_TIMEOUT = Duration.ofDays(1);

    private static S3Server store;
    private static S3Proxy proxy;
    private static S3Object object;

    private final Random random = new Random(1);
    private final AtomicLong availableBytes = new AtomicLong(1L << 40);
    private Path cacheDirectory;
    private BlockCache cache;

    @BeforeAll
    static void storeObject(@TempDir Path directory) throws IOException {
        new Random(2).nextBytes(CONTENTS);
        store = new S3Server(directory.resolve("store"));
        store.putFile("object", Files.write(directory.resolve("object"), CONTENTS));
        proxy = new S3Proxy(store.getPort());
        System.setProperty(
                "aws.sharedCredentialsFile",
                S3Server.writeCredentials(directory.resolve("credentials"), S3Server.SECRET_KEY)
                        .toString());
        S3Store.configureInstance(new Settings(Map.of("s3.endpoint", proxy.getUrl())));
        object = ((S3Path) S3Path.parsePath("s3://survey/object")).describeObject();
    }

    @AfterAll
    static void stopServers() throws IOException {
        S3Store.configureInstance(Settings.EMPTY);
        proxy.close();
        store.close();
    }

    @BeforeEach
    void createCache(@TempDir Path directory) throws IOException {
        cacheDirectory = Files.createDirectory(directory.resolve("cache"));
        cache = new BlockCache(
                S3Store.getInstance(),
                () -> cacheDirectory.resolve(UUID.randomUUID().toString()),
                availableBytes::get,
                0.25,
                Runnable::run);
        proxy.setFaults(_ -> Fault.NONE);
    }

    @Test
    void downloadsEachBlockOnce() throws IOException {
        verifyRandomRanges(300);
        assertThat(proxy.getObjectByteCount()).isEqualTo(CONTENTS.length);
    }

    @Test
    void replacesDamagedTruncatedAndMissingFiles() throws IOException {
        verifyRandomRanges(30);
        List<Path> files = MoreFiles.listFiles(cacheDirectory);
        byte[] damaged = Files.readAllBytes(files.get(0));
        for (int index = 0; index < damaged.length; index += 1000) {
            damaged[index] ^= 1;
        }
        Files.write(files.get(0), damaged);
        Files.write(files.get(1), new byte[10]);
        Files.delete(files.get(2));

        verifyRandomRanges(60);

        assertThat(MoreFiles.listFiles(cacheDirectory)).hasSize(3).doesNotContainAnyElementsOf(files);
    }

    @Test
    void readsFromTheStoreIfTheDiskFails() throws IOException {
        Files.delete(cacheDirectory);
        verifyRandomRanges(6);
    }

    @Test
    void releasesItsSpaceWhenTheDiskFills() throws IOException {
        verifyRandomRanges(3);
        availableBytes.set(100 << 20);
        cache.evictUnneededBlocks(true, LONG_TIMEOUT);
        verifyRandomRanges(6);
        assertThat(cacheDirectory).isEmptyDirectory();
    }

    @Test
    void keepsBlocksOnlyDuringALoadOrRecentReads() throws IOException {
        verifyRandomRanges(3);
        cache.evictUnneededBlocks(true, Duration.ZERO);
        cache.evictUnneededBlocks(false, LONG_TIMEOUT);
        assertThat(MoreFiles.listFiles(cacheDirectory)).hasSize(3);
        cache.evictUnneededBlocks(false, Duration.ZERO);
        assertThat(cacheDirectory).isEmptyDirectory();
        verifyRandomRanges(3);
        assertThat(MoreFiles.listFiles(cacheDirectory)).hasSize(3);
    }

    /** Reads the blocks in turn. */
    private void verifyRandomRanges(int rangeCount) throws IOException {
        for (int index = 0; index < rangeCount; index++) {
            int blockStart = index % 3 * BlockCache.BLOCK_BYTES;
            int blockEnd = Math.min(CONTENTS.length, blockStart + BlockCache.BLOCK_BYTES);
            int start = random.nextInt(blockStart, blockEnd);
            int end = Math.min(blockEnd, start + 1 + random.nextInt(1 << random.nextInt(20)));
            ByteBuffer range = ByteBuffer.allocate(end - start);
            cache.readRange(object, start, range);
            assertThat(range.hasRemaining()).isFalse();
            assertThat(range.array()).isEqualTo(Arrays.copyOfRange(CONTENTS, start, end));
        }
    }
}
