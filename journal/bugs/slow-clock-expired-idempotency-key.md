# LOSS43: a slow clock expired the key of a statement at once

- **Found by:** an independent model-run test with one worker's clock two hours behind, while another worker was down.
- **Symptom:** A repeated `DROP TABLE` with its `Idempotency-Key` removed a newer table.
- **Cause:** Of two clocks, the cluster's time is the earlier. The key's hour started from that time, and had passed when the third clock returned.
- **Fix:** The hour starts from the later clock, like a job's lifetime. So do the periods after a metadata recovery. A fast clock keeps the key longer.
- **Test:** `JobCommitTest.keepsTheKeyOfAStatementWhoseEndTimeIsFromASlowClock`.

## The execution duration

Reading found the same mistake in a job's start time: when the third clock returned, a job with `EXECUTIONDURATION` failed at once.
An attempt is now timed with the monotonic clock, and all attempts together from the later clock's start time. That time alone would have suspended the limit beside one fast clock of two.

- **Cost:** A job that an earlier version started gets its whole duration again, once.
- **Tests:** `JobCommitTest.doesNotMeasureTheExecutionDurationFromTheStartTimeOfASlowClock`, `countsEarlierAttemptsTowardsTheExecutionDuration` and `endsAJobAtItsExecutionDurationBesideAFastClock`.

## Regression: a fast clock postponed every expiry

An independent model-run test restarted all nodes with one of two clocks 30 days ahead. The period after the restart started at that time, so every earlier job counted as overdue and stayed for 31 days.
Each sweep now shortens a period that starts after the later clock's time, which it can once a third clock answers. Returning to the earlier clock would have let a slow one end the period early.

- **Cost:** One read per sweep. A job that falls due before the third clock answers is still postponed, and its user can delete it.
- **Test:** `RecoveryPeriodTest`.
