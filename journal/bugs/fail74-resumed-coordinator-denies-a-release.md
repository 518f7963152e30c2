# FAIL74: a coordinator denied a release that was published during its pause

- **Found by:** the fault test with seed 813. Four queries got "unknown release" as the user's error, within 30 ms after a pause of 18 s.
- **Cause:** With an expired lease and no session, names were resolved from the cache, so that named releases work without a quorum. That also applied to absent names, and to a pause, which is no outage.
- **Fix:** A coordinator waits for a renewal unless renewals have already failed for half of the lease.
- **Reverted:** At first, an absent name also needed a valid lease. The fault test's seed 902 then failed, because a dropped release got 503 after 8 s without a quorum. The fix of WRONG57 covers the pauses that this was for.
- **Tests:** `CatalogLeaseTest.awaitsTheFirstRenewalOfAnExpiredLeaseWithoutASession`.
  Four scripted pauses did not repeat the race on real processes.

## WRONG57: a reused name after a pause

- **Found by:** an independent model-run test of that fix. It also showed before the fix.
- **Symptom:** A coordinator was paused during a short loss of the quorum, and a release was dropped and loaded again. On resuming, it answered `COUNT(*)` from the dropped release's manifest.
- **Cause:** The pause counted as time in which renewals had failed, if one had failed or was pending before it.
- **Fix:** `PauseDetector` restarts that time after a pause of over a second.
- **Cost:** If a coordinator resumes during a loss of the quorum, queries that name their release in the next 5 s wait for 8 s.
- **Test:** `CatalogLeaseTest.countsNoPauseAsATimeOfFailedRenewals`.
