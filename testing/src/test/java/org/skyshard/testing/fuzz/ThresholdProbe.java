package org.skyshard.testing.fuzz;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Records the outcomes of the comparisons that {@link ThresholdBuild} instruments, as files, so that those of every process are kept. */
public final class ThresholdProbe {
    /** Unsynchronized: a race only writes a file twice. */
    private static final boolean[] RECORDED = new boolean[1 << 12];

    private ThresholdProbe() {}

    public static boolean recordOutcome(String directory, int siteIndex, boolean outcome) {
        int index = 2 * siteIndex + (outcome ? 1 : 0);
        if (!RECORDED[index]) {
            RECORDED[index] = true;
            try {
                // Unlike a channel, this stream ignores an interrupt of the thread.
                new FileOutputStream(
                                getFile(Path.of(directory), siteIndex, outcome).toFile())
                        .close();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        return outcome;
    }

    /** Records whether {@code result}, of a minimum, maximum or clamp, is {@code bound}, and returns it. */
    public static int recordBound(String directory, int siteIndex, double bound, int result) {
        recordOutcome(directory, siteIndex, result == bound);
        return result;
    }

    public static long recordBound(String directory, int siteIndex, double bound, long result) {
        recordOutcome(directory, siteIndex, (double) result == bound);
        return result;
    }

    public static double recordBound(String directory, int siteIndex, double bound, double result) {
        recordOutcome(directory, siteIndex, result == bound);
        return result;
    }

    static List<Boolean> listOutcomes(Path directory, int siteIndex) {
        return Stream.of(false, true)
                .filter(outcome -> Files.exists(getFile(directory, siteIndex, outcome)))
                .toList();
    }

    private static Path getFile(Path directory, int siteIndex, boolean outcome) {
        return directory.resolve(siteIndex + "." + outcome);
    }
}
