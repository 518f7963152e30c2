# Parquet levels in the encoding BIT_PACKED gave wrong NULLs

**Found by** reading Hardwood's log, and confirmed with a generated page.

**Symptom.** Such a page failed with a misleading error, or loaded with wrong NULLs if its first 32 levels were a plausible length.

**Cause.** Hardwood 1.0.1 and `PageSplitter` decode all levels as RLE, whatever the page declares.

**Fix.** `LevelEncodings` refuses the page and names the encoding. Levels whose maximum is 0 are not stored, and current writers declare BIT_PACKED for them, so those pass.

**Cost.** Files with such levels, which only writers before format 2.0 produce, must be rewritten.

**Tests.** `HardwoodPatchesTest.refusesBitPackedLevels` and the two after it.
