# The fixed cost of a scan

## Problem
Scans that read almost nothing still took 27 ms each on one worker ([deep-roofline.md](deep-roofline.md)).

## Profile
The `main` templates on 10,000 objects, with 4 workers, 2 coordinators and 3 metadata members of 295433e3, after 2,400 scans; sampled with async-profiler on a shared machine.

| nodes | ms for each scan | largest shares |
| --- | --- | --- |
| coordinators | 22 | compilation 26%, waking and parking threads 15%, Netty 9%, ZooKeeper's client 7%, planning 5% |
| workers | 36 | storing and deleting the result 30%, compilation 25%, scanning 23% |
| metadata members | 9 | system calls 66%, half of them to wake and park threads |

Half of the cost of storing is ext4's search for a free inode (`recently_deleted`). Each replica takes three: two directories and the file.

## Changes, and what they did not gain
- ZooKeeper handles requests on its selector and commit threads, without its two worker pools.
- A coordinator lists its active jobs at most ten times a second, and not at every start and end of one.
- Tasks share [streams](task-streams.md).

| ms for each scan, three alternating runs at load 40 | 5f0a9cdf | all three, and the first changes to lookups |
| --- | --- | --- |
| coordinators | 23.9, 30.5, 21.7 | 25.1, 29.4, 23.6 |
| workers | 41.5, 49.6, 42.8 | 40.6, 56.7, 46.7 |
| metadata members | 9.9, 15.3, 9.2 | 9.3, 10.2, 8.9 |

On four workers this is no gain beyond the noise, and it does not exclude a loss on the workers. Two further changes were not timed:
- Under a quota, a submission and a completion each read all records of the user. `UsageIndex` reads only those that have changed: 3 of 200 in its test.
  A marker that passes through the watch replaces the write barrier, so the totals still include every acknowledged change.
- Two jobs are planned at once on a coordinator of up to 15 cores. Planning was the largest unbounded work of scans on the carriers that lookups need.

## Not built
- **A small part directly in the job's directory** would save one inode and one sync of five, at the price of a second layout.
- **Relaying Parquet that workers have encoded.** Encoding is 14% of a coordinator's samples during extractions, and Netty alone 13%, so this cannot gain five times.
  Clients would have to fetch from the workers.
