package org.skyshard.ingest.generator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.proto.GeneratorOptions;

/** The rows of the detection table for a chunk's objects: children in parent order, then orphans by parent ID. */
final class DetectionSource implements BatchSource {
    /**
     * Detections near one object that have one parent ID, with serial numbers from {@code firstSerial}.
     *
     * @param scheduledVisits the visit of each detection, or null unless the catalog is deep
     */
    private record Series(int object, long parentId, int firstSerial, int count, int @Nullable [] scheduledVisits) {}

    /** Sorts after every ID. */
    private static final long NULL_ID = Long.MAX_VALUE;

    private static final long FIRST_DETECTION_ID = 100_000_000_000_000_000L;
    private static final int SERIAL_BITS = 13;
    private static final int DEEP_SERIAL_BITS = 15;
    private static final int UNKNOWN_PARENT_SERIAL_COUNT = 64;
    private static final double SCATTER_DEGREES = 0.3 / 3600;
    /** Closer to a pole than this declination, offsets are applied in the polar plane. */
    private static final double POLAR_DECLINATION = 89.9;

    private final ObjectList objects;
    private final ObjectIds ids;
    private final Visits visits;
    private final ObjectModel model;
    private final KeyedRandom random;
    private final KeyedRandom epochRandom;
    private final int serialBits;
    private final int[] offsets;
    private final List<Series> orphans = new ArrayList<>();
    private int nextSeries;

