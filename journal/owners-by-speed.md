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
