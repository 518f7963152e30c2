package org.skyshard.executor.aggregate.periodogram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.executor.operator.ArrayLease;

class PeriodSearchTest {
    private static final double MAXIMUM_PERIOD = 100;

    private record Rows(double[] times, double[] values, double[] errors) {
        PeriodSearch.Peak findPeak(double minimumPeriod, Runnable cancellationCheck) {
            return PeriodSearch.findPeak(times, values, errors, minimumPeriod, MAXIMUM_PERIOD, cancellationCheck);
        }

        LightCurve createCurve() {
            return LightCurve.normalizeRows(times, values, errors, ArrayLease.UNPOOLED);
        }
    }

    static IntStream provideSeeds() {
        return IntStream.range(0, Integer.getInteger("skyshard.seedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("provideSeeds")
    void equalsExhaustiveSearch(int seed) {
        Rows rows = createRows(seed);
        LightCurve curve = rows.createCurve();
        double minimumPeriod = curve.getBaseline() / (curve.count > 1000 ? 300 : 2500);
        double step = 1 / curve.getBaseline() / PeriodSearch.SAMPLES_PER_PEAK;
        PeriodSearch.Peak expected = new PeriodSearch.Peak(0, -1);
        for (int index = 0; index <= Math.rint((1 / minimumPeriod - 1 / MAXIMUM_PERIOD) / step); index++) {
            double frequency = 1 / MAXIMUM_PERIOD + step * index;
            double power = curve.computePower(frequency);
            expected = power > expected.power() ? new PeriodSearch.Peak(1 / frequency, power) : expected;
        }

        assertThat(rows.findPeak(minimumPeriod, () -> {})).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("provideSeeds")
    void keepsSumsWithinHalfOfErrorBound(int seed) {
        LightCurve curve = createRows(seed).createCurve();
        double step = 1 / curve.getBaseline() / PeriodSearch.SAMPLES_PER_PEAK;
        // A single point is the worst case of the kernel, since the errors of several partly cancel.
        double[] coefficients = new double[curve.count];
        int point = seed % curve.count;
        coefficients[point] = 1;
        float[] sums = new float[2 * NonuniformFft.BLOCK_LENGTH];

        NonuniformFft transform = new NonuniformFft(curve, step, 1, ArrayLease.UNPOOLED);
        transform.computeSums(coefficients, 3, sums);

        double largestError = 0;
        for (int slot = 0; slot < NonuniformFft.BLOCK_LENGTH; slot++) {
            int element = slot / LaneFft.LANES;
            double shift = 4 * (element - 0.5 * NonuniformFft.LANE_LENGTH) / LaneFft.LENGTH;
            double phase = Math.TAU * ((3 + step * PowerBounds.getFrequencyIndex(slot)) * curve.times[point] + shift);
            int offset = slot + element * LaneFft.LANES;
            largestError = Math.max(
                    largestError,
                    Math.hypot(sums[offset] - Math.cos(phase), sums[offset + LaneFft.LANES] - Math.sin(phase)));
        }
        assertThat(largestError).isLessThan(transform.computeErrorBound() / 2);
    }

    @ParameterizedTest
    @MethodSource("provideSeeds")
    void boundsEveryPower(int seed) {
        LightCurve curve = createRows(seed).createCurve();
        double step = 1 / curve.getBaseline() / PeriodSearch.SAMPLES_PER_PEAK;
        PowerBounds bounds = new PowerBounds(curve, step, ArrayLease.UNPOOLED);

        bounds.computeBlock(1e-4, 0);

        assertThat(IntStream.range(0, NonuniformFft.BLOCK_LENGTH)
                        .filter(slot -> !(bounds.getBound(slot)
                                >= curve.computePower(1e-4 + step * PowerBounds.getFrequencyIndex(slot)))))
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("provideSeeds")
    void boundsEveryPowerOfACurveWithHeavyRows(int seed) {
        Rows rows = createRows(seed);
        Random random = new Random(seed * 31L + 5);
        double heavyError = Arrays.stream(rows.errors()).min().orElseThrow() * Math.pow(10, -4 - random.nextInt(5));
        random.ints(1 + random.nextInt(3), 0, rows.errors().length)
                .forEach(row -> rows.errors()[row] = heavyError * random.nextDouble(1, 3));
        LightCurve curve = rows.createCurve();
        double step = 1 / curve.getBaseline() / PeriodSearch.SAMPLES_PER_PEAK;
        int firstIndex = seed % 3 == 0 ? 0 : random.nextInt(20_000_000);
        BlockBounds bounds = new HeavyRowBounds(curve, HeavyRowBounds.findHeavyRows(curve), step, ArrayLease.UNPOOLED);

        bounds.computeBlock(1e-4, firstIndex);

        assertThat(IntStream.range(0, NonuniformFft.BLOCK_LENGTH)
                        .filter(slot -> !(bounds.getBound(slot)
                                >= curve.computePower(
                                        1e-4 + step * (firstIndex + PowerBounds.getFrequencyIndex(slot))))))
                .isEmpty();
    }

    /** HANG28. The search checks for cancellation once for each block, and once for about 66 exact powers. */
    @ParameterizedTest
    @CsvSource({"1, 1e-4", "1, 1e-8", "2, 1e-4", "3, 1e-4", "4, 1e-4"})
    void evaluatesFewFrequenciesOfACurveWithHeavyRows(int heavyRowCount, double heavyError) {
        Random random = new Random(1);
        double[] times = random.doubles(1000, 60_000, 63_650).sorted().toArray();
        double[] values = Arrays.stream(times)
                .map(time -> 20 + Math.sin(Math.TAU * time / 0.6) + random.nextGaussian())
                .toArray();
        double[] errors = IntStream.range(0, times.length)
                .mapToDouble(row -> row % 211 == 5 && row / 211 < heavyRowCount ? heavyError : 1)
                .toArray();
        AtomicInteger checkCount = new AtomicInteger();
        int frequencyCount = 3650 * PeriodSearch.SAMPLES_PER_PEAK * 10;

        var _ = new Rows(times, values, errors).findPeak(0.1, checkCount::incrementAndGet);

        assertThat(checkCount.get())
                .isLessThan(frequencyCount / NonuniformFft.BLOCK_LENGTH + frequencyCount / 66 / 100);
    }

    @Test
    void recoversPeriodOfSinusoid() {
        double[] times = new Random(1).doubles(200, 60_000, 63_650).sorted().toArray();
        double[] values = Arrays.stream(times)
                .map(time -> 20 + Math.sin(Math.TAU * time / 0.567))
                .toArray();

        PeriodSearch.Peak peak =
                new Rows(times, values, new Random(2).doubles(200, 1, 2).toArray()).findPeak(0.1, () -> {});

        assertThat(peak.period()).isCloseTo(0.567, within(1e-5));
        assertThat(peak.power()).isBetween(0.95, 1.0);
    }

    @Test
    void rejectsOversizedGrid() {
        assertThatThrownBy(() -> createRows(0).findPeak(1e-7, () -> {}))
                .hasMessageContainingAll("min_period=1.0E-7", "frequencies", "30,000,000");
    }

    @Test
    void checksCancellationDuringSearch() {
        AtomicInteger checkCount = new AtomicInteger();

        assertThatThrownBy(() -> createRows(0).findPeak(0.001, () -> {
                    if (checkCount.incrementAndGet() == 20) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);
    }

    /** Covers random, nightly, regular and clustered times, equal and very unequal weights, and noise with and without a signal. */
    private static Rows createRows(int seed) {
        Random random = new Random(seed * 7919L);
        int count = seed % 19 == 18 ? 2500 : List.of(4, 5, 12, 60, 200).get(seed / 4 % 5);
        double[] times = IntStream.range(0, count)
                .mapToDouble(index -> 60_000
                        + switch (seed % 4) {
                            case 0 -> random.nextDouble(3650);
                            case 1 -> 365 * random.nextInt(5) + random.nextInt(100) + random.nextDouble(0.01);
                            case 2 -> index < 4 ? index : random.nextInt(count);
                            default -> 1000 * (index % 2) + random.nextDouble(0.1);
                        })
                .sorted()
                .toArray();
        double errorSpread = List.of(0.0, 0.3, 4.0).get(random.nextInt(3));
        double[] errors = random.doubles(count)
                .map(_ -> Math.exp(errorSpread * random.nextGaussian()))
                .toArray();
        double amplitude = List.of(0, 1, 1000).get(random.nextInt(3));
        double frequency = random.nextDouble(0.01, 0.5);
        double[] values = IntStream.range(0, count)
                .mapToDouble(index -> 1e4
                        + amplitude * Math.sin(Math.TAU * frequency * times[index])
                        + errors[index] * random.nextGaussian())
                .toArray();
        return new Rows(times, values, errors);
    }
}
