package org.skyshard.plan;

import java.util.List;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.CoordinateRange;
import org.skyshard.common.sky.Moc;
import org.skyshard.common.sky.SkyPolygon;
import org.skyshard.common.sky.SkyRegion;

/** Converts between a plan's regions and {@link SkyRegion}. */
public final class Regions {
    private Regions() {}

    public static Region encodeCells(Moc moc, double margin) {
        Region.Cells.Builder cells =
                Region.Cells.newBuilder().setOrder(moc.getOrder()).setMargin(margin);
        long previous = 0;
        for (long bound : moc.getRanges()) {
            cells.addRunLengths(bound - previous);
            previous = bound;
        }
        return Region.newBuilder().setCells(cells).build();
    }

    /** Ignores the margin. */
    public static Moc decodeCells(Region.Cells cells) {
        long[] bounds = new long[cells.getRunLengthsCount()];
        for (int index = 0; index < bounds.length; index++) {
            bounds[index] = (index == 0 ? 0 : bounds[index - 1]) + cells.getRunLengths(index);
        }
        return Moc.fromRanges(cells.getOrder(), bounds);
    }

    public static List<SkyRegion> decodeRegions(RegionUnion union) {
        return union.getRegionsList().stream().map(Regions::decodeRegion).toList();
    }

    private static SkyRegion decodeRegion(Region region) {
        Region.Cone cone = region.getCone();
        Region.CoordinateRange range = region.getRange();
        return switch (region.getKindCase()) {
            case CONE -> new Cone(cone.getRa(), cone.getDec(), cone.getRadius());
            case POLYGON ->
                new SkyPolygon(region.getPolygon().getCoordinatesList().stream()
                        .mapToDouble(Double::doubleValue)
                        .toArray());
            case RANGE ->
                new CoordinateRange(
                        range.getMinimumRa(), range.getMaximumRa(), range.getMinimumDec(), range.getMaximumDec());
            case CELLS -> decodeCells(region.getCells()).pad(region.getCells().getMargin());
            case KIND_NOT_SET -> throw new IllegalArgumentException("the region has no kind");
        };
    }
}
