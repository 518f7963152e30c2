# An upgraded worker's empty disk adopted the wrong cluster

- **Found by.** A model's reading of the fix of LOSS10; the test below reproduces it.
- **Symptom.** At its first start after an upgrade, a worker met members without their volumes. Its empty extra disk recorded that store.
  Once it held a file, the worker refused its own cluster. Nothing was lost.
- **Cause.** Each directory decided alone whether the store could be its own.
- **Fix.** While a worker has replicas of an earlier version that the store does not know, none of its directories records the store. There is no cost.
- **Test.** `DirectoryIdentityTest.recordsNoClusterOnEmptyExtraDiskBesideUnknownReplicasOfAnEarlierVersion`.
