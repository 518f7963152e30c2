# Where a list of deep scans spends its time

## Problem
Without a cluster, the scans of detections took 0.76 of the time of 295433e3 ([deep-scans.md](deep-scans.md)). A real cluster was no faster.
**The cause was a warm-up. The goal of three times the throughput is still missed.**

## Method
A default cluster on 32 otherwise idle cores with only AVX2, with 100 million detections in 318 chunks and the `main` templates. A script read each thread's
`/proc/PID/task/TID/schedstat` every 50 ms, from the client's start to its exit, for four lists after ten for warming up. It did not sample the client.

| threads, in ns for each detection | 295433e3 | 9581ffdf | with `scan.warm_up=false`, six later runs of 15 lists |
| --- | --- | --- | --- |
| workers: scans | 197 | 151 | 148-170 |
| workers: file calls, mostly `mkdir` | 11 | 11 | 11-12 |
| workers: compiler | 8 | 8 | 8-10 |
| coordinators: requests | 10 | **56** | 11-13 |
| coordinators: compiler | 11 | **28** | 9-10 |
| seconds of a list | 1.25, 1.20, 1.24, 1.15 | 1.60, 1.40, 0.95, 1.06 | 1.07 on average |

The last column is from another such machine, and its processor times include the variants below.

## The warm-up
The scan threads did take 0.77 of their former time. But the client uses one coordinator, and the other saw no activity after the load. It therefore ran its
[sample cluster](sample-cluster.md) for 40 s, which ended during the timed lists. In a local cluster a coordinator now also pauses for the other nodes' queries.
Ending its warm-up instead would leave it cold for a failover.

## The timeline
Milliseconds from the first detection scan's arrival at a worker, from a trace of the convoys:

| | ms | cores of the scan threads |
| --- | --- | --- |
| the 40th scan arrives | 60-130 | 3-18, for object scans |
| the convoy stops gathering | 120-190 | |
| submissions and object scans end | about 350 | 12-20 until then, 26-32 afterwards |
| the first worker finishes | 580-910 | |
| the last worker finishes | 10-200 later | 10-22 |

Planning before that, and storing and downloading results afterwards, take about 270 ms together. The worker with the most chunks is often the last.
A third of 295433e3's list is 0.4 s, so the goal leaves about 0.13 s for passes that take 0.6.

Lists of these variants alternated in one cluster, 18 of each. None was kept.

| variant | mean seconds |
| --- | --- |
| default | 1.07 |
| a gathering gap of 15 ms; none | 1.07; 1.08 |
| chunks move to an idle worker from a backlog of 60 ms instead of 280 | 1.11 |
| batches of 32,768 rows | 1.11 |

A transfer takes about 90 ms until the successor reads, which is most of what it could save.

## Kernels
One thread with `-XX:UseAVX=2` on a busy machine, with the builds alternating chunk by chunk. `perf record -e cpu-clock` and a disassembly of the compiled loops
gave the time of each instruction. Equal builds differ by 1 to 2%.

| kept | time |
| --- | --- |
| The two changes to exact sums below, together | three weighted sums by object: 3.6 to 2.9 ns; 40 `main` scans 0.97, `science` 0.99 |
| The loop that combines a REAL's planes has no flag in its condition, so it is unrolled and has no range checks | two lone scans of short light curves: 0.98 |

A quarter of the pieces of long runs did not fit the scale of the previous one, and were summed two or three more times. The loop now records which words have bits below the last digit, and those
few residuals take the scalar path. The compiler also spilled that loop's row count to a vector register, and the moves to and from it took a third of the loop's samples. The count is now a vector.

| tried without gain; never committed | time |
| --- | --- |
| `-XX:-UseFPUForSpilling`, after the fix of that loop | `main` 1.00, lone scans 0.98 |
| Gathering instead of compressing up to three times the selected fraction | 1.02 |
| Packed sums for three times as many cells | 1.01 |
| Compression unrolled by hand | 1.00 |
| Inserting NULLs with one validity load for 64 rows | lone scans 1.00 |
| Slices of 65,536 rows | 1.06, so a slice's fixed cost is about 3% at the default size |

## Not built
- **A cache of decoded columns.** Reading and decoding are 18% of the passes. A fifth of that is the transfer from memory, which decoded columns would double.
- **Stored sums and extrema of runs.** Nearly every scan has a condition on a measured value, the flags or the visit, and a run of noisy values rarely lies on one side of a threshold.
- **Fewer bytes.** Ideal codes for exponents, positions and `detection_id` would save an estimated 1 of 39 bytes, and decode more slowly.

## Result
Thousand `held-out` scans per hour, with two workers on 16 cores, in three alternating runs. The cached and the limited cluster ran at once, on different cores.
**The host was contended**, most of all in the first pair of runs, so these ratios are not precise. The second build also has the changes to job bursts.

| | 295433e3 | e8a47c7e | ratio of medians |
| --- | --- | --- | --- |
| cached | 99, 152, 125 | 164, 163, 150 | 1.30; 1.08 for the best runs |
| `scan.bytes_per_second=500m` | 42.1, 48.4, 47.3 | 65.8, 60.2, 61.8 | 1.31; 1.36 for the best runs |
