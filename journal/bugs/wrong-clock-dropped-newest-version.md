# LOSS42 and FAIL60: `release drop --keep` deleted the newest version

- **Found by:** an independent model-run test with a coordinator whose clock was two hours behind.
- **Symptom:** Of two versions with one base, the later one was dropped. Repeating its load failed, as did `release load --publish`, because its files seemed to have changed since.
- **Cause:** The staging time was raised only above that of the base, and was compared with the file system's clock.
- **Fix:** It now exceeds that of every version in the lineage, and the record has the inputs' last change time, by their own clock. This has no cost.
- **Tests:** `SharedFileTest.ordersSiblingVersionsByTheirStagingIfAClockIsWrong`, `ReleaseLoadTest.acceptsARepeatedLoadThatASlowClockHasStaged`.
