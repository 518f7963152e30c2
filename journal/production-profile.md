# Measuring the production profile

## The data

A variant of a measurement is the original with 3% of noise that depends on the row's ID, so narrow columns keep their values, and a row is the
same in a chunk and in an overlap file. The benchmark finds the variants in TAP_SCHEMA, so it needs no option. b166593 has the generator
with the scan path of 0.1.0, and is the baseline.

With 500 interactive queries per second and no scans, the baseline failed 12,514 of about 25,000. Its scans were therefore timed without them.

## Runs

Twelve workers with 2 cores, 125 MiB/s and 3,000 operations per second; 240 scans. The builds did not alternate, since each needs its own release
and a machine's disk holds one.

| build | templates and seed | scans per hour | disk reads of a worker |
| --- | --- | --- | --- |
| baseline, best settings, no lookups | main 11 | 6,618 | 16.8 GB |
| | held-out science 12, 13, 14 | 4,933, 5,565, 6,679 | |
| 03572e0: streaming, row copy, larger chunks | main 11, first run | 8,820 | |
| | science 13 | 10,984 | 8.1 to 9.4 GB |
| 0131b03: compression, mixed reads, pacing | held-out science 12, first run | 9,684 | |
| | main 11 | 13,226 | |
| | held-out science 12, 13, 14 | 13,252, 13,535, 15,031 | 7.0 to 7.4 GB |
| b6f3df9, on 11 workers | held-out science 12, 13, 14 | 11,100, 11,952, 13,619 | |

A machine was lost at the last restart; the cause is unknown. Eleven workers explain a factor of 0.92 of the last row's 0.84 to 0.91. The rest may
be the smaller cached share, the placement after repair, or the smaller batches; we did not separate them.

The one-row p99 of 0131b03's last three runs was 358, 137 and 63 ms. The first began after several idle minutes, when the nodes had
probably returned their heaps. A file in memory limited the page cache, which still held 0.4 to 1.4 GB, depending on the heap: more than the profile allows.

b6f3df9 also gave 11,626 on main 11, with a slowdown of 49 at p95 and 57 at worst, and a one-row p99 of 65 to 98 ms on the held-out lists.
At 300 operations per second it gave 657 scans per hour and a p99 of 252 to 740 ms. Repairing the lost worker's 16 GB took 69 s.

Later runs resized the file in memory ten times a second, which held the page cache at a tenth; see [scan-groups.md](scan-groups.md). ClickHouse allocates
faster than that and was killed, so its runs dropped the page cache at twice the size instead. The comparisons on one machine used 5ef8b1f.
