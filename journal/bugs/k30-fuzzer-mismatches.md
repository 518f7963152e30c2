# K30: fuzzer mismatches that were attributed to DuckDB

- **Found by:** a review of the project's own records.
- **Symptom:** Mismatches in the rounds from seed 9200 had not been checked on PostgreSQL, and seed 9106 had not been rerun.
- **Cause:** None was reproduced as a wrong answer. With the query generator of `8c4d2cf` and 1,500 queries for each seed, seeds 9106 and
  9200 had no mismatch with DuckDB, nor with PostgreSQL 18.6, which could check 1,488 and 1,469 queries. Seeds 9201 to 9216 had none with
  DuckDB either, so there was none to take to PostgreSQL. One query of seed 9205 was not judged, because the comparator had not finished it
  after 13 minutes.
- **Fix:** None was needed. Query 2019 of seed 9207 failed with an internal error, which is fixed with FAIL2.
- **Tests:** `InProcessFuzzTest` with `fuzz.postgres`.
