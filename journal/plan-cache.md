# Caching plans by shape

## Problem
Planning took 21 to 29% of a coordinator's time for one row by ID, and 20% for the interactive mix, although syntax trees were already cached. The lexer alone
took 5%, half of that for the stack trace of the exception with which Calcite ends its input.

A plan depends on its numbers. The planner folds them, compares expressions that contain them, proves from them that a cast cannot fail, and derives pruning
constraints. `SELECT x + 1 ... GROUP BY ROLLUP (x + 1, x)` means something else once one of the two numbers changes.

## Options
| option | verdict |
| --- | --- |
| Key by the whole text | Not built. Cones and lists never repeat. |
| Recognize a few lookup forms, and build their plans by hand | Not built. It is a second planner, and misses every other spelling. |
| Plan two instances, and treat what differs as parameters | Not built. Two samples prove nothing about a third. |
| Symbolic parameters throughout the planner | Not built. Every rule would need a second case, and a new rule that forgot it would be wrong. |
| Trace one ordinary planning | Chosen. Code that knows nothing of the cache can only make a plan less reusable. |

## Why a reused plan is valid
`Constant` reports each read of its value and each comparison to `ParameterTrace`. A number that was read must stay the same. The others must keep their type and their
equalities, among each other and with every other constant that the planner touched. The planner would then take the same branches, and since the mapping from old to new
values is one-to-one, the plan's literals can be replaced by value. The plan format needs no parameter.

Five places read numbers in every lookup: widening casts, constant folding, the check of a declination, `ConstraintExtractor` and `Estimator`. They register their own
function, which runs again for the new numbers. Only the estimator is given slack, since it chooses between correct plans: a selectivity may grow 4 times or shrink 16 times.
A shape keeps up to 8 plans.

Calls to the planning context are recorded and repeated in each query's own context, which also pins its release. So no code invalidates anything. Jobs do not use the cache, because
the slack could give two attempts different plans.

## Checks and result
`PlanCacheTest` mutates the numbers of all statements of the semantics tests, with a bias towards collisions and type limits. In a run with 40 rounds, 13,241 plans came from the cache.
All but 13 equalled the uncached plan; those 13 returned the same rows. The in-process fuzzer primes a cache with a mutation of each query before it compares the answer with DuckDB.

In the interactive mix, 99.7% of 156,160 queries were hits. Planning fell to 8% of the coordinator's profile, for one row by ID and for the mix. What remains is
mostly cache misses in copying the plan's messages and in extracting the constraints.

Spacing and the length of a list are part of the shape.

## Strings
A lookup by a new text ID missed both this cache and that of syntax trees. An ASCII string after `=` or in an `IN` list is now a parameter too. Other strings stay fixed, because the syntax tree
does not hide them as it hides numbers, and the parser and binder read some without a `Constant`. A plan encodes a DECIMAL as a string, so its digits count as a fixed value.
The only code that read a text ID was the check for `'NaN'`, which is now a guard.
