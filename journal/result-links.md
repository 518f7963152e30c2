# Results that bypass the coordinator

## Problem
With extractions, 300 workers reached 40 to 57% of linear throughput. Each coordinator received 110 MB/s and sent 175 to 200, which filled its link.

Downloads explain only the first 110. In the benchmark, a worker with 200,000 objects contributes 0.1 to 2 MB to an extraction. Every partial under 1 MiB went to the coordinator,
from there to three replicas, and back for the download, which encoded it as Parquet. Each run of small partials between two large ones also became a part of its own, one after another.

## Links
These options were compared by reasoning.

| option | cost | outcome |
| --- | --- | --- |
| Redirect each part to a worker | Workers need the encoders and the job's index. A part of 16 MiB spans many workers, so most bytes cross the network twice. One file cannot be assembled from parts. | not built |
| A JSON list of byte ranges | The header, the footer and the rows outside row groups need a layout pass and further requests. All links expire together, whatever the file's size. | not built |
| The file's own response, with a link in place of each stored row group | A small binary format. | chosen |

The chosen form needs no further round trip, and a coordinator without links, or an older one, simply sends the file. The client has one recovery for expiry, moved
replicas and firewalls: it asks again from its offset.

The key is in the metadata store, because a loopback cluster has no credentials. A key for each worker process, in its registration, would rotate by itself, but registrations
are logged and passed between nodes. The URL has its own field there, since a 0.3.0 coordinator takes every node with a URL for a coordinator.

## Packing
| option | cost | outcome |
| --- | --- | --- |
| Store every partial as a part | 1,350 synced files of a few kB for one result on 450 workers, and as many requests of the coordinator. | not built |
| A holder packs about 2.5 MiB from its neighbors | One more transfer between workers. | chosen |

After any failure the coordinator packs that group as before, which also identifies a lost partial. The copies of a worker's parts go to four successors on a hash ring. With
random targets among 450 and an idle timeout of 10 s, almost every copy would open a TLS connection. Neither change was timed: they need a large cluster.

## Measurements
`SELECT * FROM object` as a job, 158 MB of Parquet, on four workers of 2 cores without TLS. Six jobs after ten others, in one run each, on a shared machine at load 45.

| | 295433e3 | stored row groups and links |
| --- | --- | --- |
| coordinator, ms for each MB | 9.1 | 2.4 |
| workers | 22.4 | 17.0 |
| all nodes | 32.1 | 20.0 |
| download, MB/s | 635 | 2,082 |

The second column ran under a profiler. Compilation took 47% of that coordinator's samples and 30% of a worker's.
