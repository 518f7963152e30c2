# Open bugs without a file of their own

Independent model-run tests found these. None has a test that is expected to fail.

| ID | symptom | cause |
| --- | --- | --- |
| FAIL54 | During a rolling upgrade from 0.4.0, a download with credentials gets 503 if the coordinators have different certificates of a private authority, and `certificate_file` lacks that authority's. | The fix of [WRONG39](wrong39-resume-across-upgrade.md) relays the older coordinator's bytes, and has no key with which to verify it. |
| INPUT31, numeric names | A concatenated header such as `id,2020,2019` loads as a row. | Seen once, and not analyzed. |

The fuzzer's queries of about 15 stages once kept restarting for minutes, with lowered thresholds and a worker killed every 3 s on an overloaded machine. The cause is unknown.
