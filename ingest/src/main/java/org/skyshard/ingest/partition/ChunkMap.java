package org.skyshard.ingest.partition;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.Healpix;
import org.skyshard.storage.release.ReleaseManifest;

/** HEALPix cells of mixed orders that tile the sky; a chunk's ID is its rank. Indexes are of order 29. Immutable. */
public final class ChunkMap {
    public static final long INDEX_COUNT = Healpix.getCellCount(Healpix.MAX_ORDER);

    private static final long EVEN_BITS = 0x5555555555555555L;
    /** Opposite edges of any cell are at least 39.4 degrees / 2^order apart; this leaves some slack. */
    private static final double MINIMUM_INDEX_WIDTH_DEGREES = 36.0 / (1 << Healpix.MAX_ORDER);
    /** The overlap may hold rows up to about this fraction of the margin beyond the margin. */
    private static final double MARGIN_SLACK = 0.25;

    private final long[] starts;

    /** {@code starts} holds each chunk's first index, ascending from 0. */
    public ChunkMap(long[] starts) {
        this.starts = starts.clone();
    }

    public static ChunkMap fromManifest(ReleaseManifest manifest) {
        return new ChunkMap(manifest.listChunkStarts());
    }

    public List<Long> getStarts() {
        return LongArrayList.wrap(starts.clone());
    }

    public int getChunkCount() {
        return starts.length;
    }

    public long getStart(int chunk) {
        return starts[chunk];
    }

    public long getEnd(int chunk) {
        return chunk + 1 == starts.length ? INDEX_COUNT : starts[chunk + 1];
    }

    public int getOrder(int chunk) {
        return Healpix.MAX_ORDER - getShift(chunk) / 2;
    }

    public long getCell(int chunk) {
        return starts[chunk] >>> getShift(chunk);
    }

    public int findChunk(long index) {
        int position = Arrays.binarySearch(starts, index);
        return position >= 0 ? position : -position - 2;
    }

    /** Visits every other chunk within {@code margin} degrees of a position, whose index is {@code index}. */
    public void visitOverlapChunks(double ra, double dec, long index, double margin, IntConsumer visitor) {
        int ownChunk = findChunk(index);
        if (margin == 0 || isInterior(index, ownChunk, margin)) {
            return;
        }
        Cone cone = new Cone(ra, dec, margin);
        for (int cell = 0; cell < Healpix.BASE_CELL_COUNT; cell++) {
            visitIntersectingChunks(cone, 0, cell, ownChunk, visitor);
        }
    }

    /** Returns true if the cone intersects the chunk, and false if it misses by more than a fraction of its radius. */
    public boolean mayIntersect(Cone cone, int chunk) {
        int order = getOrder(chunk);
        int depth = 0;
        while (order + depth < Healpix.MAX_ORDER
                && Healpix.getCellRadius(order + depth) > MARGIN_SLACK * cone.radius()) {
            depth++;
        }
        return Healpix.mayIntersect(cone, order, getCell(chunk), depth);
    }

    private void visitIntersectingChunks(Cone cone, int order, long cell, int ownChunk, IntConsumer visitor) {
        int chunk = findChunk(Healpix.getFirstIndex(order, cell));
        if (getOrder(chunk) == order) {
            if (chunk != ownChunk && mayIntersect(cone, chunk)) {
                visitor.accept(chunk);
            }
        } else if (Healpix.mayIntersect(cone, order, cell, 0)) {
            for (int child = 0; child < 4; child++) {
                visitIntersectingChunks(cone, order + 1, 4 * cell + child, ownChunk, visitor);
            }
        }
    }

    /** Returns true only if the index is farther than the margin from every edge of its chunk. */
    private boolean isInterior(long index, int chunk, double margin) {
        long offset = index - starts[chunk];
        long x = Long.compress(offset, EVEN_BITS);
        long y = Long.compress(offset, EVEN_BITS << 1);
        long last = (1L << getShift(chunk) / 2) - 1;
        return Math.min(Math.min(x, y), last - Math.max(x, y)) * MINIMUM_INDEX_WIDTH_DEGREES > margin;
    }

    private int getShift(int chunk) {
        return Long.numberOfTrailingZeros(getEnd(chunk) - starts[chunk]);
    }
}
