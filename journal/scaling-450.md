# Weak scaling to 450 workers

## Question
Do 450 workers with 4.5 billion detections keep 85% of the scan rate of 30 workers with 300 million, extractions included? Does any query fail, or any
answer change, when a machine is lost at the peak?

One machine cannot answer this. It ran 20 real workers and 450 simulated ones ([wide-scans.md](wide-scans.md)), which have no network links to fill, and full links were the limit
at 300 workers. [Links and packing](result-links.md) and coalesced partitions were built for that limit, and show no clear gain at the size of one machine.

## Plan
The layout is that of the [earlier runs](scaling.md): three one-core workers on each machine of 4 cores, and three coordinators on machines of 8. The 30 workers run first.
The other 140 machines are added only if that run has no failure.
