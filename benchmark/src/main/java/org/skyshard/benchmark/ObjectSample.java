package org.skyshard.benchmark;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The objects that interactive queries ask for, by popularity. They follow the sky's density, so they include the bulge. */
record ObjectSample(List<SampledObject> objects) {
    private static final int MAX_SIZE = 500_000;

    record SampledObject(long id, double ra, double dec, int detectionCount) {}

    static ObjectSample fetchSample(Coordinators coordinators, long objectCount, long seed) {
        Random random = new Random(seed);
        long modulus = objectCount <= MAX_SIZE
                ? 1
                : BigInteger.valueOf(objectCount / MAX_SIZE).nextProbablePrime().longValueExact();
        String sql = "SELECT object_id, ra, dec, detection_count FROM object WHERE MOD(object_id, " + modulus + ") = "
                + random.nextLong(modulus);
        List<SampledObject> objects = new ArrayList<>();
        for (List<@Nullable String> row : coordinators.sendRequest(Duration.ZERO, client -> client.fetchRows(sql))) {
            objects.add(new SampledObject(
                    Long.parseLong(row.get(0)),
                    Double.parseDouble(row.get(1)),
                    Double.parseDouble(row.get(2)),
                    Integer.parseInt(row.get(3))));
        }
        if (objects.isEmpty()) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "no object matches the sample query: " + sql);
        }
        objects.sort(Comparator.comparingLong(SampledObject::id));
        Collections.shuffle(objects, random);
        return new ObjectSample(objects);
    }

    SampledObject drawObject(RandomGenerator random) {
        return objects.get(Zipf.drawIndex(objects.size(), random));
    }
}
