# Columns that a grouped ID determines

## Problem
Six of Rubin's published queries select an ungrouped column. In four, `GROUP BY v.visit` determines it; in two, MySQL returns an arbitrary value.
The visit table is replicated, and declares no key.

## Options
| Option | Outcome |
| --- | --- |
| Accept proven dependencies only | Only a partitioned table's ID is known to be unique, so all four stay refused. |
| Record exact uniqueness at load | Needs a format change and a reload, and omits uploads. Not built. |
| Trust the distinct count | It is an estimate, so one duplicate would give a wrong answer. |
| Accept any column, and verify it | A forgotten key would fail only after a full scan. |
| Accept plausible dependencies, and verify them | Chosen. |

`DependentColumns` follows IDs through projections, equalities and aggregates, and through a left join only from left to right. The column becomes `MIN`.
Unless `FunctionalDependencies` proves the dependency, the plan also computes `MAX` and two counts, and fails for a group with two values, or with a value and NULL.
As in PostgreSQL, every grouping set must determine the column. The cost of the check was not measured.
