# A coordinator with a hung disk kept outdated placements

- **Found by.** An independent model-run test of the fixes for hung disks, by reading; the test below reproduces it.
- **Symptom.** After a drain, the coordinator's queries failed for chunks that had moved.
- **Cause.** The thread that loads placements also deleted the local files of dropped releases, and blocked there.
- **Fix.** The deletion has its own thread. There is no other cost.
- **Test.** `HungCoordinatorFileTest.followsMovedReplicasWhileDeletionOfDroppedReleasesHangs`.
