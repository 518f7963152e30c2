# Filters first

## Problem
The light curves of 16 objects that a color selects read 146 MB where 1 MB suffices, and waited 31 s for a pass under load. One visit read 340 MB.
Late materialization needed 16 columns and one filter under an eighth of the bytes, knew no join, and compared page reads with a whole chunk as if nobody shared that.

## Design
Each chunk passes through a list of prefilters (`worker/prefilter`), and keeps a set of parent rows and child pages. Everything is derived on the worker from the stage, so the plan format is unchanged.

| question | choice | rejected |
| --- | --- | --- |
| What must page reads beat? | The scan's share of the shared pass: each column's bytes over its scans. With a fixed number of scans in flight, a scan that leaves the pass at a lower cost raises the throughput. | The whole chunk: 80 scans would each read half of the pages alone. |
| How is selectivity known? | It is not. A prefilter runs on random chunks while an allowance and its savings pay. | Estimates, which are 0.5 for a computed filter. |
| Do prefilters share reads? | No, so none waits for a pass. | In the convoy, a trial can wait for one pass and its scan for another. |
| How are visits found? | The filter itself, joins included, runs on each file's distinct values. `FLOOR(mjd) = 62000` and a join with `visit` need no rule. | A map from visits to chunks in the manifest, which would have 250 million entries. |
| What is kept of child rows? | Pages, one bit each, seen through `RowSubset`. An appended night then reads only its own file. | Rows: up to 1 MB for each waiting chunk. Parents alone: every row of each light curve. |
| A few dense chunks | They leave the shared pass again if the scan's mean chunk is cheap. | One such chunk made the scan wait for a pass. |

## Measurements
Three workers on four shared cores, with direct reads limited to 8 MiB/s each; 16,000 objects with 20 million detections in 357 chunks. The load is 0.7 scans per second. Single runs.

| query | 0.5.0 | prefilters, with row groups' dictionaries | and value sets | limit |
| --- | --- | --- | --- | --- |
| 16 light curves by a color | 146 MB; 30.9 s under load | 0.8 MB; 4.1 s | 0.8 MB; 2.5 s, with fair queueing of the disk | 1.0 MB; 1.6 to 2.5 s, as two queries |
| one visit | 340 MB, 13.7 s | 12.7 MB, 1.3 s | 5.2 MB, 1.1 s | 4.0 MB, with its bounding box |
| one night | 331 MB | 164 MB | 164 MB | 0.3 MB in time order |

**Value sets.** Of the 12.7 MB, 3 were dictionaries and 3.3 the visit columns of chunks with three deep-field objects, which get no dictionary. At production size a file has
hundreds of row groups, so a search would take hundreds of reads for each chunk instead of one. The sets added 0.34% to a wide release of 1.28 GB, whose load took 21.7 s against 22.2.
They follow the root's block list, where 0.5.0 never looks, so the directory's version is unchanged. Files without them use their dictionaries.

**The survey day.** One worker, limited to 60 MiB/s without a cache; 80,000 wide objects; 240 `science` scans, 80 at once; alternating runs with three seeds, in scans per hour.

| trials | control | this change |
| --- | --- | --- |
| up to 8 trials for each prefilter, during which the other chunks wait | 42,511; 41,507; 43,263 | 39,779; 40,032; 41,636 |
| fewer trials, while the other chunks are in the shared pass | 46,603; 44,280; 45,724 | 41,216; 41,588; 45,078 |
| and only prefilters whose first trial fits the allowance (kept) | 45,296; 42,482; 46,186 | 41,484; 41,404; 45,065 |

The first two controls are 0.5.0. The third is the same build without prefilters below 16 columns; both of its sides have fair queueing.
**The day is still 2 to 8% slower,** and reads 0 to 5% more. Neither correction helped measurably, so trials may not be the cause. The changed build always ran second, on a busy
machine. Untested: page reads that cost up to the scan's mean share, although leaving the pass saves only the columns that no other scan reads; a second attachment for chunks that miss
their read during a trial; the first scans of a burst, which find no sharers. Charge the marginal cost next, with the debug log of `PrefilterRun` as the trace. Full size was not measured.

## A night still reads half of its columns
The aim was 5%. About half of the fields are visited in that night, as at the production density. Each of their objects then has one row of it, and a page of 4,096 rows holds three light
curves, so every page of those chunks has a match. Even single sectors would save little: a float of that night recurs every 5 kB. Only another order can help.
A night that is still in its own appended file reads under 1% (`SelectiveScanTest`). Dividing each chunk's children into ten files by season would give about 5%, since
`ChunkTable` merges files and prefilters skip their pages, but a light curve would take ten times the reads. That was not built.

## Left
- A visit is still a scan of all chunks' value sets, and takes a scan slot. Value sets are not kept in the worker's heap.
- Texts have no dictionary prefilter.
- Each prefilter builds its own table for a join, so only small inputs count.
- The cost of a chunk's remaining rows is computed on a scan thread, which may wait for a block of child offsets.
- A range that starts at a file's first row is charged no seek. Charging one made a chunk of two wide pages be read whole, which is fewer operations but twice the bytes.
