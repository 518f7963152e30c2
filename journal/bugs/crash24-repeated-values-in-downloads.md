# CRASH24: a result with a repeated array or text could not be downloaded

- **Found by:** an independent model-run test of a join that repeats each spectrum 1,000 times.
- **Symptom:** Every format failed with "out of memory" on an idle coordinator. So did FITS for 200,000 rows of which one had a long text.
- **Cause:** A segment's size counted a dictionary entry once, but the encoders write it for each row, and FITS pads each row to the longest text. One batch could exceed a segment 125 times.
- **Fix:** `SegmentReader` counts each row's value and padding, and cuts a batch at the row that fills a segment. The cut does not depend on earlier rows, so a range request forms the same segments.
- **Cost:** Parquet row groups, Arrow record batches and the lines of BINARY2 end at other rows, so the encoding version is 8. A job's record now has the version with which all coordinators
  send it, and an unconditional resumption is refused for any other, except in CSV and TSV.
- **Tests:** `SegmentReaderTest.countsARepeatedValueForEachRowAndResumesAtAnySegment`.

## The size of parts

- **Cause:** The number of parts followed the stored size, so 4,000 rows that shared one array of 80 kB were one part of 320 MB.
- **Fix:** Each partial and the job's record also have the size of the strings and arrays if each row had its own. The parts follow the larger size, and quotas the stored one.
- **Cost:** One pass over the codes of each such column. A job of an earlier version keeps its parts. Parts have equal row counts, so one with unusually long rows is still larger.
- **Test:** `LargeResultTest.dividesAResultByTheSizeOfItsRepeatedValues`.

## Rows of several megabytes

- **Found by** [a soak test](verdicts-of-crash-leads.md), in which four downloads of rows of 11 MB delayed lookups by up to 8 s, and ended the coordinator after five minutes.
- **Cause:** A segment has at least one row. A download reserved 4 MiB for each of up to ten segments, whatever their rows were.
- **Fix:** If the mean row, or any that it reads, exceeds a sixteenth of its reservation, a download drops that segment, releases its memory, waits for about 20 times the row's size, and continues from there with one task.
  The bytes of the file are the same. A result above 8 MiB is no longer tried inline, which read its first row without a reservation.
- **Cost:** Rows above 768 KiB are encoded on one thread, and such a download can queue after its headers.
- **Test:** `ResultStreamerTest.reservesMemoryForARowThatExceedsASegment`.

## The text of one row of 80 MB

- **Found by** an independent model-run test of sorts of such rows. CSV and TSV got 503 on a coordinator of 1 GB.
- **Cause:** The encoder held the text of every array, and that of the whole row.
- **Fix:** Arrays are formatted 4,096 elements at a time. From a row of 8 MiB on, `StreamingSegmentEncoder` writes CSV, TSV and TABLEDATA in pieces. The bytes are the same.
- **Cost:** After such a row, reading, encoding and writing no longer overlap. TSV formats a long array of strings twice, to decide on its quotes. Not measured.
- **Test:** `ResultStreamerTest.writesTheTextOfAVeryLongRowInPieces`.
