package org.skyshard.exchange.partial;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Partial;

/**
 * Combines the descriptions of partial files. One process names the files of one query {@code SERIES.NUMBER}, so a single
 * {@link Partial} can list any number of them as a compressed set.
 */
public final class Partials {
    /** The heap that an inline partial occupies on its owner, apart from its payload. */
    public static final int INLINE_OVERHEAD_BYTES = 512;

    /** In the name of a file, ends the ID of the query that holds it, if another query reads it. */
    static final char OWNER_SEPARATOR = '/';

    private Partials() {}

    static String createName(String series, int number) {
        return series + "." + number;
    }

    private static String getSeries(Partial partial) {
        return partial.getName().substring(0, partial.getName().lastIndexOf('.'));
    }

    private static RoaringBitmap getFileNumbers(Partial partial) {
        String name = partial.getName();
        return partial.getFileNumbers().isEmpty()
                ? RoaringBitmap.bitmapOf(Integer.parseInt(name.substring(name.lastIndexOf('.') + 1)))
                : UnitSets.decode(partial.getFileNumbers());
    }

    /** Returns a description by which another query reads a partial of query {@code ownerId}. */
    public static Partial qualifyPartial(Partial partial, String ownerId) {
        return partial.getHolderId().isEmpty()
                ? partial
                : partial.toBuilder()
                        .setName(ownerId + OWNER_SEPARATOR + partial.getName())
                        .clearReplicas()
                        .addAllReplicas(
                                Lists.transform(partial.getReplicasList(), replica -> qualifyPartial(replica, ownerId)))
                        .build();
    }

    /** Returns the size of the rows without compression. */
    public static long getDecodedByteCount(Partial partial) {
        return Math.max(partial.getByteCount(), partial.getDecodedByteCount());
    }

    /** Returns the names of the files whose concatenation is the payload. */
    public static List<String> listFileNames(Partial partial) {
        // A checkpoint of version 0.1.0 names partials without a series.
        if (partial.getFileNumbers().isEmpty()) {
            return List.of(partial.getName());
        }
        String series = getSeries(partial);
        return getFileNumbers(partial).stream()
                .mapToObj(number -> createName(series, number))
                .toList();
    }

    /** Returns true if the partials, and their replicas pairwise, belong to one series. */
    public static boolean areMergeable(Partial first, Partial second) {
        return getSeries(first).equals(getSeries(second))
                && Lists.transform(first.getReplicasList(), Partials::getSeries)
                        .equals(Lists.transform(second.getReplicasList(), Partials::getSeries));
    }

    /** Returns the union of two mergeable partials of one stage, under the name of {@code first}. */
    public static Partial mergePartials(Partial first, Partial second) {
        RoaringBitmap numbers = RoaringBitmap.or(getFileNumbers(first), getFileNumbers(second));
        RoaringBitmap units = RoaringBitmap.or(UnitSets.decode(first.getUnits()), UnitSets.decode(second.getUnits()));
        numbers.runOptimize();
        Partial.Builder merged = first.toBuilder();
        if (!second.getRoutedChunks().isEmpty()) {
            merged.setRoutedChunks(UnitSets.encode(RoaringBitmap.or(
                    UnitSets.decode(first.getRoutedChunks()), UnitSets.decode(second.getRoutedChunks()))));
        }
        return merged.setFileNumbers(UnitSets.encode(numbers))
                .setUnits(UnitSets.encode(units))
                .setRowCount(first.getRowCount() + second.getRowCount())
                .setByteCount(first.getByteCount() + second.getByteCount())
                .setExpandedByteCount(first.getExpandedByteCount() + second.getExpandedByteCount())
                .setWideRowBytes(Math.max(first.getWideRowBytes(), second.getWideRowBytes()))
                .setRowChecksum(first.getRowChecksum() + second.getRowChecksum())
                .setExecutionNanos(first.getExecutionNanos() + second.getExecutionNanos())
                .setPartitionCount(Math.max(first.getPartitionCount(), second.getPartitionCount()))
                .clearReplicas()
                .addAllReplicas(Streams.zip(
                                first.getReplicasList().stream(),
                                second.getReplicasList().stream(),
                                Partials::mergePartials)
                        .toList())
                .build();
    }
}
