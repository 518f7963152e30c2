# Functions with another system's name

## Problem
`scisql_nanojanskyToAbMagSigma(-100, 10)` was -0.1086, so negative fluxes passed every cut on the magnitude error (WRONG37). A
model-run comparison with sciSQL's source found it. Skyshard has six such names, and no `q3c_` or `gavo_` function.

## Comparison
The sources were read, not run: sciSQL (smonkewitz/scisql, 8a2fb35), the IVOA catalogue of user-defined functions
(ivoa-std/udf-catalogue, 5de6b6a), and pgSphere's `epochprop.c` (094bec2).

| Function | Definition | In 295433e3 | Now |
| --- | --- | --- | --- |
| `scisql_nanojanskyToAbMag` | NULL unless the flux is positive and finite | -Infinity for an infinite flux | As defined |
| `scisql_nanojanskyToAbMagSigma` | NULL unless flux > 0, error >= 0, and both and the result are finite | NULL only for a zero flux or NaN | As defined, and it multiplies before dividing, as sciSQL does |
| `scisql_abMagToNanojansky` | NULL unless the magnitude and the result are finite | 0 or Infinity, also for the sentinel -999 | As defined. The exponent is divided by 2.5, not multiplied by 0.4, so the last bits can differ. |
| `ivo_healpix_index` | Nested, in degrees; no domain is stated | Equals the catalogue's examples | Unchanged |
| `ivo_epoch_prop_pos` | A NULL parallax, proper motion or velocity is 0. A NULL position or epoch is an error. | NULL instead of the error | As defined. Four of the catalogue's five positions agree to 5e-14 degrees, and the one that it calls approximate to 2e-11. |
| `EPOCH_PROP_POS` (Gaia archive) | No source or statement about NULLs was found | NULL for a NULL position or epoch | Unchanged |

## Design
A domain is a `CASE` around the existing expression. A kernel for each function was not built: it would need new plan functions, which
older workers lack during a rolling upgrade, and its own rules for ranges. `ValueRange` gives no bounds for a `CASE` with a NULL branch, and
`MonotoneFunction` does not look into one, so neither can contradict the domain.

That alone would stop a magnitude cut from becoming a range of the flux. `DomainChecks` therefore splits a filter
`CASE WHEN c THEN x END < k` into `c AND x < k`. `FunctionDomainTest` checks that the plan equals that of `FLUX_TO_MAG` with `flux < Infinity`.
The time of the check in other positions, such as a color, was not measured.
