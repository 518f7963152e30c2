# Exact partial aggregates

Later changes to the kernels are in [aggregation-speed.md](aggregation-speed.md).

## Problem
A scan attaches to a convoy at any chunk, chunks are retried, and threads fold slices in any order. A floating-point sum that
depends on order would differ between two runs of one query, and a HAVING or ORDER BY on it would return different rows. Yet
the survey day sums billions of values, so exactness may cost little more than a plain sum.

## What the literature taught
- Citus, Trino and Calcite all split an aggregate into a mergeable state and a finalizer. Their states are doubles, or
  (n, mean, M2) for variances, and so depend on order. Calcite's rewrite of a variance into rounded sums can go negative, so the
  planner keeps AVG and STDDEV as calls.
- Neal's superaccumulator shows that a wide fixed-point number with deferred carries is exact and cheap, but its 67 words are
  too many for each of a million groups, and its indexed update does not vectorize.
- ReproBLAS extracts a fixed range of bits by adding and subtracting a large constant, which does vectorize, but it drops the
  low bits: reproducible, not exact.
- Müller et al. found that such sums slow GROUP BY by 4 to 12 times unless values are batched by group.
- Trino stops partial aggregation when its output exceeds 80% of its input.

We combine the second to fourth: the extraction of ReproBLAS, repeated until no residual is left, into integer limbs on one fixed
grid, over runs of rows of one group.

## Options for the sum
One group, DOUBLE values of a weighted flux, ns per value:

| method | time | order-independent | exact |
| --- | --- | --- | --- |
| plain loop | 0.67 | no | no |
| compensated loop | 1.5 | no | no |
| Neal's inner loop alone, without carries or NULLs | 2.1 | yes | yes |
| BigDecimal | 331 | yes | yes |
| limbs: the whole operator, with NULLs and the count | 0.87 | yes | yes |

A limb holds 50 bits in a long, so 4,096 digits add without a carry. Each limb is one array over all groups, and only the limbs that
the data touched exist. An outlier widens the range instead of taking a slow path; only infinities and magnitudes beyond 2^±400
are added one at a time. A grid fitted to the first batch might save a limb, but every merge would need a shift; it was not built.
Products use a fused multiply-add to get both halves. Integers above 2^51 are split into 32-bit fields and take the same path.

## Finalization
A variance is (n Σx² − (Σx)²) / n(n − 1). Double-double arithmetic on the sums was rejected on paper: positions near ra = 200 with a
scatter of 10^-5 cancel 48 of its 106 bits, so an ordinary astrometric query would fail the rounding test for every object. Instead
the numerator is computed exactly in 50-bit digits, with one group in each vector lane. Only then, with no cancellation left, is it
converted to double-double and divided. A quotient too close to a rounding boundary is redone in integer arithmetic; BigInteger is
needed only when that happens with a divisor above 2^31.

## What each change gained
All figures here and in the related entries are ns per selected row, from a microbenchmark of the operators: 4,000-row batches, 50
rows for each object on average, 1% NULLs, and 90% or 15% of the rows selected. The versions ran in one JVM in alternation, and a figure is
the median thread CPU time of 21 rounds. The machine (Zen 5, AVX-512) was oversubscribed, so only figures in one row are comparable.

| change | case | 90%: before, after | 15%: before, after |
| --- | --- | --- | --- |
| Division in vector lanes instead of two integer divisions | COUNT, AVG, STDDEV by object | 4.6, 4.0 | 14.4, 11.5 |
| | the same by object and band | 24.6, 21.3 | 64.1, 49.2 |
| Three limbs of a run summed in registers, and no gather when most rows are selected | global STDDEV of a REAL | 3.3, 2.3 | 3.9, 3.4 |
| | global CORR | 5.7, 4.2 | 6.4, 5.8 |
| | COUNT, AVG, STDDEV by object | 4.0, 3.9 | 11.5, 12.3 |
| Finalizing only the 5% of groups that pass HAVING (all rows selected) | COUNT, AVG, STDDEV by object | 5.0, 3.8 | |
| Aggregating only their rows | MEDIAN and MAX by object | 8.5, 2.3 | |

The goal of 1 ns per value holds for global sums. By object it does not: a sum costs 2 to 3 ns per row at 50 rows for each object, and
when few rows are selected, the cost of 60 to 100 ns for each group dominates. With AVX2 the sums take 2 to 3 times as long; the tests
pass with 128-bit, 256-bit and 512-bit vectors. Creating an operator, grouping 50 rows and finalizing takes 3.7 µs.

## Failures and wrong guesses
- The first version (commit 8d5e74c) stored each lane's running sum, so that any run cost two loads and no branch. Registers were
  expected to beat it everywhere. They do for long runs, and make no difference at 50 rows.
- Allocation was suspected for the cost per group. A young generation that fits the cache made nothing faster. The profile is flat:
  some 30 short loops for each batch. Transparent huge pages were faster in one noisy run, by 15 to 25%, and are now on.
- Aggregating only the surviving groups' rows made AVG with STDDEV slower (3.5 to 4.2), because each call repeated the work. Sums that
  several calls share are now always accumulated for all rows.
- The register kernel masked one factor of a product and not the result, so a stale NaN beyond the last row could enter a sum.
  Random tests missed it, and reading found it. The tests now fill the temporary arrays with NaN and infinities before each batch.
- Of seven planted bugs the first tests missed four: two in rounding beside a tie, and two in spilled window partitions. Random
  data almost never lands beside a tie; there is now a test that constructs them.

## Bounded memory
A PARTIAL aggregate never spills. It emits its table at 48 MB or when memory is refused, and if that table reduced its input by
less than 20%, it continues with tables that fit the cache. COMPLETE and FINAL spill serialized states into 32 files by key hash,
recursively. On one worker with a 1 GB heap and 4 busy cores, a GROUP BY with 119 million groups took 23 s, and a COUNT(DISTINCT) with
99 million values over 517 million rows 25 s (one run each; the rows were 20 million detections joined with a list of constants).
