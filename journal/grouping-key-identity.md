# A grouping key has an identity

## Problem
A key was its bound expression, and was found again by comparing expressions after binding. Equal keys and the aliases of constants
were wrapped in `COALESCE` or `CASE` to tell them apart. Independent model-run tests showed that the wrappers equalled users' own
expressions, missed computed constants that an `IN` list folds (WRONG36), and were no longer literals (FAIL32).

## Design
- `GroupByClause` expands the sets from the syntax alone. `GroupingKeys` resolves each alias, position and expression once, to a
  `GroupingKey` with an ordinal and an output column. A set is a set of ordinals, and `GROUPING` is computed from those.
- With several sets, `KeyReferences` binds a syntax node that denotes a key to the key's column. The enclosing call then sees a column,
  which it cannot fold, and its implicit casts cannot match another key. A call repeats a key if it equals it with aliases expanded.
- The column of a string literal's key records the literal, and has its implicit conversions.
- With one set, no key is ever omitted, so equal keys are interchangeable. They are substituted after binding, and the select list
  is bound only once, unless a key has `RAND` or a subquery.

## Options
| Option | Result |
| --- | --- |
| Wrappers (295433e3) | WRONG36 and FAIL32. |
| Bind only aliases to columns, and expand them again to match other keys | Not built: `x IN (a, 3)` binds to `IN` with a constant and to `OR` with a column, so the two forms would not match. |
| Match syntax trees | Not built: `t.x` and `x`, or `POW` and `POWER`, are one key today. |
| Bind each call over the input first, and look its value up | Chosen. A cache limits the cost to one more binding of each node. |

## Evidence
`GroupingSetsGenerator` writes constant, repeated and aliased keys. DuckDB groups by the columns of a subquery that computes them.

- The first version gave 2 wrong answers in 200 such queries. In `SELECT x AS a, x AS b, +b ... GROUP BY ROLLUP (b, x)`, it assigned every item with the value
  `x` to the key `x`, including `+b`. Only literal items are assigned that way now.
- After that, 5,000 of 5,000 agree (seeds 100 to 104, `fuzz.queries=4000`, with the other generators skipped).

## Limit
The alias of a constant key that some set omits is no constant. Outside a key, `DATE_TRUNC(u, MIN(t))` or `NTILE(n)` with such an alias is
refused with a message that names the argument.
