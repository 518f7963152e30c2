# CRASH24: a result with a repeated array or text could not be downloaded

- **Found by:** an independent model-run test of a join that repeats each spectrum 1,000 times.
- **Symptom:** Every format failed with "out of memory" on an idle coordinator. So did FITS for 200,000 rows of which one had a long text.
- **Cause:** A segment's size counted a dictionary entry once, but the encoders write it for each row, and FITS pads each row to the longest text. One batch could exceed a segment 125 times.
- **Fix:** `SegmentReader` counts each row's value and padding, and cuts a batch at the row that fills a segment. The cut does not depend on earlier rows, so a range request forms the same segments.
- **Cost:** Parquet row groups, Arrow record batches and the lines of BINARY2 end at other rows, so the encoding version is 8. A job's record now has the version with which all coordinators
  send it, and an unconditional resumption is refused for any other, except in CSV and TSV.
- **Not covered:** The number of parts still follows the stored size, so a part with repeated values can exceed 256 MiB.
- **Tests:** `SegmentReaderTest.countsARepeatedValueForEachRowAndResumesAtAnySegment`.
