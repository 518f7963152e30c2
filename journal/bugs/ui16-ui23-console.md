# Open bugs of the console

An independent model-run test in Chromium found these. Their causes have not been analyzed, and no fix has been tried. Each test is in `ConsoleTest`, and is expected to fail.

| ID | symptom | test |
| --- | --- | --- |
| UI16 | A histogram of a large result shows its sample's counts as rows. | `scalesOrLabelsTheHistogramOfASample` |
| UI17 | A plot keeps the period, *log* or *flip* of an earlier query. The test covers the period. | `clearsThePeriodForAnotherLightCurve` |
| UI18 | *Plot* shows the rows of a personal table that was replaced after the query. | `plotsNoRowsOfATableThatWasReplacedAfterTheQuery` |
| UI19 | In a low window the canvas is too small, and its note is cut off. The test covers the canvas. | `keepsThePlotReadableInALowWindow` |
| UI20 | *View* on a finished job during *Run* silently discards a result. | `showsOrReportsAResultThatArrivesAfterAPreview` |
| UI21 | The remaining time is estimated without a basis, and depends on the browser's clock. The test covers the clock. | `estimatesTheRemainingTimeIndependentlyOfTheBrowserClock` |
| UI22 | The refusal of an earlier poll signs out a user who has just signed in. | `staysSignedInAfterTheRefusalOfAnEarlierPoll` |
| UI23 | The advice for an uploaded column `RA (h)` fails. | `givesAdviceThatWorksForAnUnconfirmedUnit` |
