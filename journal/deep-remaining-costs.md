# The remaining costs of a deep list

## Problem
The deep profile has 1.22 times the cached throughput of 295433e3 (goal: 3), and 1.36 times with limited reads (goal: 1.4).
**This attempt gained nothing.** It adds a profile on an Intel Xeon with AVX-512; the [earlier ones](deep-list-accounting.md) were on AMD.

## Profile
2ad01d90, with two workers of 3 cores, one coordinator and 30 million cached detections, on a busy machine. async-profiler sampled four lists, after seven
(`main`) or five more (`science`) for warming up. `scan.warm_up` was off, which probably overstates compilation. In percent of the workers' samples:

| | `main` | `science` |
| --- | --- | --- |
| passes over slices | 62 | 65 |
| compilation | 22 | 18 |
| of the passes: exact sums of doubles and products in runs (`addDigits`) | 2.9 | 4.6 |
| compressing selected rows (`compressWords`) | 3.5 | 3.8 |
| indexed additions (`scatterDigits`) | 3.5 | 2.9 |
| copying pages from the mapping (`LoadedRanges`) | 2.8 | 2.0 |

No other method exceeds 1.2%; all generated arithmetic loops together take 4.7% of `science`. Halving the four largest would save about 7%.
Compilation was also 56% of the coordinator's samples.

## Tried without gain
The commit "Restore the slice size and the gathering gap" reverts both changes.

- **Slices of 524,288 child rows**, so that most chunks are one slice, and only one thread evaluates their dictionaries and creates their groups.
- **A gathering gap of 10 ms instead of 60 for uncached convoys.** The disk is idle during the gap after a burst's last request, which is 1.4% of a limited list.

They were measured only together, on the same cluster with `scan.bytes_per_second=500m` and the `main` templates. Each figure is the median of five lists, in three
alternating runs. **The machine's load was 79 to 179 on 32 cores**, so only the bytes are reliable.

| | seconds | processor ns for each detection | bytes read for each detection |
| --- | --- | --- | --- |
| 2ad01d90 | 1.91, 1.68, 1.78 | 294, 269, 304 | 41.4, 40.7, 40.6 |
| both changes | 3.39, 1.63, 1.90 | 311, 307, 273 | 46.7, 44.6, 46.3 |

Presumably the shorter gap starts the pass within the burst, so its first chunks are read again. The larger slices could save about 1.5%, which these runs cannot resolve.
A slice cannot be preempted, so they were not kept without evidence.

## Not tried
- `scan.idle_priority=false` on this profile. The nodes use 17.8 of the 22.8 processor seconds that 16 cores have during a list, and the client some of the rest, which bounds the gain of any scheduling change at 28%.
- Assigning chunks by their cost. Two workers with one replica have no choice, and their stored bytes differed by 0.6%. It could matter with three replicas.
- Column vectors aligned to cache lines. The elements of Java arrays are not, so every kernel would need an offset or native memory.
