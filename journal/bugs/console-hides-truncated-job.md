# The console hid a job's truncation, drew false spikes and named an empty release

**Found by** an independent model-run test of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| The preview of a job that `MAXREC` had truncated looked complete. | It discarded the overflow flag, whose only message advised submitting a job. | The preview warns "truncated by the job's MAXREC". |
| One value of 40.3 among integers gave a flat histogram alternating bars again (UI2). | A bin spanned a whole number of the smallest gaps, which one row can set. | The step is the 10% quantile of the gaps, weighted by rows, and bin edges lie between the grid's values. |
| `SELECT 1` showed "1 row · release ·". | The word was unconditional. | It appears only with a release. |

**Cost.** None.

**Test.** In Chromium, `ConsoleTest.warnsInThePreviewOfAJobThatMaxrecTruncated`, `drawsAFlatHistogramDespiteOneOffGridValue` and `namesNoReleaseForAResultWithoutOne`.
