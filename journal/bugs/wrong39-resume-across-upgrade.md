# WRONG39: a download resumed across the upgrade is corrupt

Open, without a test. A client that sends `Range` without `If-Range` gets status 206 and bytes of another encoding, and pyarrow cannot read the file.
Both cases concern a job created on a 0.4.0 coordinator; the cause is the limit of [the earlier fix](parquet-bytes-changed-under-one-etag.md).

| case | a fix needs |
| --- | --- |
| begun on 0.4.0, resumed on 0.3.0 | the old encoder, since 0.3.0 answers |
| begun on 0.3.0, resumed after the upgrade | a flag in the job record that an old coordinator was registered |
