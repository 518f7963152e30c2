package org.skyshard.ingest.reader.page;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import com.github.luben.zstd.util.Native;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.Snappy;

/**
 * Loads the native libraries of Zstandard, Snappy and Brotli. Each would otherwise be unpacked at its first use, in a class initializer
 * that the JVM never repeats, so a directory that is full at that moment would disable the codec until a restart.
 */
public final class NativeCodecs {
    private static final Logger LOG = LoggerFactory.getLogger(NativeCodecs.class);
    private static final String TEMPORARY_DIRECTORY_PROPERTY = "java.io.tmpdir";
    private static final String ZSTD_DIRECTORY_PROPERTY = "ZstdTempFolder";

    private NativeCodecs() {}

    /** Uses Java's temporary directory, or else {@code dataDirectory}. Call this before other threads use temporary files. */
    public static void loadLibraries(Path dataDirectory) {
        String temporaryDirectory = System.getProperty(TEMPORARY_DIRECTORY_PROPERTY);
        for (Path parent : List.of(Path.of(temporaryDirectory), dataDirectory)) {
            try {
                loadFrom(Files.createTempDirectory(parent, "skyshard-codecs-"));
                return;
            } catch (IOException | RuntimeException | Error e) {
                LOG.warn("cannot load the native compression libraries from {}: {}", parent, e.toString());
            } finally {
                System.setProperty(TEMPORARY_DIRECTORY_PROPERTY, temporaryDirectory);
                System.clearProperty(ZSTD_DIRECTORY_PROPERTY);
            }
        }
    }

    private static void loadFrom(Path directory) throws IOException {
        try {
            System.setProperty(TEMPORARY_DIRECTORY_PROPERTY, directory.toString());
            System.setProperty(ZSTD_DIRECTORY_PROPERTY, directory.toString());
            // Only this loader can be repeated, so it goes first and shows whether the directory is usable.
            Native.load();
            var _ = Snappy.maxCompressedLength(0);
            Brotli4jLoader.ensureAvailability();
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
