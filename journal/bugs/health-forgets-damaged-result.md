# Health forgot damage that a read had found in a table

- **Found by.** An independent model-run test of the fixes of LOSS1 and FAIL5.
- **Symptom.** A read found a damaged replica while the only other holder rebooted. Health succeeded afterwards, and destroying
  the other holder lost the table.
- **Cause.** Only the memory of the reading coordinator knew of the damage. The coordinator that maintains the job compared sizes.
- **Fix.** The worker keeps a marker (`DamageMarkers`) until the replica matches its checksum again, and a marked replica fails
  the check of its size.
- **Cost.** One more file lookup in each check of a size.
- **Test.** `ReplicatedFilesTest.findsDamageOfAnEarlierReadByCheckingSizes`.
