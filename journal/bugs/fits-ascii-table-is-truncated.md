# Half of all FITS ASCII tables were refused as truncated

**Found by** an independent model-run test of the fixes to the file readers.

**Symptom.** An intact table at the end of its file was "truncated" if its last block of 2,880 bytes was more than half full.

**Cause.** After the last row, STIL's `AsciiTableStarTable.streamStarTable` skips the used length of that block instead of its padding.

**Fix.** STIL gets the data followed by one block of zeros. Rows are also read from the file itself, so real truncation is still an error.

**Cost.** None.

**Test.** `FitsFormatTest.readsAnAsciiTableThatEndsAnywhereInABlock`.
