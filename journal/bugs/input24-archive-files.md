# INPUT24: files from journals and archives got errors with a wrong cause

**Cause.** Whatever matched no signature went to the text reader, which reported field counts or invalid UTF-8. An MRT file had to start with `Title:`.

**Fix.** `FormatDetector` recognizes MRT by its byte-by-byte description, and a CDS data file by the ReadMe in its directory. Commons Compress and XZ for Java
decode bzip2 and xz. `UnsupportedBinaryFormats` names the rest. A signature that is plain letters, such as `BZh` or `ORC`, also needs the bytes after it, so that it can be a column name.

A ReadMe's status change time counts as that of its data files. Otherwise a repeated load would reuse rows that were parsed before the ReadMe was corrected.

**Checked** on a cluster with 15 CDS and MRT samples of astropy's test data: 12 load, and three are refused because they are excerpts of the declared records.

**Tests.** `FormatDetectorTest`, `FileSelectionTest`.
