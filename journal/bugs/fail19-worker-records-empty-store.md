# FAIL19: workers refused their own cluster after a start without the members' volumes

**Found by.** An independent model-run test of the fix of LOSS10, of which it was a regression.

**Cause.** A directory of an earlier version recorded the first store that it met, even an empty one.

**Fix.** A directory with replicas records a cluster only once that store lists one of its releases.

**Cost.** Until then the directory is not refused by another cluster, as in earlier versions.

**Test.** `DirectoryIdentityTest.recordsOnlyAClusterThatKnowsTheReplicasOfAnEarlierVersion`.
