# Health failed permanently for a file with more holders than `job.replication`

- **Found by.** An independent model-run test of the fixes of health.
- **Symptom.** After three holders were regrouped into two domains with `job.replication=2`, and a third domain joined, health never succeeded.
- **Cause.** The command's audit took the holder count as the replication factor.
- **Fix.** The audit requires that every holder is intact, and two domains. The coordinators check `job.replication`.
- **Cost.** While a coordinator of an earlier version remains, only the audit runs, so health accepts intact holders in two of three domains.
- **Test.** `ReplicatedFilesTest.inspectionAcceptsSurplusHolderInSameFailureDomain`.
