# A move of replicas could make a proprietary release public again

**Found by** reading `ReleaseGroup.publishMoves` while adding the archive's URL to a release's record.

**Cause.** The commit compared only the placements, and then stored the record from which it had planned, with the latest state. A `release set --readers` between the plan and the commit was
undone. Moves are committed every second during a repair.

**Fix.** The commit copies the new placements into the latest record, and nothing else.

**Test.** `ReplicationChangeTest.keepsTheReadersThatWereSetWhileAMoveWasPlanned`.
