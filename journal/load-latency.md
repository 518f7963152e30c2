# Lookups beside a load

## Problem
A load of 998 million rows on 12 workers of 2 cores raised the p99 of ID lookups to 144-552 ms.

## Priorities
A tenth of a load's samples were in the Parquet library's decoders, at normal priority. The units ran at nice 12, which has 23 times the weight
of the idle class of scans. Both now run in the class of scans, and [scaling.md](../docs/scaling.md#load) has the result. The lookup path changed between the two
runs as well, so this change's own gain is not known. The library's virtual threads, 4% of the samples, still have normal priority.

## Collector pauses
A worker with 3 GB paused for up to 388 ms during a first load, mostly when its heap had just grown. I guessed that a large chunk would be far worse,
because the sort retained hundreds of megabytes of small arrays. That was wrong: in a grown heap, its pauses were rarely above 35 ms.

The new sort was kept for its speed. Above 96 MB it spills children by range of parents and gives each range a counting sort, where a chunk beyond the memory used to take
a comparison sort and a merge. One worker with 2 cores and 7 GB on a shared machine loaded 20 million detections whose parents lay within 12 by 18 degrees, with `--chunk-size 4GB`. Three alternating runs, each
loading twice; all wrote the same bytes.

| | processor s, second load | writing chunks, s | longest pause of the second load, ms | of the first |
| --- | --- | --- | --- | --- |
| comparison sort | 35.4, 36.7, 34.6 | 17.3, 17.7, 17.8 | 22, 32, 131 | 38, 146, 120 |
| ranges (babe5c10) | 34.0, 31.9, 28.7 | 15.5, 14.2, 12.3 | 21, 48, 17 | 189, 70, 72 |

On the 12 machines, with 5 GB each, the longest pause during the load was 63 ms.

## A faster encoder, tried
Copying floating-point values into the encoder builds a NULL bitmap, which prevents vectorization. A separate loop for columns without NULLs (e27d958f) took those from
3.1 to 2.5 ns a value, and the others from 4.9 to 5.8. A detection row took 93, 94 and 70 ns before, and 92, 95 and 63 after. It was removed.
