# Scalar functions with the same bits everywhere

**Problem.** A retried chunk may run on another processor or JIT tier, and `FLOOR(LOG10(x))` must not move a row to
another bin when it does. `Math.log`, `Math.sin` and the Vector API's transcendental operations promise no such thing.
`StrictMath` does, but is slow. Every fast function is therefore a fixed sequence of IEEE operations, fused multiply-add
included, whose lanes are independent.

Times are ns per row on one thread of a loaded Zen 5 machine, for batches of 4,070 rows in cache, best of several rounds.

| Function | First version | Now | How |
| --- | --- | --- | --- |
| `LOG10`, `LN` | 6.8 | 0.8-1.0 | series in `f / (2 + f)` with compensated leading terms; within 0.55 ulp, exact at powers of ten |
| `EXP` | 11.8 | 1.0 | Taylor series after reduction by ln 2 |
| `SIN`, `COS` | 4.3 for small angles, 28 for dates | 1.3 | three-part reduction; both series, weighted by 0 or 1 |
| `POWER` | 92 | 3.8-4.4 | logarithm and product in twice the precision; 20 as a scalar loop |
| `DISTANCE`, within 5.7 degrees | 33 | 6.2 | the scalar function's operations in vectorized loops; 14% slower than before for distant pairs |
| cone, polygon | 33, 26 | 2.7, 2.9 | coordinate bounds first |
| HEALPix index | 14 | 8 on scattered rows | one test of a bounding box for a block of sorted rows |
| `CASE` | 1.6 | 0.2-0.4 | masked blend instead of a row list |
| `ROUND` | 3.2 | 0.2 | `floor(abs(x) + 0.49999999999999994)` |
| `GREATEST` | 5.7 | 0.3 | its own loop; the shared one made a megamorphic call for each row |
| `CAST` to an integer | 1.7 | 0.5 | adding 1.5 * 2^52, which needs no AVX-512 |
| `IN` with 20 integers | 2.5 | 1.0 | a bitmap over their range |

## Lessons
- **The automatic vectorizer is the better tool where it works.** A plain loop exists once, is tolerable before it is
  compiled, and cannot box. It needs a body without branches and of limited size: five more operations took `COS` from 1.1
  to 7.7 ns, and splitting the loop brought it back. `DISTANCE` as four loops in one method ran at 19 ns. Nothing warns of this.
  The Vector API is needed only for masks and for reinterpreting bits.
- A simpler reduction for `SIN` lost accuracy next to multiples of pi. A test against `StrictMath` at those points found it.
- `POWER(10, -21)` came out one ulp from the literal `1e-21`, so negative powers of ten are one exact division.
- A string function is computed once for each dictionary entry. With two string columns the first version fell back to
  rows; enumerating the combinations took a query that groups by `object_class || '-' || band` from 97 to 6 ns.

## Finding the slow functions
The benchmark's templates use few functions, so 28 other queries on the detection table were compared with DuckDB 1.5 (its
own in-memory table, one thread, CPU time, 9.9 million rows). At first DuckDB was ahead or level on `POWER`, `EXP`, `IN` and
concatenation. Afterwards, in three alternating runs, in ns per row with our decoding included:

| Query | Skyshard | DuckDB |
| --- | --- | --- |
| four `SUM(CASE ...)` | 5.0-6.8 | 35-37 |
| `SUM(flux * SIN(...))` and `COS` | 5.9-6.4 | 55-58 |
| `POWER(10, ...)` of a visit column | 6.9-7.4 | 21-22 |
| `NOT EXISTS` on detections | 3.2-3.3 | 11-13 |
| join with each object's own mean | 9.7-10.4 | 30-35 |
| integer division and `MOD`, before multiplying by reciprocals | 5.9-6.2 | 5.8-6.2 |
| `ATAN2` | 31 | 25-26 |

The other 19 that DuckDB can run were 1.7 to 23 times faster here. `TAN`, the inverse trigonometric functions, galactic
coordinates and DECIMAL arithmetic still make one library call for each row.

## A second round
35 more queries, each with another function or join, were run alone and ranked. Times are ns per detection row for the whole query,
old and new side by side under AVX2 ([method](compact-batches.md)). All results keep their bits.

