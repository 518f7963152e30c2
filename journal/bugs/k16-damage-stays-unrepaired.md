# K16: known damage was forgotten

- **Found by.** The project's own records, and an independent model-run test of the operator's tools for the export.
- **Symptom.** A restarted worker counted a damaged chunk as verified, because it had the right size. Damage that an export read
  was not repaired. A new coordinator needed many sweeps to read its jobs.
- **Cause.** The state of a file was only in memory. Coordinators ignored damage in the files of releases. Sweeps paused after
  each batch.
- **Fix.** A worker keeps a marker beside a damaged file, and checksums marked files when it starts. A coordinator reports the
  damage that it reads to the workers. Sweeps no longer pause, and health fails until they have caught up (LOSS1). The
  remainder is in k16-health-misses-unread-files.md.
- **Cost.** One empty file for each damaged one; earlier versions delete it.
- **Test.** `ReplicaRepairTest.repairsDamageThatCoordinatorReadsAndRemembersItAcrossRestart`.
