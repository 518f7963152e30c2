# HANG30: a value-added load repeated its key phases without end

- **Found by.** An independent model-run fuzz test of lineages.
- **Symptom.** A value-added table had a sentinel parent ID that an orphan of the release also had. READ_KEYS and CHECK_IDS ran 1,990 times, until the coordinator's stack overflowed.
- **Cause.** The release's orphan IDs are listed among the parents, to give them their chunks. One test for a parent row excluded them and the other did not, so the ID became a sentinel and was adopted in turn.
- **Fix.** Both use `IdChecker.hasParentRow`. Its value for an ID is the same in each pass, so a pass cannot undo an earlier one, and the passes need no limit.
- **Cost.** None.
- **Test.** `IdColumnsTest.loadsAValueAddedSentinelIdThatAnOrphanOfTheReleaseHas`.