| Query | Before | After | How |
| --- | --- | --- | --- |
| `POWER(10, ...)` of a visit column | 13.9 | 7.9 | computed once for each row of the replicated table |
| `ACOS` of a visit column | 11.1 | 5.5 | the same |
| HEALPix order 7 and 10 of detections | 12.2, 14.9 | 7.0, 7.8 | a row that is closer to an earlier one than that is to its cell's edges shares its cell |
| HEALPix order 5 of objects, 80 for each cell | 19.5 | 22.0 | the same; a loss, since such rows are far apart |
| `POWER` with exponents 1.5, 0.5 and 3 | 23.8 | 15.7 | 0.5 is a square root |
| `MOD` of a date by a period | 8.4 | 7.1 | a fused multiply-add, checked afterwards |
| a magnitude histogram with a conditional count | 17.5 | 13.8 | the logarithm in single precision, and exactly only near a bin's edge: 0.6 against 1.7 ns for the exact logarithm alone |
| `SUM(CASE ...)` for six bands | 9.2 | 8.7 | the first branch is copied, not blended |

`a > c * b` on REAL columns is one pass in double precision (0.33 ns, against an estimated 0.7 for four passes). A first version decided in
single precision with a tolerance; it was no faster, and needed a proof.

Still slow: `ATAN2` and `DISTANCE` beyond 5.7 degrees, which call the library for each row. Their queries took 57 and 114 ns in a run in which
simple ones took 8 to 20.

## A third round
`testing/tools/time_functions.py` times about 130 calls in a cluster and in DuckDB. These are ns of processor time for each of 8 million rows, with our decoding (4 to 6 ns for each
column) included. They are single measurements on a busy machine, and those before had tests on the same cores, which inflates them up to twofold.

| Function | Before | After | DuckDB | How |
| --- | --- | --- | --- | --- |
| `YEAR(MJD_TO_TIMESTAMP(mjd))` | 334 | 22 | 19 | a table of one 400-year cycle for each field; integer `ROUND` without BigDecimal |
| `DATE_TRUNC('month', ...)` | 703 | 28 | 72 | the same |
| `DATE_DIFF('month', ...)` | 427 | 21 | 41 | the same |
| `ROUND` of a BIGINT | 248 | 33 | 5 | a remainder; it still divides for each row |
| DECIMAL `*` and `+`, with a cast | 919, 910 | 65, 50 | 66, 70 | two words |
| timestamp to text | 1,411 | 244 | 97 | digits without a formatter |
| text to DOUBLE, with a cast to text | 493 | 332 | 87 | no BigDecimal; no clear gain, since a String is still built |

## A fourth round
The same tool on 8 million rows, once, at a load average of 60, which inflates our times more than DuckDB's. The ratios before are those of the third round.

| Function | Ratio before | ns now | DuckDB | How |
| --- | --- | --- | --- | --- |
| `REGEXP_LIKE`, with a cast to text | 5 | 279 | 229 | the DFA of Trino's fork of RE2/J |
| text to DOUBLE; to BIGINT, with a cast to text | 3.8; 3 | 233; 200 | 160; 164 | parsed from the bytes, as are `REAL`, smaller integers and timestamps |
| timestamp to text | 2.5 | 149 | 162 | pairs of digits into the result's bytes |
| `ARRAY_SUM`; `ARRAY_MAX` of a constructed array | 7; 2.5 | 133; 148 | 56; 90 | built column by column; no hash table for ascending codes |
| `ROUND` of a BIGINT | 6.6 | 13.1 | 6.0 | a reciprocal |
| a shift by a column | over 2 | 10.2 | 5.5 | a plain loop if all counts are from 0 to 63 |

The fork cannot be cancelled and has older Unicode tables, so it gets only short ASCII texts and ASCII patterns without newer syntax. On 100,000 random patterns it agreed with RE2/J.
A DFA of our own would need a second parser, since RE2/J's program is private.

Still over twice: `ARRAY_SUM` (2.4, before adjacent arrays were copied at once), comparing computed texts (2.7), integer `ROUND` and `&` (2.2), `MOD` and division by a column (3.0, 2.3), and `GREATEST` of integers (4.7, although its new loop was 2% of a profile of both).
`MAX(detection_id)` alone took 11.5 against 3.4, so decoding is most of the integer functions' time. A comparison cast to an integer shows 29, but at 1.2 ns DuckDB probably reads no column. Of the aggregates that ran again, `AVG` by band took 2.2 times as long.

## Wide expressions
The batch size allowed for one vector for each node, so it fell with the expression's size, and the time for each batch dominated. A node releases its private arguments, but did so only
once it was defined for all rows. In a view of over 512 nodes it now always does, and the size counts the shared nodes and one path. Seconds for 2 million rows:

| Two dense layers | Before | After |
| --- | --- | --- |
| 1,276 products | 2.9, 2.8, 1.8 | 1.7, 1.4, 1.0 |
| 4,536 | 10.7 (one run) | 2.7, 2.4, 2.6 |
| 9,944 | not run | 5.1, 4.9, 5.6 |
