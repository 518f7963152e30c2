# Health and the scrub skipped a dropped table that a job still read

- **Found by.** A model's reading of the fix of K16; the test below reproduces it.
- **Symptom.** `cluster health --checksums` did not read such a table, and neither did the scrub. The job could fail after a disk was replaced.
- **Cause.** Both skipped every tombstone, although a pinned one keeps its files. The sweep, and so the drain, already covered them.
- **Fix.** Both ask `ResultPins.needsFiles`. It costs one metadata read for each tombstone.
- **Test.** `ReplicaSafetyTest.auditAndScrubCoverDroppedTableThatIsPinned`.
