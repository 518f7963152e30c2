# LEAST_SQUARES

## Design
The planner splits the lambda. Each part without a parameter becomes an ordinary argument of the aggregate, so it is computed once for each row by the
usual kernels and may be any expression. The rest becomes a `FitModel`: a list of steps in single-assignment form, with the steps of each derivative appended.
The executor runs the steps on blocks of 256 rows.

| decision | reason |
| --- | --- |
| Forward-mode differentiation | Reverse mode needs fewer steps, but multiplies the NaN of a `CASE` branch that was not selected by 0. A derivative that is not finite counts as 0. |
| Moré's trust region, with MINPACK's rules | `curve_fit` uses it, so both usually reach the same local minimum from the same start. |
| Householder QR, block by block | Normal equations square the condition number, and lose the digits of a polynomial in MJD. QR by blocks needs no Jacobian of the whole group. |
| Rows are sorted, and sums have 16 lanes on every processor | The bits then depend neither on the order of rows nor on the vector width. |
| Initial values come from the row with the greatest value | An aggregate's argument cannot contain an aggregate, and most transient models start at the peak. |
| An undamped step that predicts a relative decrease of at most 1e-9 ends the fit | It saves the last evaluation of the model. |

## Speed
`benchmark/tools/compare_models.py` fitted light curves of 200 points through TAP. Skyshard's figure is the workers' CPU time for the whole query, including the scan.
The figures are microseconds for each fit, in alternating runs on a machine (AMD Zen 5) whose load changed timings by up to a factor of two.
The first two series precede the last rule of the table above, whose gain is within the noise.

| model | Skyshard, three series | SciPy's `curve_fit`, three series |
| --- | --- | --- |
| supernova | 78, 65, 85; 88, 75, 85; 81, 68, 72 | 1230, 836, 804; 679, 726, 969; 853, 621, 795 |
| microlensing | 51, 55, 65; 37, 63, 60; 47, 47, 46 | 442, 527, 666; 414, 608, 813; 372, 458, 456 |
| sinusoid | 39, 48, 32; 47, 45, 46; 40, 32, 39 | 451, 540, 460; 606, 606, 700; 642, 391, 688 |

The ratios are 7.7 to 18, and **9 of 27 runs missed the goal of 10**. Of 2,000 chi-squares for each model, none differed from SciPy's by 1e-6, and none was NULL.

The solver alone takes 16, 14 and 10 µs on cached rows. In a worker's profile, the fit has 58% (model 36%, QR 11%), the sort 12% and the copying of rows 11%.

## Next
Initial values that are not constant travel as a column, although one row of each group needs them. Keeping only that row's would shorten the copy and the sort.
