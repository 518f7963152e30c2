# From two passes to little more than one

These groups were later replaced by a fair queue: see [scan-assignment.md](scan-assignment.md).

**Problem.** With a page cache of a tenth, 1b0bcfa completed 11,400 to 12,100 scans per hour on the production profile. The goal needs 15,000 to 20,000.

## Where the bytes went
A trace of every visit on 12 machines, for the `main` list with seed 11. MB for one worker, as typical values:

| | 1b0bcfa | with 2985676f's aging |
| --- | --- | --- |
| the pass over `detection`, with its partial visits | 7,200 | 4,600 |
| scans of cached `detection` columns | in the row above | 220 |
| scans of `object` | 330 | 350 |
| the row copy, in 33,000 reads | 170 | 170 |
| seconds | 72 | 52 |

Lookups read another 160 MB, and results wrote 650 MB. The union of the list's columns is 4,200 MB, so with the row copy and
450 MB cached no schedule reads under 3,900 MB. A list has 120 scans of `detection` and 80 slots: unless 40 finish early, it needs a second pass.
An offline model, in bytes per detection row for that table's columns, shows that this takes both a cache and groups:

| cached bytes per row | union | passes only | groups first, until the list is exhausted | groups throughout |
| --- | --- | --- | --- | --- |
| 0 | 164 | 272 | 273 | 285 |
| 18 | 148 | 232 | 173 | 242 |

## The cache
It ranked columns by passes, so small `object` columns, which are read often by few scans, displaced those that most scans of `detection` share.
It now ranks by scans, and uses 85% of the page cache instead of 60%. It also took a column's size from the worker's chunk count,
which ranged from 22 to 31 for equal bytes, so some workers admitted too much. A fast decay made workers choose different columns.

## Designs on 12 machines
Single runs of that list, each the second or later after a restart. The rows are cumulative and include other work of those hours, so differences under 10% mean little.

| design | scans per hour |
| --- | --- |
| 1b0bcfa | 11,367, 12,061 |
| 6073aa80: the new ranking, smaller pages, a convoy for cached scans, groups that each worker chooses | 11,684 |
| 1768630a: sizes by rows; cached bytes take no turn of the disk | 11,850 |
| the same with hardly any group | 12,079 |
| a leading worker chooses groups, within a budget | 14,151 |
| 60117089: and aged scans leave the pass at about 30 times their time alone | 13,075 |
| 2985676f: at about 70 times | 16,768 |
| the same with a fifth more advantage required, or a budget of 22%; both with less hysteresis in the cache | 15,558; 14,926 |
| 423c83ed, the default | 15,125 |

**Local choices failed.** The simulation predicted 19,000 for the second row, and one machine did reach the equivalent of 18,000. On twelve, each worker ran about a dozen
groups, but not the same ones: a typical scan finished after 8 s on some workers and after 44 s on others. The simulated workers had identical caches and estimates, which hid that.

**Commitment needs a budget.** A leader's choice cannot be abandoned, and groups that looked good while the convoy filled took half of the run: 16,200 to 17,700 in the
simulation. Stopping once finished scans got no successors (6073aa80) reacted too late. A token bucket of 15% of a pass gave 21,200 with or without that
signal, which we removed. Valuing a group by its members' distance from the end of the pass gained nothing, and was not committed.

**Aging defeats itself.** Half of the scans need under a second alone. They aged together and left the pass one by one, for 22 s and 2.4 GB.
The slowdown of detection scans was 65 at p95 with early aging and 59 with late; that of joins was 49 and 60.
We chose throughput, and the goal of 40 is missed by more than before, partly because the cache also shortens the time alone.

**Long lists gain less from groups.** In the simulation of 800 scans, passes with only the cached convoy gave 20,700 (`main`) and 19,800 (`science`), groups 20,800 and 18,700, and the
former policy 18,200 and 16,700. Without a cache, an advantage of 1.4 wasted up to 6%, so the default is 1.7.

Those simulations ran `ScanSchedule` on the benchmark's lists and measured column sizes, with 4 to 12 workers. No long list ran on machines.

## What remains
- The first 10 to 15 s are bound by the processors, and pacing for lookups leaves about 8% of the bandwidth unused.
- One or two workers often cache another marginal column than the rest, and finish up to 4 s later.
- On narrow rows, a traced worker read 8.3 GB where one pass needs 5.6. Groups there are a fifth of a pass each, and now get no budget. That gained little: 6,300 to 7,900
  scans per hour before, and 6,500 to 8,200 after.

## The lookups' tail
The held-out lists with seeds 12, 13 and 14, on two sets of machines:

| | scans per hour | one-row p99, ms |
| --- | --- | --- |
| `--warmup 0` | 18,359, 17,667, 18,780 | 97, 148, 562 |
| the default warm-up, at most six part downloads, and a build with the coordinators' warm-up | 19,051, 17,302, 18,223 | 143, 84, 67 |

We did not separate those changes. Without a warm-up, the client compiles and opens up to 260 TLS connections in the first 3 s. In two such runs it measured 259 and 107 ms,
a second client without downloads 123 and 72 ms, and one coordinator's log 54 ms in the second.

The end of the pass is a real cause. In the last 15 s or so of the run with 143 ms, all of the slowest lookups fell into the final 3 s, when about 70 scans merge and deliver their results. On one
coordinator they waited 148 ms for admission. Limiting concurrent merges and result encoding there has not been tried.

After a coordinator's machine was lost, the benchmark received all 320 results, but had not printed its report when we stopped the cluster two minutes later. Its client
keeps sending every other request to the lost machine, with a connect timeout of 10 s.
