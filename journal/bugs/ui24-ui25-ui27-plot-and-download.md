# UI24, UI25 and UI27: the console's plot and download

- **Found by.** An independent model-run test.
- **Symptoms.** The sample of a `TOP` query was called one "of the whole result", but shared no row with it. At 1280x720 the x axis was below the window, and a continuous column got twelve colours and "2928 more". "Failed to fetch" stayed after a repeated download.
- **Fix.** The note says that the query ran again; storing every preview as a job would cost more than the plot. The editor shrinks while the plot is shown. Numbers with more values than the palette get a linear scale. A download's error names it, and the next attempt clears it.
- **Tests.** `ConsoleTest.showsTheWholePlotOfASecondRunWithAColorScale` and `namesAFailedDownloadAndClearsItsErrorAfterARepeat`.
