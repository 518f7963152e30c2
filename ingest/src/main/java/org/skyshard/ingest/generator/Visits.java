package org.skyshard.ingest.generator;

import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.ingest.proto.GeneratorOptions;

/** The visit table, in time order; visit i has the ID i + 1. Thread-safe. */
final class Visits {
    private static final ColumnVector BANDS = RowWriter.createStrings(HollisSchema.BANDS);
    private static final double[] CUMULATIVE_BAND_FRACTIONS = {0.07, 0.16, 0.38, 0.60, 0.80, 1};
    private static final double FIRST_MJD = 60800;
    private static final double SURVEY_DAYS = 3650;

    private final long seed;
    private final byte[] bands;
    private final double[] dates;
    private final @Nullable VisitSchedule schedule;

    Visits(GeneratorOptions options, ObjectPositions positions) {
        seed = options.getSeed();
        bands = new byte[options.getVisitCount()];
        dates = new double[bands.length];
        KeyedRandom random = new KeyedRandom(seed, KeyedRandom.Purpose.VISITS).seek(-1);
        for (int visit = 0; visit < bands.length; visit++) {
            dates[visit] = FIRST_MJD + SURVEY_DAYS * (visit + random.nextUniform()) / bands.length;
            for (double draw = random.nextUniform(); draw >= CUMULATIVE_BAND_FRACTIONS[bands[visit]]; ) {
                bands[visit]++;
            }
        }
        schedule = options.getDeep() ? createSchedule(options, positions, random, bands) : null;
        if (schedule != null) {
            for (int visit = 0; visit < dates.length; visit++) {
                dates[visit] = FIRST_MJD + schedule.getDay(visit);
            }
        }
    }

    private static VisitSchedule createSchedule(
            GeneratorOptions options, ObjectPositions positions, KeyedRandom random, byte[] bands) {
        return new VisitSchedule(
                new SurveyFields(options), positions, random, visit -> HollisSchema.BANDS.get(bands[visit]));
    }

    /** Returns null unless the catalog is deep. */
    @Nullable
    VisitSchedule getSchedule() {
        return schedule;
    }

    /** Returns a visit for a detection. The last 1% of the visits have none. */
    int drawVisit(KeyedRandom random) {
        return random.nextInt(bands.length - bands.length / 100);
    }

    BytesDictionary getBandDictionary() {
        return ((BytesColumn) BANDS).dictionary();
    }

    /** Returns a code in {@link #getBandDictionary}. */
    int getBandCode(int visit) {
        return ((BytesColumn) BANDS).codes()[bands[visit]];
    }

    String getBand(int visit) {
        return HollisSchema.BANDS.get(bands[visit]);
    }

    double getDate(int visit) {
        return dates[visit];
    }

    BatchSource openRows() {
        Iterator<Batch> batches = IntStream.iterate(
                        0, first -> first < bands.length, first -> first + Batch.TARGET_ROW_COUNT)
                .mapToObj(this::createBatch)
                .iterator();
        return () -> batches.hasNext() ? batches.next() : null;
    }

    private Batch createBatch(int firstVisit) {
        int rowCount = Math.min(Batch.TARGET_ROW_COUNT, bands.length - firstVisit);
        RowWriter row = new RowWriter(HollisSchema.VISIT, rowCount);
        KeyedRandom random = new KeyedRandom(seed, KeyedRandom.Purpose.VISITS);
        for (int visit = firstVisit; visit < firstVisit + rowCount; visit++) {
            random.seek(visit);
            row.addLong(visit + 1L);
            row.addString(BANDS, bands[visit]);
            row.addDouble(dates[visit]);
            SkyPosition center = schedule != null
                    ? schedule.getCenter(visit)
                    : new SkyPosition(
                            360 * random.nextUniform(), Math.toDegrees(StrictMath.asin(2 * random.nextUniform() - 1)));
            row.addDouble(center.ra());
            row.addDouble(center.dec());
            row.addDouble(random.nextBoolean(0.5) ? 15 : 30);
            row.addDouble(1 + random.nextExponential(0.25));
            row.addDouble(random.nextLogNormal(-0.2, 0.25));
            row.addDouble(random.nextNormal(20.5, 1));
            row.addDouble(random.nextNormal(31.5, 0.3));
            row.finishRow();
        }
        return row.build();
    }
}
