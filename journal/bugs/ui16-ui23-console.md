# UI16 to UI23: the console showed stale or misleading values

An independent model-run test in Chromium found these. Each test is in `ConsoleTest`.

| ID | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| UI16 | A histogram of a large result showed its sample's counts as rows. | The labels did not depend on sampling. | The axis and the count of omitted rows name the sample. Scaling is impossible for *Run*, whose total is unknown. | `scalesOrLabelsTheHistogramOfASample` |
| UI17 | A plot kept the period, *log* or *flip* of an earlier query. | Only new columns cleared the period, and nothing cleared the scales. | Every result clears the period, and new columns clear the scales. | `clearsThePeriodForAnotherLightCurve`, `clearsTheScalesForOtherColumns` |
| UI18 | *Plot* showed the rows of a personal table that was replaced after the query. | The sample repeats the query. | The hashes of the personal tables that the query names must be equal before the query and after the sample. A first fix compared all of the user's tables, so an unrelated change failed the plot. | `plotsNoRowsOfATableThatWasReplacedAfterTheQuery`, `plotsASampleAfterAnUnrelatedPersonalTableChanged` |
| UI19 | In a low window the canvas was too small, and its note was cut off. | Both had only the remaining height. | The canvas has a minimum, the note and legend wrap above it (a later test found the legend over the points), and the column scrolls. | `keepsThePlotReadableInALowWindow` |
| UI20 | *View* on a finished job during *Run* silently discarded the result. | The later request owned the panel. | The outcome of *Run* always takes the panel, since a preview can be opened again. | `showsOrReportsAResultThatArrivesAfterAPreview` |
| UI21 | The remaining time had no basis, and depended on the browser's clock. | Before its first unit, an executing scan got the mean duration of other scans. | It has no estimate until then. The console uses the coordinator's `Date` header. | `estimatesTheRemainingTimeIndependentlyOfTheBrowserClock`, `ProgressTrackerTest` |
| UI22 | The refusal of an earlier poll signed out a user who had just signed in. | A 401 cleared whichever credentials were stored. | It is ignored if they have changed since the request. | `staysSignedInAfterTheRefusalOfAnEarlierPoll` |
| UI23 | The advice for an uploaded column `RA (h)` failed. | It recommended `IN_UNIT`, which refuses the unconfirmed unit `h?`. | The error gives the factor instead. | `givesAdviceThatWorksForAnUnconfirmedUnit` |
