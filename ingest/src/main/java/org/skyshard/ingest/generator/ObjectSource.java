package org.skyshard.ingest.generator;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.ingest.proto.GeneratorOptions;

/** The rows of the object table for a list of objects. */
final class ObjectSource implements BatchSource {
    private static final ColumnVector CLASSES = RowWriter.createStrings(HollisSchema.CLASSES);
    private static final int STAR = 0;
    private static final int GALAXY = 1;
    private static final int QUASAR = 2;
    private static final int UNKNOWN = 3;
    /** Each band's magnitude relative to r, for a color of 1. */
    private static final double[] COLOR_SLOPES = {3.5, 1.8, 0, -0.9, -1.4, -1.7};

    private static final double[] NULL_FRACTIONS = {0.10, 0.02, 0.02, 0.02, 0.02, 0.10};
    private static final double LOG_FLUX_PER_MAGNITUDE = -0.921034;

    private final ObjectList objects;
    private final ObjectIds ids;
    private final ObjectModel model;
    private final KeyedRandom random;
    private final boolean isDeep;
    private int nextObject;

    ObjectSource(GeneratorOptions options, ObjectIds ids, ObjectList objects) {
        this.objects = objects;
        this.ids = ids;
        isDeep = options.getDeep();
        model = new ObjectModel(options);
        random = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.OBJECTS);
    }

    @Override
    public @Nullable Batch readBatch() {
        int rowCount = Math.min(Batch.TARGET_ROW_COUNT, objects.getCount() - nextObject);
        if (rowCount == 0) {
            return null;
        }
        RowWriter row = new RowWriter(isDeep ? HollisSchema.DEEP_OBJECT : HollisSchema.OBJECT, rowCount);
        for (int end = nextObject + rowCount; nextObject < end; nextObject++) {
            writeObject(row, objects.getOrdinal(nextObject), objects.getPosition(nextObject));
        }
        return row.build();
    }

    private void writeObject(RowWriter row, long ordinal, SkyPosition position) {
        double planeDistance = Math.abs(SkyFrame.GALACTIC.getLatitude(SkyFrame.ICRS, position.ra(), position.dec()));
        random.seek(ordinal);
        ObjectModel.Variability variability = model.findVariability(ordinal);
        int objectClass = variability == null ? drawClass(planeDistance) : STAR;
        boolean isGalaxy = objectClass == GALAXY;
        row.addLong(ObjectIds.toId(ids.getKey(ids.getRank(ordinal))));
        row.addDouble(position.ra());
        row.addDouble(position.dec());
        row.addDouble(random.nextLogNormal(-3, 0.6));
        row.addDouble(random.nextLogNormal(-3, 0.6));
        row.addDouble(random.nextLaplace(6), isGalaxy);
        row.addDouble(random.nextLaplace(6), isGalaxy);
        row.addDouble(random.nextNormal(random.nextLogNormal(-1, 1.2), 0.3), isGalaxy);
        row.addDouble(random.nextLogNormal(-1.2, 0.5), isGalaxy);
        writeFluxes(row, model.getFlux(ordinal), isGalaxy);
        row.addDouble(isGalaxy != random.nextBoolean(0.05) ? 1 : 0, random.nextBoolean(0.03));
        boolean lacksShape = random.nextBoolean(0.05);
        row.addDouble(random.nextLogNormal(1.3, 0.4), lacksShape);
        row.addDouble(random.nextLogNormal(1.3, 0.4), lacksShape);
        row.addDouble(random.nextNormal(0, 0.6), lacksShape);
        // A gamma variate of shape 2.5.
        double normal = random.nextNormal(0, 1);
        row.addDouble(
                0.35 * (random.nextExponential(1) + random.nextExponential(1) + normal * normal / 2),
                objectClass == STAR);
        row.addDouble(random.nextLogNormal(-2.8, 0.6), objectClass == STAR);
        row.addDouble(random.nextLogNormal(-3.5, 0.4) + 1.5 * StrictMath.exp(-planeDistance / 4));
        row.addString(CLASSES, objectClass);
        row.addLong(random.nextFlags(0.15));
        row.addBoolean(random.nextBoolean(0.9));
        row.addLong(model.getDetectionCount(ordinal));
        row.addLong(Math.min(89, (long) ((position.dec() + 90) / 2)) * 180 + (long) (position.ra() / 2));
        if (isDeep) {
            row.addDouble(variability == null ? 0 : variability.periodDays(), variability == null);
        }
        row.finishRow();
    }

    private int drawClass(double planeDistance) {
        if (random.nextBoolean(0.25 + 0.65 * StrictMath.exp(-planeDistance / 12))) {
            return STAR;
        }
        return random.nextBoolean(0.9) ? GALAXY : random.nextBoolean(0.4) ? QUASAR : UNKNOWN;
    }

    private void writeFluxes(RowWriter row, double referenceFlux, boolean isGalaxy) {
        double color = random.nextNormal(0.35, 0.3);
        for (int band = 0; band < COLOR_SLOPES.length; band++) {
            double flux = referenceFlux
                    * StrictMath.exp(LOG_FLUX_PER_MAGNITUDE * random.nextNormal(COLOR_SLOPES[band] * color, 0.1));
            double error = Math.sqrt(150 + flux / 2) * random.nextLogNormal(0, 0.15);
            boolean isMissing = random.nextBoolean(NULL_FRACTIONS[band]);
            row.addDouble(random.nextBoolean(0.001) ? 0 : random.nextNormal(flux, error), isMissing);
            row.addDouble(error, isMissing);
            row.addDouble(
                    random.nextNormal(isGalaxy ? flux * (1 + random.nextExponential(0.6)) : flux, error), isMissing);
            row.addDouble(1.3 * error, isMissing);
        }
    }
}
