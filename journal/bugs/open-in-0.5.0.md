# Open bugs without a file of their own

Independent model-run tests found these. None has a test that is expected to fail.

| ID | symptom | cause |
| --- | --- | --- |
| FAIL54 | During a rolling upgrade from 0.4.0, a download with credentials gets 503 if the coordinators have different certificates of a private authority, and `certificate_file` lacks that authority's. | The fix of [WRONG39](wrong39-resume-across-upgrade.md) relays the older coordinator's bytes, and has no key with which to verify it. |
| FAIL56 | 50 adjacent texts of 400 kB made windows over 3 million short rows take 14 to 50 s, against 2 to 7 s on 0.4.0. `MODE` of texts of 56 kB over 2,000 preceding rows did not finish 3,000 rows in 100 s. | By reading, `LargePartition` derives one block size from its densest rows since the fix of [CRASH24](crash24-array-to-text-cast.md). Blocks would need different lengths. |
| FAIL53, arrays | `POINT(p[1], p[2])` is refused for a stored `ARRAY[ra, dec, size_arcsec]`, which 0.4.0 answered. | A stored array has one unit for all elements. |
| INPUT31, numeric names | A concatenated header such as `id,2020,2019` loads as a row. | Seen once, and not analyzed. |

The fuzzer's queries of about 15 stages once kept restarting for minutes, with lowered thresholds and a worker killed every 3 s on an overloaded machine. The cause is unknown.
