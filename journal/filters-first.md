# Filters first

## Problem
The light curves of 16 objects that a color selects read 146 MB where 1 MB suffices, and waited 31 s for a pass under load. One visit read 340 MB.
Late materialization needed 16 columns and one filter under an eighth of the bytes, knew no join, and compared page reads with a whole chunk as if nobody shared that.

## Design
Each chunk passes through a list of prefilters (`worker/prefilter`), and keeps a set of parent rows and child pages. Everything is derived on the worker from the stage, so the plan format is unchanged.

| question | choice | rejected |
| --- | --- | --- |
| What must page reads beat? | For one chunk, the marginal cost: the columns that no other scan reads. For a scan that leaves the pass with all chunks, at least 1/16 of its cost alone, since it also stops waiting. | The whole chunk: 80 scans would each read half of the pages alone. Each column's bytes over its scans (first version): a scan that stays in the pass for other chunks saves none of that. The marginal cost alone: it is 0 for a visit, which would always wait. |
| What about a transferred chunk? | The tasks of one scan on a worker share a `ScanHistory`: its size, the prefilters that remain, and their accounts. They count as one scan of their columns. | Each task by itself: one under 1 MB had no prefilter, larger ones repeated failed trials, and a second task made the first look shared. |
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
**The day is still 2 to 8% slower,** and reads 0 to 5% more. Neither correction helped measurably. The changed build always ran second, on a busy machine.

**Marginal costs.** One worker on an emulated disk of 60 MiB/s with a cache of 250 MB; 183,000 wide objects in 267 chunks; 320 `science` scans; one run each, traced by the debug log of `PrefilterRun`.

| | mean share, 8 trials | marginal cost, 2 trials unless few rows pass |
| --- | --- | --- |
| prefilter runs of the two `SELECT *` templates, which then end in 1 to 5 s instead of a pass | 2,226 | 2,176 |
| all other runs, of which nearly none rejects a page | 1,366 | 583 |
| MB from disk, with the warm-up | 5,325 | 5,356 |
| scans per hour | 14,557, while builds saturated the machine | 21,279 |

So the trials are fewer, but they were under 1% of the bytes, and the last row compares nothing. Planning and finishing prefilters was 1% of a worker's samples in the first version.
Whether the day's loss of 2 to 8% is gone is **not measured**: that needs alternating runs on an idle machine, against a build without prefilters.

## Waits beside the survey day
`skyshard benchmark --selective --templates science --scans 320 --no-extractions --rate 0` on one worker of two cores, with direct reads limited to 24 MiB/s, and 10,000 deep objects in chunks of 8 MB.
A pass takes 20 s. Seconds are the median and the maximum of 5 to 12 queries in one run each. The last queries of a run meet fewer scans.

| class | 68db5a18 | with marginal costs | and the three fixes below |
| --- | --- | --- | --- |
| selective join | 18.7; 35.0 | 14.7; 31.7 | 2.8; 21.3 |
| one visit | 18.9; 33.0 | 2.2; 28.6 | 1.5; 4.0 |
| one night | 19.7; 31.0 | 19.2; 28.7 | 20.8; 32.5 |
| MAD and sigma clipping | 35.0; 60.1 | 20.0; 27.7 | 20.7; 31.1 |
| uploaded IDs | 1.7; 4.3 | 0.4; 1.5 | 0.5; 1.6 |
| scans per hour of the list | 18,131 | 17,249 | 16,027 |

The list is **5 and 12% slower** in these runs. They have cold JVMs and no warm-up, the builds differ in much else, and selective queries that leave the pass read by themselves; the causes were not separated.
Two of the six joins still waited for the pass. A run of nearly the last build at a load average near 200 reached only 6,537 scans per hour.

With marginal costs alone, most joins and half of the visits still waited. Three faults were found by reading the code, and fixed together:
- A prefilter that cost over half of its saving was abandoned although it gained, as was any after one chunk with a match. One that has halved a chunk may now lose four trials.
- Beside 80 scans, the allowance paid for no trial of a value set. A first trial of up to 128 KiB is now free, which the figures of the survey day above do not include.
- The decision to leave the pass counted the prefilters' past cost.

## Other spellings
Of 40 further queries on 8,000 deep objects, whose columns have 74 MB, these read nearly everything:

| query | MB before | MB now | change |
| --- | --- | --- | --- |
| `object LEFT JOIN detection ON ... AND visit_id = V`; the same with `NOT EXISTS` | 77; 70 | 6.5; 6.0 | an optional chain skips child pages and keeps all parents |
| light curves with `o.flux > 0.3 * (SELECT MAX(flux) FROM object)` | 73 | 0.8 | a comparison with one aggregated row is ordered like a filter, not like a product |
| `(color AND band = 'g') OR (other color AND band = 'r')` | 73 | 0.9 | each input of a join gets the part of a disjunction that concerns it |
| two visits under `UNION ALL` | 116 | 69 | not fixed. Leaving the pass after the first gain gave 59 and 68, and was dropped. Probably the second stage's marginal cost is 0, and a visit costs 8% of these small chunks, which is over 1/16 |

## A night still reads half of its columns
The aim was 5%, and it cannot be reached in this order of rows. Each object of a visited field has a row or two of that night, and a page of 4,096 rows holds three light curves, so every
page of those chunks has a match: **a night reads the share of the sky that it covers.** That is half in the generated deep catalog.

A loaded catalog with a ten-year cadence had 60 fields of 50 objects, with 1,260 visits each in pairs, so that a night covers 21% of the fields. Five random nights read **11.5 to 14.9 of 59 MB, or 20 to 25%**.
DuckDB counted the pages with a match for other layouts of the same rows, none of which was built:

| layout | pages of 4,096 rows | 1,024 | 128 | cost |
| --- | --- | --- | --- | --- |
| today's | 22% | 20% | 3.7% | small pages: a read for each object and column, of 512 bytes where a disk reads 4 KiB |
| each light curve in time order | 22% | 17% | 2.2% | the same |
| 4 files for each chunk, by time | 6.8% | 5.7% | 3.4% | 4 times the reads for a light curve, and a merge in every scan of light curves |
| 10 files | 3.3% | 2.5% | 2.2% | 10 times |

A file for each year would meet the aim without more disk, at the expense of the lookups and the survey day, which are far more frequent.

A night that is still in its own appended file reads under 1% (`SelectiveScanTest`).

## Left
- A visit is still a scan of all chunks' value sets, and takes a scan slot. Value sets are not kept in the worker's heap.
- Texts have no dictionary prefilter.
- A `HAVING` on light curves that selects objects for a second scan of their rows is no prefilter.
- A trial reads a whole chunk's filter columns. A few pages would show most unselective conditions.
- Each prefilter builds its own table for a join, so only small inputs count.
- The cost of a chunk's remaining rows is computed on a scan thread, which may wait for a block of child offsets.
- A range that starts at a file's first row is charged no seek. Charging one made a chunk of two wide pages be read whole, which is fewer operations but twice the bytes.
