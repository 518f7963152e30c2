# Client options were ignored without notice

**Found by** an independent model-run test of the clients (the first two), and by reading the other client commands.

**Symptom.** `query --upload t=a.csv --upload t=b.csv` read only `b.csv`. `query --detach -o FILE` wrote no file. `job result --connections` without `--output-directory`, and `job list --running --limit`, had no effect.

**Cause.** The uploads were a map, and nothing checked the combinations.

**Fix.** Each is an error before any request is sent. **Cost.** Scripts must drop such an option.

**Test.** `ClientCommandTest.refusesAnOptionThatWouldHaveNoEffect`.
