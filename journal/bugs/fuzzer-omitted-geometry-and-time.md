# The fuzzer omitted frames, boxes, areas, units and timestamp arithmetic

- **Found by:** the project's own records.
- **Fix:** Each round has half as many further queries, from `GeometryGenerator` and `TimestampGenerator`. The queries of existing seeds are unchanged.
  A circle against a polygon is generated only for a polygon within a circle.
- **Result:** No wrong answer.

| engine, code | seeds | queries | right | skipped | killed workers, coordinators |
| --- | --- | --- | --- | --- | --- |
| In process, `2a32baea` with the new generators | 81000-81017 | 31,500 | 31,485 | 15 | |
| Cluster, `45af19db` | 82000-82011 | 21,000 | 20,995 | 5 | 32, 31 |
| Cluster, `21d34a46` | 83000-83011 | 21,000 | 20,996 | 4 | 25, 28 |

Query 761 of seed 83001 is reported as `WRONG_ANSWER`, and is counted as right above. PostgreSQL 15 gives the same 205 rows as Skyshard,
and DuckDB gives 182, with or without its optimizer. For the minimized query, DuckDB gives no rows, but gives Skyshard's two rows
once an unused column is removed from its correlated derived table, or the query is written without correlation. In the last run, one further answer
equals DuckDB's only without its optimizer.

In 7,000 in-process queries on `63a8efc5` (seeds 91010 to 91014, `fuzz.queries=800`), query 563 of seed 91011 differs from DuckDB, and agrees with PostgreSQL 15.
DuckDB gives NULL for a correlated `ROLLUP` of no rows, which has its grand total.
