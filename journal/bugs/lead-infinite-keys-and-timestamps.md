# Refuted: infinite keys of RANGE frames, and infinite timestamps

- **Found by:** independent model-run tests of the core and of the clients, as unchecked leads.
- **RANGE frames:** Two generated windows on a column with infinities differed from the tester's reference. Those two queries were not rerun.
  24 frames on 40,000 `DOUBLE` or `REAL` keys, with both infinities and NULL, gave PostgreSQL 15's sums of frame sizes:
  with 1 GB of memory, and with 300 kB in a centralized and a distributed plan.
- **Timestamps:** DuckDB's `'infinity'` in a Parquet file loads as `+294247-01-10T04:00:54.775807`. Parquet has no infinite timestamp, and that is
  the number of microseconds in the file. It survives a round trip through VOTable. An infinite `DATE` is refused
  with `long overflow`, which does not name the column.
- **Fix:** None for the frames. The timestamps [became errors](parquet-order-variant-and-infinity.md) later.
