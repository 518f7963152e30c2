# HANG10: a hung disk blocked a coordinator's queries, or a worker's start

**Found by** an independent model-run test of the operator's tools, which froze a file system.

| symptom | cause | fix |
| --- | --- | --- |
| After a `publish`, a coordinator whose disk blocked writes answered no query on the new release, kept its jobs queued, and stayed ready. | It wrote its optional copy of the manifest before using it. Only workers watched their disks. | It waits for that copy for at most 1 s. After `disk.timeout` it leaves the membership and fails `/health/ready`, which also covers hung uploads, spills and reads. |
| A worker with a hung extra disk never started, and logged nothing. | The directory was opened without a timeout. | A probe with `disk.timeout` comes first, and the worker starts without that disk. |

**Cost.** A coordinator makes a synchronous write of one byte every sixth of `disk.timeout`. A load balancer removes a coordinator with a hung disk although it could still answer lookups.

**Tests.** `HungDiskTest`.
