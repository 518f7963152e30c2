package org.skyshard.ingest.generator;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.skyshard.common.sky.SkyPosition;

/** The date and field of each visit of the deep profile. Visits are numbered in time order. Thread-safe. */
final class VisitSchedule {
    private static final int SEASON_COUNT = 10;
    private static final double YEAR_DAYS = 365;
    private static final double SEASON_DAYS = 220;

    private final SurveyFields fields;
    private final SkyPosition[] centers;
    private final double[] visitDays;
    private final int[] visitFields;

    /** Each field's visits, by band and then by date. */
    private final int[][] fieldVisits;

    VisitSchedule(SurveyFields fields, ObjectPositions positions, KeyedRandom random, IntFunction<String> getBand) {
        this.fields = fields;
        centers = new SkyPosition[fields.getFieldCount()];
        Arrays.setAll(centers, field -> fields.findCenter(field, positions));
        double[] days = new double[fields.visitCount()];
        int[] unsortedFields = new int[days.length];
        int scheduledCount = 0;
        for (int field = 0; field < centers.length; field++) {
            double firstDay = (YEAR_DAYS - SEASON_DAYS) * centers[field].ra() / 360;
            for (int epoch = 0; epoch < fields.getEpochCount(field); epoch++) {
                double season = SEASON_COUNT * (epoch + random.nextUniform()) / fields.getEpochCount(field);
                days[scheduledCount] = firstDay + YEAR_DAYS * Math.floor(season) + SEASON_DAYS * (season % 1);
                unsortedFields[scheduledCount++] = field;
            }
        }
        // The remaining visits are too few for a field. They point at field 0, and have no detections.
        for (int index = scheduledCount; index < days.length; index++) {
            days[index] = SEASON_COUNT * YEAR_DAYS * random.nextUniform();
        }
        int[] order = IntStream.range(0, days.length).toArray();
        DoubleArrays.radixSortIndirect(order, days, true);
        visitDays = Arrays.stream(order).mapToDouble(index -> days[index]).toArray();
        visitFields = Arrays.stream(order).map(index -> unsortedFields[index]).toArray();
        fieldVisits = new int[centers.length][];
        Arrays.setAll(fieldVisits, field -> new int[fields.getEpochCount(field)]);
        int[] epochCounts = new int[centers.length];
        for (int visit = 0; visit < order.length; visit++) {
            if (order[visit] < scheduledCount) {
                fieldVisits[visitFields[visit]][epochCounts[visitFields[visit]]++] = visit;
            }
        }
        for (int[] visits : fieldVisits) {
            IntArrays.stableSort(visits, (left, right) -> getBand.apply(left).compareTo(getBand.apply(right)));
        }
    }

    /** Returns the days since the start of the survey. */
    double getDay(int visit) {
        return visitDays[visit];
    }

    SkyPosition getCenter(int visit) {
        return centers[visitFields[visit]];
    }

    /** Returns a uniform sample of {@code count} distinct visits of an object's field, by band and then by date. */
    int[] drawVisits(long ordinal, long index, int count, KeyedRandom random) {
        int[] candidates = fieldVisits[fields.findField(ordinal, index)];
        int[] visits = new int[count];
        int selectedCount = 0;
        for (int candidate = 0; selectedCount < count; candidate++) {
            if (random.nextInt(candidates.length - candidate) < count - selectedCount) {
                visits[selectedCount++] = candidates[candidate];
            }
        }
        return visits;
    }
}
