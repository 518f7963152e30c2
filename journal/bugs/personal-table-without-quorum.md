# Lead: without a quorum, workers cannot read a large personal table

- **Found by** an independent model-run test.
- **Confirmed, and within the promises.** A worker reads the membership on demand, so one that has not done so before an outage cannot locate the
  table's holders. `mydb` needs a quorum, and a job retries without limit while there is none.
- **Run.** A job joined a table of 199,476 rows on freshly restarted workers, and the only metadata member was down for 45 s from its start.
  It failed with "no worker can process row ranges", was retried, and completed with the answer of a synchronous query. Nothing was changed.
