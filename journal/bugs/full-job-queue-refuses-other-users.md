# One user's 10,000 queued jobs made a coordinator refuse everybody's

**Found by** an independent model-run test of the core.

**How it showed.** Another user's `SELECT 1` as a job, and a synchronous `DROP TABLE`, got 503.

**Cause.** The limit on a coordinator's active jobs kept no share for other users, and no page named it.

**Fix.** 2,500 further jobs are accepted from users who have fewer than 100, and for `DROP TABLE`.

**Cost.** A coordinator holds up to 12,500 jobs.

**Test.** `ActiveJobLimitTest`.
