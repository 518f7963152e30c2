# LOSS36: a repeated load attempt staged unsynced files

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a crash during staging and a later power loss, files of a published release were empty.
- **Cause:** A unit under 4 MiB left its sync to the staging. The second attempt replaced synced files, and the second staging remembered them as synced.
  A worker that missed the staging never synced its files, and counted them by their sizes.
- **Fix:** `UnitRunner` syncs every release file before its rename, and the directories after it. No release file has its name without being durable, whatever the staging does.
- **Cost:** The syncs of small units move from the staging into the units, and their directories are synced twice. The time was not measured.
- **Tests:** `DerivedLoadTest.syncsEachFileBeforeItHasItsName`.
