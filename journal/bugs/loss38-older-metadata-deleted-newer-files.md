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
- **Tests:** `JobFileCollectionTest.keepsWhatOnlyNewerMetadataLists` and `postponesAJobThatIsOverdueAtARestartOfAllMembers`.

## The remainders

Four cases stayed open, and were found by reading. In each, older metadata decided alone that something was unused. The rule is now that it first asks
a witness that has not returned to an older state with it. A user's own deletion stays final.

| case | witness | cost | test |
| --- | --- | --- | --- |
| A job that only newer metadata had extended, or whose `CREATE TABLE` only it had completed, expired after the day, or before a worker's proof. | An extension first writes a replicated marker. `ExpiryGuard` searches the workers for markers and for the table's parts before a job of an earlier generation expires. | An extension waits up to 2 s for its marker. The expiry of such a job makes one request to each worker, and waits while two domains have an absent one. A `CREATE TABLE` that a restart of all members interrupts, and that then fails, stays until it is deleted. | `JobFileCollectionTest.expiresNoJobThatOnlyNewerMetadataHasExtendedOrMadeATable` |
| The deletion of a base removed files of derived releases that only newer metadata has. The manual's advice to drop such a base again did so too. | Each worker has every release's manifest. `DroppedFileCollector` also reads those in directories without a record or a tombstone. | The shared files stay as long as that directory, also after a restore that was intended, and for a derived load that moved to a new directory. An unreadable manifest there stops that worker's deletions, with a warning. | `SharedFileTest.keepsTheFilesThatAReleaseOfNewerMetadataSharesWithADroppedBase` |
| A resumed load overwrote the files of a worker that was absent at the start of its attempt. | See [the load's entry](loss-restored-load-overwrote-published-release.md). | | |
| A member discarded its newer log once members from old copies had overtaken its epoch. | Such a start compares the logs of all members, and each voter stores which processes it has compared (`VoteHistories`). If the leader names one that never ran on the member's directory, the log is kept in `replaced/`. | One synced write for each start. A member that is killed between that comparison and its own start keeps a needless copy. | `MemberIdentityTest.keepsNewerLogWhoseEpochMembersFromOldCopiesHaveOvertaken` |

An independent model-run test of the operator's tools reached the first case within seconds: the newer metadata had deleted the upload of a completed `CREATE TABLE`, so the older one
deleted the job as lost. That deletion asks `ExpiryGuard` too.

The marker first needed two failure domains, like an upload. An independent model-run test showed that with one of two workers stopped, an extension failed after 10 s and the result expired.
The marker now goes to the live domains, and the extension is committed even without it (`JobFileCollectionTest.extendsAJobWithTheMarkerReplicasThatCanBeStored`).

**Rejected,** by reasoning:
- Never expire a job of an earlier generation. Each restart of a local cluster would keep all its results for ever.
- Wait for every worker's receipt. A worker that has sent no report between the copy and the extension proves nothing.
- Repair markers like results. A lost marker would make `cluster health` report an intact job as lost.
- Always keep a member's log at a restart. The copies would fill its disk, and a rotation could delete the one that matters.

## Without a witness

A witness need not exist: 0.4.0 wrote no markers, an extension succeeds while all workers are down, and a worker can miss a staging. These cases were found by reading.

**Jobs.** A bound replaces the witness. The last write of any replaced metadata preceded the recovery, and an extension reaches at most `job.retention` beyond its commit.
So an earlier job expires on time, but its tombstone keeps the files until that period after the recovery. An incomplete search for markers no longer postpones an expiry, except that of a `CREATE TABLE`.
With one failure domain and an absent worker, it had postponed every earlier job for ever.
The search did not stall the sweeper in one run: 160 earlier jobs expired within 5.4 s while one of three workers was paused.

- **Cost:** A restart of all members cannot be told from a start from old directories. After it, and after the upgrade from 0.4.0, the files and tombstones of earlier jobs stay up to `job.retention` longer. Those files are not repaired.
- **Rejected:** Postponing the expiry itself, which would break the announced destruction time after each restart. Refusing an extension without a marker, which lets the result expire.
- **Test:** `JobFileCollectionTest.keepsTheFilesOfAnExpiredEarlierJobForTheRetentionPeriod`.

**Releases.** A newer release inherits only files of a release that the older catalog still has, so they can be deleted only after a later tombstone.
Before each tombstone, `UnknownManifests` searches the live workers and records the lineage's unknown manifests in the metadata. Every collector reads those after the tombstone.
A worker that the search misses keeps its own replicas if it took part in the staging, and [staging requires](contradictions-of-the-manual.md) a verified replica of each inherited file.

- **Cost:** One request to each worker for each drop, which waits up to 5 s for a paused one.
- **Test:** `SharedFileTest.keepsSharedFilesOnAWorkerThatMissedTheReleaseOfNewerMetadata`.

**Limits.** An extension without a marker is protected for the present `job.retention`, even if that was longer at its commit. Members of 0.4.0 store no compared processes.
