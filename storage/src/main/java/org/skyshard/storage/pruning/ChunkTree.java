package org.skyshard.storage.pruning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.sky.Sphere;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;

/**
 * A tree of circles that bound one table's actual positions. A node covers consecutive chunks, which HEALPix order keeps
 * close together, and is centered on the middle one. An outlying row enlarges only its own chunk's ancestors.
 */
final class ChunkTree {
    private static final int FANOUT_BITS = 2;
    /** Testing subcells this many orders down removes most chunks that only their bounding circle selects. */
    private static final int REFINEMENT_DEPTH = 4;

    private static final double EMPTY = -1;

    /** The cells of all chunks, shared by the tables' trees. */
    record Cells(int[] orders, long[] indexes, double[] ras, double[] decs) {
        Cells(int chunkCount) {
            this(new int[chunkCount], new long[chunkCount], new double[chunkCount], new double[chunkCount]);
        }

        void setCell(ChunkEntry chunk) {
            SkyPosition center = Healpix.getCenter(chunk.getOrder(), chunk.getCell());
            orders[chunk.getId()] = chunk.getOrder();
            indexes[chunk.getId()] = chunk.getCell();
            ras[chunk.getId()] = center.ra();
            decs[chunk.getId()] = center.dec();
        }
    }

    /** Collects the bounds of the chunks in which the table has rows. */
    static final class Builder {
        private final Cells cells;
        private final double[] displacements;
        private final double[] orphanRadii;

        Builder(Cells cells) {
            this.cells = cells;
            displacements = new double[cells.orders.length];
            Arrays.fill(displacements, EMPTY);
            orphanRadii = displacements.clone();
        }

        void setBounds(int chunkId, ChunkTableEntry part) {
            displacements[chunkId] =
                    part.getOrphanCount() < part.getRows().getRowCount() ? part.getDisplacement() : EMPTY;
            orphanRadii[chunkId] = part.getOrphanCount() > 0 ? part.getOrphanRadius() : EMPTY;
        }

        ChunkTree build() {
            return new ChunkTree(cells, displacements, orphanRadii);
        }
    }

    private final Cells cells;
    private final double[] displacements;
    private final double[] orphanRadii;
    /** The radii of the nodes at each level; level 0 has one node for each chunk. */
    private final List<double[]> levels = new ArrayList<>();

    private ChunkTree(Cells cells, double[] displacements, double[] orphanRadii) {
        this.cells = cells;
        this.displacements = displacements;
        this.orphanRadii = orphanRadii;
        double[] leaves = orphanRadii.clone();
        for (int chunk = 0; chunk < leaves.length; chunk++) {
            if (displacements[chunk] >= 0) {
                leaves[chunk] =
                        Math.max(leaves[chunk], Healpix.getCellRadius(cells.orders[chunk]) + displacements[chunk]);
            }
        }
        levels.add(leaves);
        while (levels.getLast().length > 1) {
            levels.add(computeRadii(levels.size(), leaves));
        }
    }

    /** Returns the total area by which the chunks' circles exceed those of their cells, as a multiple of the sky's. */
    double computeExcessCoverage() {
        double[] leaves = levels.getFirst();
        double coverage = 0;
        for (int chunk = 0; chunk < leaves.length; chunk++) {
            double cellRadius = Healpix.getCellRadius(cells.orders[chunk]);
            coverage += leaves[chunk] > cellRadius ? getSkyFraction(leaves[chunk]) - getSkyFraction(cellRadius) : 0;
        }
        return coverage;
    }

    private static double getSkyFraction(double radius) {
        double sine = DegreeMath.sin(Math.min(180, radius) / 2);
        return sine * sine;
    }

    /** May add chunks without rows. */
    void collectChunks(SkyRegion region, RoaringBitmap chunks) {
        collectChunks(region, levels.size() - 1, 0, chunks);
    }

    private void collectChunks(SkyRegion region, int level, int node, RoaringBitmap chunks) {
        double[] radii = levels.get(level);
        if (node >= radii.length || radii[node] < 0) {
            return;
        }
        int center = getCenterChunk(level, node);
        SkyRegion.Relation relation = region.relateCircle(cells.ras[center], cells.decs[center], radii[node]);
        if (relation == SkyRegion.Relation.CONTAINED) {
            chunks.add((long) node << FANOUT_BITS * level, (long) getEndChunk(level, node));
        } else if (relation == SkyRegion.Relation.UNDECIDED && level > 0) {
            for (int child = node << FANOUT_BITS; child < node + 1 << FANOUT_BITS; child++) {
                collectChunks(region, level - 1, child, chunks);
            }
        } else if (relation == SkyRegion.Relation.UNDECIDED && mayHoldRow(region, node)) {
            chunks.add(node);
        }
    }

    private boolean mayHoldRow(SkyRegion region, int chunk) {
        if (orphanRadii[chunk] >= 0 && region.mayIntersect(cells.ras[chunk], cells.decs[chunk], orphanRadii[chunk])) {
            return true;
        }
        return displacements[chunk] >= 0
                && Healpix.mayIntersect(
                        region.pad(displacements[chunk]), cells.orders[chunk], cells.indexes[chunk], REFINEMENT_DEPTH);
    }

    private double[] computeRadii(int level, double[] leaves) {
        double[] radii = new double[Math.ceilDiv(levels.getLast().length, 1 << FANOUT_BITS)];
        Arrays.fill(radii, EMPTY);
        for (int chunk = 0; chunk < leaves.length; chunk++) {
            int node = chunk >>> FANOUT_BITS * level;
            int center = getCenterChunk(level, node);
            if (leaves[chunk] >= 0) {
                double distance =
                        Sphere.getDistance(cells.ras[center], cells.decs[center], cells.ras[chunk], cells.decs[chunk]);
                radii[node] = Math.max(radii[node], distance + leaves[chunk]);
            }
        }
        return radii;
    }

    private int getCenterChunk(int level, int node) {
        return ((node << FANOUT_BITS * level) + getEndChunk(level, node)) >>> 1;
    }

    private int getEndChunk(int level, int node) {
        return Math.min(cells.orders.length, node + 1 << FANOUT_BITS * level);
    }
}
