# The tail that remained, and owners by measured speed

## Problem
One worker of full size on an emulated disk runs the survey day's list in **78 s**, where 300 took 108 to 119 and 68db5a18 155. So the [earlier model](scan-assignment.md),
with its limit of 98 s, was too pessimistic, and the cluster still lost a quarter. An uncached scan waited 25.5 s instead of 19.3.

## What a model of the cluster showed
The model has 90 to 300 workers with 21 unequal chunks each, the traced scans, disks whose shares vary by 10%, and a fifth of the machines with processors of a third to two thirds of the speed.
It gave 80 s for one worker and 111 s for 300, with no further calibration. Figures are means of three seeds, for the first list and for later ones.

| policy | 640 scans, s | the peak, s |
| --- | --- | --- |
| transfers as they were | 134, 107 | 248, 207 |
| a transferred chunk stays for three chunks' time | 107, 102 | |
| and the giver counts its open read as half, as it does the peer's | 107, 101 | 175, 124 |
| and a new owner caches the selected columns | 105, 99 | |
| offers with a deadline instead of a rank | 110, 103 | 176, 124 |
| owners by measured speed instead of lasting transfers | 106, 99 | 152, 109 |

**Two workers passed one chunk to and fro.** A receiver delays a transferred chunk for 400 ms, until the tasks of all its scans have arrived. Meanwhile it was offered the giver, which had just finished the scan,
and by the biased estimate gave the chunk back. In the model one chunk moved 46 times in 16 s. On machines, 8% of an earlier build's transfers had followed a receipt within 0.7 s.

## Questions for 30 machines
Do these changes end the tail on real machines, whose processors differ by a factor of three and whose disks are shared, also at the peak? Do owners by speed beat lasting transfers there?
One machine has neither cause. 90 workers on 30 machines are about the fewest that include several slow machines, and give one coordinator the load that each of three has at 300.
The layout is otherwise that of the 300 workers, with two clients for the scans and 30% of the lookups. All runs are single.

| first cluster | 640 scans, s | the peak, s |
| --- | --- | --- |
| 26d4be73 | 101.0 | 106.7 |
| all of those changes, with owners by speed | 101.1 | 109.9 |

All 1,920 results were equal. The traces showed two mistakes:
- Scans of one column that no other scan read left the pass at a 24th of its bytes. They took 11% of the disks, and still waited 19 s, since each was narrow on only some workers. The limit is now a 55th.
- Speeds were forgotten while the cluster was idle, so the first two reads of each burst moved up to a quarter of all chunks. Samples of cold JVMs, 40 times as slow, lasted for a minute.

A second cluster had both fixed, the faster operators of d107fae7, and a switch between the two designs. The runs are in the order of their numbers.

| second cluster | lasting transfers | owners by speed |
| --- | --- | --- |
| 640 scans, s; chunks transferred | (2) 86.8; 4,599 | (1) 90.2; 7,082 |
| the peak, s | (4) 103.3 | (3) 104.5 |
| one disk of 30 at a quarter of its speed, s | (5) 97.6 | (6) 97.1 |
| p99 of one row by ID at the peak, ms | 244-272, while other tenants took 15% of the coordinator's machine | 120-141, with 2% |

## Choice
**Lasting transfers stay,** since the two tie and owners by speed need 350 more lines. The commit "Assign chunks by the workers' measured speeds" has those. The model's gain of 12% at the peak did not appear,
probably because there the workers' machines are 88% busy on average, so that no balance helps much. The other changes were not measured singly on machines.

## Starvation
A convoy's weight on the disk now grows with the shortness of its pass, which replaces a factor for some kinds of convoys. A narrow scan returns to a pass that has grown: one of a third of the pass's bytes had
left it beside two scans, and then delayed all tiny ones. With limited reads under load, on a busy machine:

| scan | alone, s | before | now |
| --- | --- | --- | --- |
| an external catalog | 4.0 | 17.2 | 7.4 |
| one small column that no other scan reads | 0.8 | 22 | 1.0 |
| a cross-match of both tables | 11 | 44 | 38.5 |

"Now" had the limit of a 24th. 24 equal workers reached 95% of the rate of one, and one at a quarter of the speed left 98% of that; those are from 6d3f5d68.

