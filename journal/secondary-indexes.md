# Secondary indexes and lookups in replicated tables

**Problem.** Rubin's schema has second ID columns, text designations and a table with one row for each visit and detector. Lookups by them
were scans, and one light curve hashed the whole replicated table that it joined: 2.3 s at 18.9 million rows.

## Design
The index of a child's own ID already mapped a hashed key to candidate rows, and the predicate was evaluated again. Every index now has
that form. A table's shards are numbered through all its indexes, so placement, verification and repair did not change.

| Question | Choice | Rejected by reasoning, not built |
| --- | --- | --- |
| What does a child's entry name? | The parent row, or a block of 1,024 rows for an orphan | All orphans of the chunk, as before: with a sentinel parent ID they can be half of it. |
| A frequent key | One entry for a chunk with over 4,096 of its rows, also before the shuffle | No entry, which loses the pruning of a visit to its few chunks. |
| A replicated table's join | Gather the small side, and give its keys to the scan | Swapping the join's sides, which still reads every row and does not apply to `LEFT JOIN`. |
| The same without an index | Page bounds against the set of keys, then a test of each row | One range of keys: a light curve's visits span the table. |
| Rows of a routed join | The coordinator keeps the locations that routing found, and sends them with the tasks | A second search by each worker, which has no hedging. |

Orphan blocks are skipped only in a stage with one scan of the table and no window. Otherwise other orphans with the same parent ID may contribute.
Tables of up to 4 million rows with a unique integer key keep the cached join, which needs no second stage.

## Measurements
The latencies are in docs/loading.md. They are one run each, without an alternating baseline. In the same run:

- `orbit_id + 0 = N`, which scans the cached column of 100 million rows, had a median of 39 ms, against 7.1 ms through the index.
- A light curve joined with 20 million rows had a median of 10 ms through an index, 10 ms by page bounds on a sorted table, and 640 ms on an unsorted one without an index.
- Bytes for each entry: 12.7 to 14.5 for unique keys, 6.7 with 5 rows for each key, and 4.4 with 20.

Beside the survey day, every p99 was 31 to 39 ms in one run at [full size](../docs/performance.md#indexes-and-a-period-search-beside-the-survey-day), and 15 to 26 ms at a tenth of it, so nothing was tuned.
The first joins after the load had a p99 of 113 and 98 ms at those sizes. That they hardly differ suggests uncompiled code, which was not confirmed by a profile.

## Open
- A composite index is not used if a join gives some of its columns and constants give the others.
- Each index of a replicated table reads that table's input once more, so that its row numbers follow the stored order.
- A value-added catalog's index shards share the units of its release, which limits their number.
