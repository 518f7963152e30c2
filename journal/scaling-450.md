# Weak scaling to 450 workers

## Question
Do 450 workers with 4.5 billion detections keep 85% of the scan rate of 30 workers with 300 million, extractions included? Does any query fail, or any
answer change, when a machine is lost at the peak?

One machine cannot answer this. It ran 20 real workers and 450 simulated ones ([wide-scans.md](wide-scans.md)), which have no network links to fill, and full links were the limit
at 300 workers. [Links and packing](result-links.md) and coalesced partitions were built for that limit, and show no clear gain at the size of one machine.

## Plan
The layout is that of the [earlier runs](scaling.md): three one-core workers on each machine of 4 cores, and three coordinators on machines of 8. The 30 workers run first.
The other 140 machines are added only if that run has no failure.

## Result
The figures are in [docs/scaling.md](../docs/scaling.md#weak-scaling). **The goal was missed:** 63% by the slowest client's time, or 71% by the sum of the clients' rates.
Version 0.2.0 had 40 to 57% at 300 workers with extractions (34,700 and 50,300 scans per hour against 86,000 and 88,600), with four clients. Without extractions it had 91% at 99 workers and 74% at 300 (73,100 against 99,000).

- Without extractions, one run on 450 workers was within 4% of 30 workers with them. So the extractions are most of the gap. Each client downloads 1.8 GB in a run, which takes
  9 s of its 16 to 22 s at the 200 MB/s measured earlier. The clients' links may therefore be the limit. More clients would show that.
- A worker read 6.7 GB in a run, against 3.4 GB among 30, so scans shared half as many reads. The cause is unknown.
- Generating 4.5 billion detections took 60 s, and 300 million 43 s.

## Not answered
No machine was destroyed, and DuckDB checked nothing. The run was interrupted before those steps, and the machines were released with their logs and a coordinator profile still on them.
The figures come from the summaries that each run printed. Copy the files after each step.

## Plan for a second run
Is the gap in the cluster or in the clients? And does a query fail, or an answer change, when a machine is lost at the peak?

| change | reason |
| --- | --- |
| Eight clients run scans, and two others run lookups. | Downloads may have filled the links that the lookups used. |
| A run has 1,280 scans instead of 400. | One late extraction can be much of a run of 20 s. |
| Counters are kept for each worker. | A scan waits for its slowest worker and its download, so the other workers have fewer scans to share a read. The doubled reads may thus be an effect of the gap, and not its cause. This is untested. |

The figures will therefore not compare directly with the first run's. The peak runs twice with the same scans, once with the loss, and DuckDB checks three queries over all chunks.
A rehearsal had four worker processes on one machine, of which one was killed 2 s before the scans ended. All 480 results were equal, and DuckDB agreed on 39 chunks.
The second run has not taken place.
