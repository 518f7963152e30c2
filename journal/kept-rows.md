# Kept rows, and plans from actual sizes

## Problem
A plan was fixed from estimates before any row was seen. A computed filter counts as half of its table, so the median of 7,513 selected rows took
two passes, their MAD four, and sigma clipping three. At production size a pass takes 20 minutes to 8 hours.

## Decision
1. `ReusableRows` lists the subtrees that scan chunks, alone and in groups that `RelationFusion` can derive from one source. It compares operators,
   so a repeated subquery counts like a `WITH` query, and uses may differ in their columns, calls and filters.
2. `AdaptivePlanner` plans the whole query with each candidate stored, and accepts one if `PassCount` finds fewer successive passes and fewer rows read.
   It knows nothing of percentiles, sorts or windows. A plan with fewer than two passes, such as a lookup, tries none.
3. The stage that stores the rows is an ordinary stage with a hash output, so the ledger's rules hold unchanged, and workers need no new operator.
4. When it is complete, or exceeds its budget, the owner plans again (`PlanRevision`). Stages with equal operators and equal inputs keep their ledgers.
   A checkpoint holds the current plan. Every plan is correct as it stands, so a coordinator of 0.5.0 can take the job over, and simply runs it.

The budget is an eighth of the scanned bytes, from 1 MiB to 2 GiB for each worker. The eighth is a judgement from the second table below, and was not tuned.
In the first quarter of the chunks, rows are abandoned once they exceed their share of the budget, or a sixteenth of it. Later they may reach four times the budget,
since starting again would waste more. A lack of disk or memory abandons them too.

## Measurements
Three workers whose reads are limited to 10 MiB/s, beside Poisson arrivals of other scans; one run. The passes before are those of commit 68db5a18.

| query on 7,513 selected rows, or 16,000 objects | passes before | passes now | seconds now |
| --- | --- | --- | --- |
| `COUNT`, the limit | 1 | 1 | 24.4 |
| `MEDIAN` | 2 | 1 | 24.7 |
| sigma clipping in two rounds | 3 | 1 | 25.0 |
| `MEDIAN` and `MAD` | 4 | 1 | 25.0 |

The cost appears where a pass is nearly free. On 8 million cached detections and an idle cluster of two workers, in seconds for three runs:

| query | before | now |
| --- | --- | --- |
| `MEDIAN` of 90% of the rows | 0.99, 0.39, 0.55 | 0.74, 0.27, 0.34 |
| `MEDIAN` and `MAD` of all rows | 1.06, 0.58, 0.49 | 0.91, 0.62, 0.50 |
| rows above the average | 1.85, 0.14, 0.18 | 1.36, 0.32, 0.34 |

Each first run had a cold JVM. Tests shared the cores of the earlier runs, so the loss is probably larger than it appears. These rows fit only because the first version had a minimum of 64 MB in all.
With 1 MiB for each worker, all rows of a larger table are not kept, and the last query has the plan of 68db5a18 again.

## Options
| option | result |
| --- | --- |
| Store the input wherever a rewrite reads it twice | Not built. It misses repeated subqueries, and would store inputs that one chunk stage reads twice. |
| Alternative branches in one plan | Not built. The alternatives multiply, and joins still would not see actual sizes. |
| A second output of the first pass's stage, kept chunk by chunk | Not built. It would waste nothing on overflow, but needs stages with two outputs in the shared scan. |
| Accept any candidate that saves a pass | Failed twice. It stored the pairs below a nearest match, which hid them from that rewrite, and it replaced a routed join by a full scan. Hence the conditions that the rows do not outnumber the scanned ones, and that fewer are read. |
| Judge the size from ordinary partials | They came too late: a stage with four times its budget completed. The first partials now have a sixteenth of it. |

## Left
- A median of rows that do not fit takes two passes, and their MAD four, unless the table is large enough for a [sampled bracket](percentiles.md#one-pass-from-a-sample).
- A candidate cannot contain a union, a limit or `UNNEST`; the scans below those are kept instead.
- An aggregate's rows count against the budget only in a chunk stage. After an exchange they are kept whatever their size.
- Only the row count is measured. Distinct values and ranges still come from the table's statistics.
- The effect on the survey day was not measured. A few of its `science` templates have medians over filtered rows.
