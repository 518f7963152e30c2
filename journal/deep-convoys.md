# Why a list costs more on 32 cores

## Problem
A list of 80 scans cost 290 ns for each detection on 32 cores, about twice its cost on 4 ([deep-roofline.md](deep-roofline.md)). The guess was that convoys
repeat reads and decoding.

## Method
A default cluster on an otherwise idle machine, with 60 million ordered detections: three alternating runs of five lists after ten for warming up. Times are those
of each thread in `/proc`. The output of two runs of the second row was incomplete.

| | bytes read for each detection | thousand scans per hour | ns for each detection | of these, scan threads |
| --- | --- | --- | --- | --- |
| aed06da7, 56 stored bytes | 58, 60, 61 | 312, 333, 319 | 298, 287, 292 | 208, 189, 189 |
| [compressed children](child-encoding.md), 39 bytes | 41 | 325 | 274 | 184 |
| and cached convoys do not wait for a burst (removed) | 44, 45, 51 | 334, 309, 319 | 291, 322, 306 | 194, 215, 198 |

## Findings
The guess was wrong: a list reads each column 1.04 to 1.09 times.

- **A third of the time is outside the scan threads.** Compilation takes 25 ns, the workers' file calls 16 to 27, and the coordinators' request threads 15.
  The file calls are 85% kernel time. In a profile on another machine, that was mostly creating each result's file and directory: ext4 searched
  past recently deleted inodes (`recently_deleted`), while other threads spun on the temporary directory's lock.
- **The scan threads use 20 or more cores for only 0.4 s of a list's 0.9 s.** The first 0.25 s are submissions and object scans, and the last 0.15 s store and download results.
  Starting the detection scans during the burst filled some of those cores, but repeated as much work as it advanced.
- **A fifth of the scan threads' time is outside the passes**, in a profile of 30 threads and 20 million detections on a busy machine: opening chunks and planning segments 6%, flushing, merging and
  sending states 5%, scheduling 4%, and compiling each thread's pipelines and creating its instances 3%. Object scans do not gather, so a list has 700 to 1,900 chunk reads for 174 chunks.
- The passes themselves then take about 150 ns, against 70 to 120 in one thread. Shared physical cores and caches would explain that; we did not verify it.

No scheduling change was kept. Three times the throughput at this size needs a list of 0.3 s, which is less than its fixed start and end.

## Gathering gaps
A later experiment changed how long a cached convoy waits for the next request of a burst. The variants alternated in one cluster on 32 idle cores, with 50,000 deep
objects. Each figure is the median of five to seven lists, in three runs, the first on a contended host. None was kept.

| gap for children, for objects, ms | seconds | processor seconds | chunk reads |
| --- | --- | --- | --- |
| 60, none (default) | 1.04, 0.88, 0.87 | 19.5, 15.8, 15.7 | 1,193, 1,108, 1,276 |
| 20, none | 1.07, 0.87, 0.88 | 19.9, 16.5, 17.5 | 1,129, 1,134, 1,149 |
| 8, none | 1.11, 0.86, 0.87 | 19.8, 16.2, 17.3 | 1,077, 1,154, 1,111 |
| 20, 10 | 1.16, 0.87, 0.89 | 20.0, 16.2, 16.5 | 505, 624, 569 |

Object scans that gather halve the chunk reads, but save no time.

## Compilation
After the [sample cluster](sample-cluster.md), C2 took 2.5, 1.6 and 1.5 s in an 8-core worker's first three lists on 20 million deep detections, and 0.3 to 0.6 s of
3.5 in each of the next five. In the four lists after those it had 10% of the samples. Interpreted and tier-3 frames were 1.7% of the scan threads' samples, so
profile counters do not explain their cost there. In the first two lists on a narrow catalog, JFR showed 365 C2 compilations and 218 deoptimizations, at most 8 for one
method and reason. Generated loops were 2% of C2's time. It is a long tail of methods that reach their thresholds late, without a single cause.

JVMs with different options ran 40 scans in one thread each, in lockstep by chunk. These are the medians of 12 rounds; two equal JVMs differed by 2%. None was adopted.

| option | processor time |
| --- | --- |
| `jdk.incubator.vector.VECTOR_ACCESS_OOB_CHECK=0` | 1.01 |
| `-UseCountedLoopSafepoints` | 1.02 |
| `+UseCompactObjectHeaders` | 1.05 |
| `LoopMaxUnroll=4`; `LoopUnrollLimit=150` | 1.09; 0.97 |
| `FreqInlineSize=325` | 0.98 |
| `TypeProfileLevel=222` | 1.00 |
| `UseAVX=2` | 1.16 |
| the parallel collector, whose full collections would stall lookups | 0.95 |
