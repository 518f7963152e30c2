package org.skyshard.common.sky;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.skyshard.common.sky.SkyRegion.Relation;

class MocTest {
    @Test
    void mergesAndIntersectsRanges() {
        Moc moc = Moc.fromRanges(2, 8, 12, -5, 4, 2, 3, 4, 6, 30, 30, 5, 8, 100, 500);
        assertThat(moc.getOrder()).isEqualTo(1);
        assertThat(moc.getRanges()).containsExactly(0, 3, 25, 48);
        assertThat(moc.createIntersection(Moc.fromRanges(2, 11, 101)).getRanges())
                .containsExactly(11, 12, 100, 101);
    }

    @Test
    void decidesACircleOnlyIfAllItsPointsAgree() {
        Random random = new Random(1);
        Multiset<Relation> relations = HashMultiset.create();
        for (int attempt = 0; attempt < 3000; attempt++) {
            int order = random.nextInt(25);
            double ra = attempt % 3 == 0 ? 90 * random.nextInt(4) : random.nextDouble(360);
            double dec = attempt % 5 == 0
                    ? 90 - Healpix.getCellRadius(order) * random.nextDouble()
                    : random.nextDouble(-90, 90);
            long cell = Healpix.getIndex(order, ra, dec);
            Moc moc = Moc.fromRanges(
                    order, random.longs(6, cell - 30, cell + 30).sorted().toArray());
            double radius = Healpix.getCellRadius(order) * Math.pow(10, random.nextDouble(-2, 0.3));
            Relation relation = moc.relateCircle(ra, dec, radius);
            relations.add(relation);
            for (int sample = 0; sample < 50 && relation != Relation.UNDECIDED; sample++) {
                double sampleRa = ra + Sphere.getRaHalfWidth(dec, radius) * random.nextDouble(-1, 1);
                double sampleDec = dec + radius * random.nextDouble(-1, 1);
                if (Sphere.getDistance(ra, dec, sampleRa, sampleDec) <= radius) {
                    assertThat(moc.contains(sampleRa, sampleDec)).isEqualTo(relation == Relation.CONTAINED);
                }
            }
        }
        assertThat(Relation.values()).allMatch(relation -> relations.count(relation) > 300);
    }
}
