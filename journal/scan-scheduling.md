# Scheduling scans by bytes

**Problem.** The elevator of [convoy-policy.md](convoy-policy.md) ignored what a rider costs the disk. A one-column scan went from
2.5 s to 35 s beside one `SELECT *`, a cone waited for a whole revolution, and no test covered the scheduler, whose decisions
were mixed with its threads.

[scan-groups.md](scan-groups.md) replaced the partial visits that this entry chose.

## The simulation
`ScanSchedule` is a state machine with an injected clock. `SurveyDaySimulation` runs it on several simulated workers (2 cores,
125 MiB/s, 3,000 reads/s, 40 chunks each) with 80 scans in flight. A scan ends when all workers have finished it, so workers that
choose differently pay for it. Columns follow the benchmark's templates, and variants Zipf's law. Figures are scans per hour,
as means of four seeds; the main method prints them for any policy.

## How much may a visit spend on one more rider?
A visit's score is its riders' weight over its disk time to the power of the cost exponent. 1 is the relevance rule of Cooperative
Scans and 0 the elevator. Wide tables, 6 workers, no cache, no aging, progress exponent 0.5 (1 for the elevator):

| cost exponent | 240 scans | 1,200 scans |
| --- | --- | --- |
| 0 | 9,930 | 11,448 |
| 0.3 | 9,957 | 11,563 |
| 0.45 | 10,780 | 11,284 |
| 0.6 | 10,660 | 10,656 |
| 0.8 | 9,306 | 9,911 |
| 1 | 8,456 | 8,345 |

We expected the relevance rule to gain 20-50% by serving popular columns more often. It loses 15-27%. A waiting scan occupies one
of the 80 slots, and every partial visit repeats the columns that all scans use. With 70 riders the elevator is nearly optimal
in the steady state, and leaving riders out pays only at the start of a finite list. Without the progress term, the worst
slowdown of the elevator was 158 instead of 37, because scans with a few chunks left waited indefinitely.

The first version (eb15c63) used 0.5. On real processes with *narrow* tables it read 477 MB for each worker where the released engine
read 415 MB (4 workers, 160 scans, one run each): dropping the few riders of `ra` and `dec` halves a visit, but those riders then repeat
nearly all of it. The simulation had no narrow tables. With them, on 4 workers with a cache:

| policy | narrow, 160 | narrow, 800 | wide, 240 | wide, 800 | wide, 800: p95 and worst slowdown |
| --- | --- | --- | --- | --- | --- |
| elevator | 38,720 | 39,963 | 10,454 | 12,698 | 69, 109 |
| exponent 0.7, partial visits of at most 33% of the disk time | 37,378 | 35,275 | 11,974 | 12,114 | 48, 74 |
| ... of at most 22% | 38,496 | 38,842 | 11,848 | 12,270 | 49, 69 |
| and idle processor time priced low | 38,496 | 38,887 | 11,696 | 12,481 | 49, 58 |
| and aging by the time alone *with* the cache | 38,496 | 38,887 | 11,851 | 12,386 | 45, 53 |
| and aging from 30x, or 2x instead of 3x the median | 38,496 | 38,887 | 11,358 | 11,956 | 35, 41 |
| and the last two changes below (the default) | 38,399 | 39,368 | 11,513 | 11,900 | 36, 42 |

The default gives up 6% of the elevator's steady throughput to meet the slowdown limits, and gains 10% on the benchmark's list.

## Other decisions
- **Priority between visits** is weight over time to the power of 1.5. Against 1, the elevator went from 28,221 to 30,303 on the narrow
  list without a cache: object scans finish first, and their successors join the detection pass near its start. 2 gave no more.
- **Aging is relative to the convoy's median.** With absolute aging, an overloaded convoy served its oldest scans one by one: 1,500
  scans that arrive during 5 passes took 7.7 passes, and now take under 6.5.
- **Scans of few chunks weigh more.** On 12 machines, cones on `detection` took up to 38 s, since one rider of 1 chunk barely outweighed
  70 riders of 30. The weight is now the chunk count to the power of -1.5.
- **Small and large reads run together.** The row copy's reads used 2,900 operations per second at 40 MiB/s. One 2-core worker with
  200,000 wide objects, limited by a cgroup, 240 scans, three seeds, on a busy shared machine:

  | change | before | after |
  | --- | --- | --- |
  | large reads beside urgent small ones | 26,694, 28,026, 30,637 | 32,086, 32,196, 33,714 |
  | small reads beside urgent large ones too, with the weight above | 31,343, 27,828, 33,430 | 31,477, 31,050, 31,026 |

  The second change is within the noise. It stays because it removed the last 2-6 s of each run, in which only small reads were left.

## Cached data
One 32-core worker with 150 million narrow detections, on an otherwise idle machine, 320 scans, eb15c63 against its parent in alternating runs:
163,973, 185,591 and 172,653 scans per hour against 164,714, 163,564 and 167,900. Lone detection scans took 0.09 s instead of 0.20 s.

## The 22.6 GB
A worker of the released engine read 22.6 GB in a run where two passes need 12. We suspected outlier convoys, duplicates and transfers.
The same list without lookups, on 4 local workers with `scan.bytes_per_second`, had no outlier, one transferred chunk, and read 415 MB
where two detection passes need about 350; the object passes explain part of the rest. Scans thus account for about 14 GB. The other 8 GB are
probably the lookups, whose page reads triggered the kernel's read-ahead of 8 MB. That was not measured separately.
