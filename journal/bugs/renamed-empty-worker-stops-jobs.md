# No job completed after the host of empty workers was renamed

- **Found by.** An independent model-run test of the fix of HANG8.
- **Symptom.** Writes waited for a second failure domain, and named workers that no longer existed.
- **Cause.** An empty directory takes a new default ID. Its former ID stayed known, as a worker that is down in the former domain.
- **Fix.** The node removes that entry unless a running worker has the ID or [the cluster has a release](clone-forgets-failure-domain.md). Keeping the ID instead would refuse clones of an empty directory. There is no cost.
- **Test.** `DirectoryIdentityTest.forgetsFormerIdOfEmptyDirectoryAndItsFailureDomain`.
