# The limits of a ten-year survey

The simulations covered 600 TB, 300 workers and 80 scans. This entry repeats them for 9 PB, 60 trillion detections, 450 and 1,000 workers and 400 scans.
The figures are in [docs/metadata-scale.md](../docs/metadata-scale.md#a-ten-year-survey).

## Found
- **Merging position samples was quadratic.** Protobuf's `addAll` copies the whole list, and a load merges 28,800 results. The simulation was still in CHECK_IDS after 175 s.
  With one `add` for each sample, it was in WRITE_CHUNKS after 61 s.
- **A writer's page metadata was outside the memory budgets.** Writing 50 integer columns to a null stream, the live heap was 160, 185 and 218 MB after 20, 41 and 61 million rows.
  It [now spills](bugs/n13-n14-large-chunks-exhaust-heap.md).
- **Index shards do not depend on the cluster's size.** 40 billion indexed detections on 6 workers give each 48,000 files, three times what stays open. Fewer shards
  would each need more writer heap, so this is unchanged.

## Failed: 400 scans in `MetadataLoad`
Two runs, with 1,000 and 450 workers, shared 32 cores at a load average of 90 to 150. In both, the simulated workers almost stopped sending heartbeats, and the
coordinators kept moving chunks. We stopped the first. In the second, the workers then lost their registrations, and scans failed with the error for unreachable chunks.
A coordinator used at most 1.9 GB of heap in the intervals that we read.

The probable cause is that one JVM simulates 180,000 to 400,000 tasks, and a worker's timer shares a lock with its yields. That is not proven, and a feedback loop between
stalls and forced yields is not excluded: in the first run, `ChunkBalancer.returnDisplacedChunks` had 42% of a coordinator's samples, since it intersects every task for each
returning worker. [bounded-rebalancing.md](bounded-rebalancing.md) has the loop and its fix.
