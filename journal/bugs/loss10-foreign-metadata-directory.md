# LOSS10: a foreign or empty store overwrote intact logs

**Found by.** Independent model-run tests of the metadata and job stores, and of the operator's tools.

**Symptom.** One member with another cluster's directory, or members that had started once without their volumes, erased the store on
every disk.

**Cause.** A directory had no identity. Epochs of unrelated histories were compared, and a member copied any leader and then deleted
its own log.

**Fix.** A store's ID is the creation time of its first entry, so it is replicated and checksummed with the data, and existing stores
already have one. A restore gives a new ID. A member waits, and says why, if the IDs differ, if its log is ahead of the leader's, or if
a majority is empty (`StartupChecks`). A forced start skips over 1,000 epochs, so that an omitted member cannot overrule it later, and that
member keeps its log in `replaced/`. The tests also found that a member could report that it had joined, and still return to waiting if
the leader stopped within 100 ms; joining is now final.

Nodes protect themselves too. A running one sends no request to another store, in which every record would seem deleted, and resumes
when its own returns. A worker's directory records its cluster, and is refused by another (`DirectoryIdentityTest.usesNoStoreButItsOwn`).

**Cost.** After a majority has lost its disks, the store needs `metadata force-start`; it used to start by itself. If every member
starts from an old copy, nothing can notice until a newer directory returns while it is still ahead.

**Test.** `MemberIdentityTest`.
