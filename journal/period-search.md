# The period search and the light-curve aggregates

## Problem
The highest Lomb-Scargle peak must equal that of astropy's exact method, with the same bits on every processor, at twice the speed of the
fastest approximate program. Ten years and periods from 0.1 days give 182,500 frequencies, which take astropy's exact method about 2 s for 200 points.

## Design: bound every power, evaluate a few
A single-precision nonuniform FFT gives an upper bound of each power. `LightCurve.computePower` then evaluates, in double precision and
a fixed order, each frequency whose bound reaches the best power so far. The result is that of an exhaustive search, so only that one method has to be reproducible.

- Each vector lane transforms its own 512 frequencies. All lanes spread a point to the same cells, so there is no shuffle or scatter.
- With 5 samples for each peak, the times fill a fifth of the grid, and two fifths for the second harmonic. Half of the FFT's input is zero.
- A sum's error is at most (2e-5 + 2e-7 for each addition to the fullest cell) times the sum of the coefficients' magnitudes, which is at most 1.
  The first constant is empirical, not proved: `PeriodSearchTest` requires half of the bound for single points, the worst case. `PowerBounds` derives the power's bound.
- Where the covariance of cosine and sine is within that error of singular, the bound is infinite. This covers aliases and periods far above the time span.

## Options
| option | result |
| --- | --- |
| direct sums by recurrence | Not built: 438 million multiply-adds, or 3.7 ms at the peak rate of AVX-512. |
| single precision without the exact evaluation | FINUFFT in complex64 chose another period for 7 of 10 light curves. |
| sharing terms among neighbors with equal times | Not built. Two of the three sums depend on the errors, and the third on the values too; only the setup depends on the times alone, and a whole search of one block takes 0.1 ms. |
| error bound from the number of points | 27 s for 1,000,000 points of noise, and 23 ms for 200 points whose log errors have a deviation of 4, since many frequencies remain. |
| error bound from the fullest cell, with points interleaved by a golden-section stride (chosen) | 10 s and 12 ms. It was also expected to speed up spreading, by separating dependent stores, but did not: 2.7 ms for 1,000 points in both. |
| cells and spectrum in aligned native memory | 1.15 and 1.19 ms against 1.19 and 1.19 ms with arrays. Not kept. |

These are thread processor times of the kernel alone, from single runs on a loaded machine. Over ten years, 10 points take 0.8 ms, 200 take 1.2 ms,
and 20,000 take 185 ms. Above a few hundred points spreading dominates, so a longer transform for long light curves is the next step.
The comparison with other programs is in [performance.md](../docs/performance.md#period-search).

Beside a period search, two short survey days on 4 shared cores ran 182,000 and 178,000 scans per hour, with a worst interactive p99 of 197 and 410 ms.
The preceding run without one had 130,000 and 537 ms. That cluster was too small and too cold to test the guards.

In one run on 32 cores and 2 million objects, the worst p99 was 20 ms without a search and 23 ms with one. The other scans lost 35% of their throughput, however,
far more than the share of one scan in 81. The cause was not investigated. At a tenth of that size, on a busy machine, no loss was visible (233,000 scans per hour without, then 296,000 with).

## The other aggregates
- `SKEWNESS`, `KURTOSIS`, `WEIGHTED_AVG` and `REDUCED_CHI2` use exact sums of powers: x² is split into two doubles, whose products the existing adders sum exactly.
  The state is bounded, and a constant column has a variance of exactly 0. DuckDB's floating-point sums give a skewness of -1.2e8 for seven copies of 0.1.
- `STETSON_K` needs the mean first, so it retains its rows. Fixed-point sums make it independent of their order without a sort: a query took 21 ns
  for each row, against 61 ns for `VON_NEUMANN_ETA`, which sorts.
- For large groups, the planner turns `MAD` into two medians and `MODE` into a count for each value, both of which it distributes.
- `ANY_VALUE` is `MIN`.

The `light-curve` package and nifty-ls could not be installed. The definitions were checked against the source of `light-curve-feature`, and the tests compute them with NumPy.
