# Joins

## Problem
Six join types, with keys, a distance or neither, each with a residual condition, in memory or spilled. Written separately that
is dozens of loops. Downstream, aggregates and windows stream on the parent ID, so a join that reorders its left rows when it
spills would turn a lack of memory into a wrong answer.

## One emitter
A join is a `PairFinder`, which knows only keys or positions, and the `PairEmitter`, which knows only the condition and the type.
A nested loop join is a hash table with no keys. Output columns are gathered on first use, so a pair that fails
`a.object_id < b.object_id` costs two gathers whatever the select list is.

## Spilling
| option | skewed key | no keys, or a distance | left order |
| --- | --- | --- | --- |
| Recursive grace hash join | never fits | does not apply | lost |
| Block nested loops | fits | applies | lost; rereads all left rows for each block |
| One level of 64 partitions, then blocks within each (chosen) | fits | one partition | restored by a sort |

The plan format first said that a spilled join loses its order, which left the planner to prove that a build never spills. The
left rows are numbered instead and the output is sorted by that number. That costs one more external sort in the rare case,
and removes the rule. Only the chosen design was built. With 1 GB heaps, a self-join of 102 million rows took 10 to 15 s on 12
cores. The spilling path is tested with 50 kB budgets, and was not timed alone.

The first version reread a spilled broadcast build for every slice, on the guess that the planner's 64 MB limit made that rare.
It does not: 5 million 8-byte keys pass the limit, and need 400 MB as a hash table. An IN subquery of that size against 25 million
detections took 21 to 25 s on two workers with 1 GB heaps. Collecting slices until they hold twice the build's rows, or until the
next flush, brought it to 3.8 s (7.6 s cold). This is valid only if no operator above the join has a second input in the slice.

## Joins inside a slice
Child-to-parent joins and unique replicated keys are compiled into expressions and never reach these operators. `object LEFT JOIN
detection`, EXISTS and joins to a per-object aggregate do. They cost five times a typical scan, and the profile showed why: every
child row was hashed, and the build's arrays grew from nothing in each slice.

Three changes went in together: hash one row for each run of equal parent IDs; keep the arrays between slices; and copy an outer
join's matches in bulk between its unmatched rows. Thread CPU time in ns per detection row, decoding included, old and new side
by side on a loaded machine:

| query | before | after | changes that apply |
| --- | --- | --- | --- |
| EXISTS | 15.1 | 5.9 | runs, arrays |
| NOT EXISTS with a condition on both rows | 23.8 | 8.7 | runs, arrays |
| LEFT JOIN of all detections | 27.9 | 11.8 | all three |
| Detections joined to their per-object mean | 19.8 | 11.6 | runs |
| The same by object and band | 31.3 | 30.0 | arrays only: two keys are still hashed for each row |
| Self-join of two bands | 17.1 | 15.3 | runs, arrays; the pairs dominate |

The fifth row suggests that reusing the arrays gains little by itself; allocation over these queries fell from 353 to 142 bytes
for each row. A merge join on the stored offsets would be faster still, but needs both inputs to keep their row numbers through
every operator.

## Parents joined to their children
`object LEFT JOIN detection` still copied every child row into a build. The executor now rewrites it as the inner join, which is a
view in the shared scan, followed by the parents that an anti join with the matched IDs leaves. SEMI and ANTI joins use the same
matched IDs, and their build keeps one row for each parent. No new operator was needed, and the second use of the inner join shares
all its nodes with the first. Alone, in ns per detection row, side by side:

| query | before | after | as an inner join |
| --- | --- | --- | --- |
| LEFT JOIN of all detections, grouped by class | 29.0 | 15.9 | 7.5 |
| LEFT JOIN of one band, counted for each object | 12.1 | 6.1 | 2.2 |
| EXISTS with a signal-to-noise cut | 11.2 | 8.9 | |

The outer joins count a child column, which they must decode because it can be NULL there; the inner joins need not. A join to a
per-object and per-band aggregate still hashes two keys for each row, and takes 65 ns where one key takes 25.