    DetectionSource(GeneratorOptions options, ObjectIds ids, Visits visits, ObjectList objects) {
        this.objects = objects;
        this.ids = ids;
        this.visits = visits;
        model = new ObjectModel(options);
        random = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.DETECTIONS);
        epochRandom = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.EPOCHS);
        serialBits = options.getDeep() ? DEEP_SERIAL_BITS : SERIAL_BITS;
        int firstOrphanSerial =
                options.getDeep() ? ObjectModel.MAXIMUM_DEEP_DETECTION_COUNT : ObjectModel.MAXIMUM_DETECTION_COUNT;
        offsets = new int[objects.getCount() + 1];
        for (int object = 0; object < objects.getCount(); object++) {
            long ordinal = objects.getOrdinal(object);
            offsets[object + 1] = Math.addExact(offsets[object], model.getDetectionCount(ordinal));
            if (model.getUnknownParentCount(ordinal) > 0) {
                long parentId = ObjectIds.toId(ids.getUnusedKey(ids.getRank(ordinal)));
                addOrphans(object, parentId, firstOrphanSerial, model.getUnknownParentCount(ordinal));
            }
            if (model.getNullParentCount(ordinal) > 0) {
                addOrphans(
                        object,
                        NULL_ID,
                        firstOrphanSerial + UNKNOWN_PARENT_SERIAL_COUNT,
                        model.getNullParentCount(ordinal));
            }
        }
        Comparator<Series> order = Comparator.comparingLong(Series::parentId);
        orphans.sort(
                options.getDeep()
                        ? order.thenComparing(
                                series -> requireNonNull(series.scheduledVisits())[0],
                                Comparator.comparing(visits::getBand).thenComparingDouble(visits::getDate))
                        : order);
    }

    /** In a deep catalog each orphan is a series, so that those of different objects can be sorted by band and date. */
    private void addOrphans(int object, long parentId, int firstSerial, int count) {
        int seriesLength = visits.getSchedule() == null ? count : 1;
        for (int serial = firstSerial; serial < firstSerial + count; serial += seriesLength) {
            orphans.add(createSeries(object, parentId, serial, seriesLength));
        }
    }

    private Series createSeries(int object, long parentId, int firstSerial, int count) {
        VisitSchedule schedule = visits.getSchedule();
        long ordinal = objects.getOrdinal(object);
        int[] scheduledVisits = schedule == null
                ? null
                : schedule.drawVisits(
                        ordinal,
                        objects.getIndex(object),
                        count,
                        epochRandom.seek(ordinal << serialBits | firstSerial));
        return new Series(object, parentId, firstSerial, count, scheduledVisits);
    }

    /** See {@link org.skyshard.common.chunk.ChunkData#getChildOffsets}. */
    int[] getOffsets() {
        return offsets;
    }

    @Override
    public @Nullable Batch readBatch() {
        List<Series> batchSeries = new ArrayList<>();
        int rowCount = 0;
        while (rowCount < Batch.TARGET_ROW_COUNT && nextSeries < objects.getCount() + orphans.size()) {
            batchSeries.add(getSeries(nextSeries++));
            rowCount += batchSeries.getLast().count();
        }
        if (rowCount == 0) {
            return null;
        }
        Rows rows = new Rows(rowCount);
        batchSeries.forEach(rows::addSeries);
        return rows.toBatch();
    }

    private Series getSeries(int index) {
        if (index >= objects.getCount()) {
            return orphans.get(index - objects.getCount());
        }
        long parentId = ObjectIds.toId(ids.getKey(ids.getRank(objects.getOrdinal(index))));
        return createSeries(index, parentId, 0, offsets[index + 1] - offsets[index]);
    }

    /** One batch, filled through plain arrays because this table has 98% of the rows. */
    private final class Rows {
        private final long[] detectionIds;
        private final long[] parentIds;
        private final long[] parentNulls;
        private final int[] visitIds;
        private final int[] bands;
        private final double[] dates;
        private final double[] ras;
        private final double[] decs;
        /** The REAL columns from psf_flux to y. */
        private final float[][] reals;

        private final int[] detectors;
        private final int[] flags;
        private boolean hasNullParent;
        private int row;

        Rows(int rowCount) {
            detectionIds = new long[rowCount];
            parentIds = new long[rowCount];
            parentNulls = Bitmaps.allocate(rowCount);
            visitIds = new int[rowCount];
            bands = new int[rowCount];
            dates = new double[rowCount];
            ras = new double[rowCount];
            decs = new double[rowCount];
            reals = new float[8][rowCount];
            detectors = new int[rowCount];
            flags = new int[rowCount];
        }

        void addSeries(Series series) {
            long ordinal = objects.getOrdinal(series.object());
            long firstKey = ordinal << serialBits | series.firstSerial();
            SkyPosition position = objects.getPosition(series.object());
            double raScatter = SCATTER_DEGREES / DegreeMath.cos(position.dec());
            double meanFlux = model.getFlux(ordinal);
            double amplitude = random.seek(firstKey).nextBoolean(0.02) ? 0.1 + 0.7 * random.nextUniform() : 0;
            int[] scheduledVisits = series.scheduledVisits();
            ObjectModel.Variability variability = model.findVariability(ordinal);
            for (int serial = 0; serial < series.count(); serial++, row++) {
                detectionIds[row] = FIRST_DETECTION_ID + firstKey + serial;
                parentIds[row] = series.parentId();
                if (series.parentId() == NULL_ID) {
                    Bitmaps.set(parentNulls, row);
                    hasNullParent = true;
                }
                int visit = scheduledVisits == null ? visits.drawVisit(random) : scheduledVisits[serial];
                visitIds[row] = visit + 1;
                bands[row] = visits.getBandCode(visit);
                dates[row] = visits.getDate(visit);
                scatterPosition(position, raScatter);
                double relativeFlux = 1;
                if (variability != null) {
                    relativeFlux = variability.getRelativeFlux(dates[row]);
                } else if (scheduledVisits == null && amplitude != 0) {
                    relativeFlux += amplitude * DegreeMath.sin(360 * random.nextUniform());
                }
                drawMeasurements(meanFlux * relativeFlux);
            }
        }

        private void scatterPosition(SkyPosition position, double raScatter) {
            if (Math.abs(position.dec()) < POLAR_DECLINATION) {
                ras[row] = DegreeMath.normalizeLongitude(random.nextNormal(position.ra(), raScatter));
                decs[row] = random.nextNormal(position.dec(), SCATTER_DEGREES);
                return;
            }
            double poleDistance = 90 - Math.abs(position.dec());
            double x = random.nextNormal(poleDistance * DegreeMath.cos(position.ra()), SCATTER_DEGREES);
            double y = random.nextNormal(poleDistance * DegreeMath.sin(position.ra()), SCATTER_DEGREES);
            ras[row] = DegreeMath.normalizeLongitude(Math.toDegrees(StrictMath.atan2(y, x)));
            decs[row] = Math.copySign(90 - Math.sqrt(x * x + y * y), position.dec());
        }

        private void drawMeasurements(double flux) {
            double error =
                    random.nextBoolean(0.01) ? Double.NaN : Math.sqrt(4000 + 2 * flux) * random.nextLogNormal(0, 0.2);
            reals[0][row] = (float) random.nextNormal(flux, error);
            reals[1][row] = (float) error;
            reals[2][row] = (float) random.nextNormal(flux, 1.5 * error);
            reals[3][row] = (float) (1.5 * error);
            reals[4][row] = (float) random.nextLogNormal(6, 0.5);
            reals[5][row] = (float) random.nextLogNormal(-0.2, 0.2);
            reals[6][row] = (float) (4000 * random.nextUniform());
            reals[7][row] = (float) (4000 * random.nextUniform());
            detectors[row] = random.nextInt(189);
            flags[row] = random.nextFlags(0.10);
        }

        Batch toBatch() {
            List<ColumnVector> columns = new ArrayList<>(List.of(
                    new LongColumn(detectionIds, null),
                    new LongColumn(parentIds, hasNullParent ? parentNulls : null),
                    new IntColumn(visitIds, null),
                    new BytesColumn(bands, visits.getBandDictionary()),
                    new DoubleColumn(dates),
                    new DoubleColumn(ras),
                    new DoubleColumn(decs)));
            Arrays.stream(reals).map(FloatColumn::new).forEach(columns::add);
            columns.add(new IntColumn(detectors, null));
            columns.add(new IntColumn(flags, null));
            return new Batch(row, columns);
        }
    }
}