## What does not reduce the bytes
| design, in models of the traced scans | result |
| --- | --- |
| Passes over only the columns that complete the most scans for each byte, agreed by all workers | 89 to 95 s against 88; 0 to 3% less in a steady state; 16% more without a cache. The longest wait triples. |
| The same, chosen by each worker | 104 s against 88 |
| Other selections of the cached columns, such as more of the parent's | 96.6 s at best against 99.6, with the list itself as the training data |

A first model of such passes promised 10 to 25%. It had omitted the parent table's reads on one side of the comparison.

## Question for 100 machines
Where does the time go at full size after these changes and the faster operators, against 68db5a18 on the same machines? Was the peak's slow coordinator really due to other tenants?
Only 300 workers show the slowest of 100 machines, and three coordinators with 5,000 queries per second.

## Where the time goes on 300 workers
The builds are 68db5a18 and edbd3568, on the same machines and files, each after a restart and 240 other scans. All runs are single, and the clients are of one build. Seconds are the slowest client's.
The 1,920 results of both lists were equal, as were the 640 after the lost machine.

| | 68db5a18 | now | now, again | the peak, 68db5a18 | the peak, now |
| --- | --- | --- | --- | --- | --- |
| **seconds** | 148.8 | **104.5 (1.42)** | 94.9 | 194.7 | **141.0 (1.38)** |
| limit: one worker alone; at the peak, the workers' processor time spread evenly | | 78 | 78 | | 124 |
| bytes from disk for each detection and scan | 1.59 | 1.12 | 1.02 | 1.09 | 0.67 |
| a detection scan: half / 90% / all of its chunks, s | all: 33 | 12 / 20 / 24 | 13 / 20 / 22 | all: 73 | 22 / 34 / 47 |
| an object scan, likewise | all: 1.7 | 0.4 / 0.6 / 1.5 | 0.4 / 0.6 / 1.6 | all: 20 | 1.3 / 2.3 / 6.2 |
| the median disk, share of its limit | 98% | 97% | | 88% | 92% |
| workers' machines: scan threads; compiler; idle | 20%; 7%; 53% | 27%; 11%; 30% | 28%; 2%; 40% | 23%; 4%; 42% | 31%; 5%; 15% |
| the three coordinators' machines, idle | 79, 50, 78% | 72, 45, 76% | | 52, 26, 51% | 35, **12**, 44% |
| p99 of one row by ID; of ID lists, ms | 44-58; 88-103 | 55-65; 122-149 | 35-43; 69-99 | 2,074-5,370; 4,109-6,595 | 1,498-1,831; 1,965-3,166 |
| interactive queries refused | 0 | 0 | 0 | 2,178 of 849,000 | 1,985 of 625,000 |

The times until half and 90% are one client's medians. The third run repeated the list of the second with warm JVMs; 68db5a18 had no such run.
Destroying a machine in a fourth took 104.3 s, or **10% more**, and the p99 of the worst 10 s was 71 to 99 ms.

**Why the last were last.** On the normal day, no worker was last in more than 7 of one client's 80 scans. A chunk takes a twentieth of a pass, and a transfer about three chunks' time, so a tail of 2 to 5 s remains.
The slowest workers ran a fifth to a quarter of the median's chunks.

**The peak is limited by processors,** the coordinators' first. One of them had a machine that needed 1.4 to 1.9 times the others' time for the same load, and lost another 8 to 15% to other tenants.
In both versions it filled its queue, and took itself for cut off 10 or 11 times. So the earlier slow coordinator was no accident of one build: three coordinators of 8 cores have no reserve for 5,000 queries per second beside 400 scans.
Clients divide their queries evenly, and a saturated coordinator neither forwards lookups to an idle one nor sheds its jobs.

## Left to try
- Let a saturated coordinator give new jobs to its peers. Jobs' threads take two thirds as much of it as the lookups' carriers.
- Fewer tasks: transfers, of which each starts a task in every scan, raised the workers' RPC threads from 2 to 4% of their machines, and the coordinators' load by a fifth. That cause is inferred, not measured.
- The compiler takes a tenth of the workers' machines for the first five minutes, and that list is 10% slower than its repetition.
- A slow disk among 30 costs 8 to 12%, and a lost machine among 100 costs 10%, against the goal of 5%. In the former, the last workers were others than the slow ones, probably the receivers of their chunks.
- Scans of the parent table take a tenth of the disks, since they rarely share a read.
