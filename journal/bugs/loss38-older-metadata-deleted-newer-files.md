# LOSS38 and N1: older metadata deleted what the newest lists

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a mistaken restore of an older backup, or a start from old directories, and a return to the newest metadata, results and personal tables had no replica.
- **Causes:** A job that ran again made its first execution's parts unlisted. A worker that had sent no report since the copy could not prove the
  rollback, so a missing record counted as a deletion. By reading, expiry and the deletion of surplus replicas trusted the older records too.
- **Fix:**
  - The generation also ends when no member's process from it is still running, since a start from old directories restarts all of them.
  - The unlisted files of a job from an earlier generation stay until its deletion. The record names their workers, so that the deletion reaches them.
  - For a day after a restore, a forced start or a proven rollback, such jobs do not expire and keep their surplus replicas. The newer metadata may have extended
    a job, made it a table or moved its files. A postponed job whose files are gone expires at once.
- **Cost:** Jobs that a restart of all members interrupts keep their partial output until they are deleted. After such a restart, unlisted files of jobs that were
  deleted before it stay. Each sweep asks the members for their incarnations. In a store that was once started by force, each election counts as a recovery,
  and postpones a job's expiry at most once.
- **Follow-up:** A second model-run test showed that the first sweep after a start from old directories precedes the workers' proof, and expired an extended job. So a job that is overdue
  at any restart of all members is postponed too. Jobs that expire during such an outage therefore stay a day longer.
- **Not covered:** Expiry after that day, and of a job that becomes due between a start from old directories and a worker's proof of it. A user's own deletion is final.
- **Tests:** `JobFileCollectionTest.keepsWhatOnlyNewerMetadataLists` and `postponesAJobThatIsOverdueAtARestartOfAllMembers`.
