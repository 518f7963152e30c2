# The scalar function registry

## Problem
A function's names, NULL handling, overflow, range and kernel class were in five unrelated lists, most with a silent default.

## Design
`FunctionRegistry` in `plan` has one entry for each function, and the binder, `Scalars`, `ValueRange` and `ScalarCalls` read it. `LOG2`, `ASINH`,
`ERF` and `WIDTH_BUCKET` each took a number, an entry and a kernel, and no planner code.

Three rules stayed outside. Ranges that depend on the arguments need `ValueRange`, units are derived from the syntax tree, and
`MonotoneFunction` depends on each kernel's rounding. Their defaults (unbounded, no unit, not monotone) are safe.

## Kernels
- `LOG2` as `LN(x) / LN(2)` would not be exact for all powers of two, which `FLOOR` would expose. The kernel splits off the exponent.
- `ERF` is that of Commons Math, which was already distributed and calls no intrinsic. No new kernel is vectorized, and none was timed.
- RE2/J 1.8 did not finish compiling `(?i)[a-\x{661F}]` in 10 s, while a range that ends at U+1C7F compiled. Such patterns are refused, as are those
  whose counted repetitions expand too far. Patterns are constants, so the planner reports every error and no row can fail.

## sciSQL's regions
A region test is 0 for a NULL argument and NULL for an invalid one, so it is `arguments IS NOT NULL AND CASE WHEN valid THEN inside END`. `DomainChecks` splits
the `CASE` in filters and join conditions, which leaves the existing cone, polygon and range conditions to prune. Kernels for the regions were not built: each
would need its own pruning and join rules. sciSQL's source was read, not run. Its ellipse test has no hemisphere check, so it also accepts the antipodal
ellipse; its documentation does not, and neither does Skyshard.
