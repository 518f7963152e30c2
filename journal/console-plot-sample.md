# Plotting a result of more than 20,000 rows

**Problem.** The console plotted the rows of its preview. Results arrive in chunk order, so the first 20,000 rows of a large result are a
few patches of the sky, and those of a sorted result are one end of its range.

**Options.** Only the last was built; the others were rejected on paper.

| option | why not |
| --- | --- |
| Download all rows and bin them in the browser | The transfer grows with the result. |
| Download many small parts of a job's result | A sample of contiguous ranges is not uniform, and *Run* has no stored result. |
| Sample in the coordinator while it streams the result | The whole result, with all columns, is stored and passes through one node. |
| A density grid by `GROUP BY` | Needs one pass for the bounds and another for the counts, and both again when an axis becomes logarithmic. It would show rare outliers, which a sample can miss. |
| `SELECT TOP 20000 x, y FROM (query) AS plotted (c0, ...) ORDER BY RAND()` | Chosen. |

The chosen query needs no server code, names only the plotted columns, and is a top-N, whose memory is bounded. A job's
result is read as `myjobs."ID"`, so its scan is not repeated. The alias list makes repeated and generated column names addressable. The
query is sent only while the plot is shown, with the release of the preview.

**Check.** `ConsoleTest.plotsAUniformSampleOfALargeResult` sorts 60,000 rows so that only the last third has a NULL. A prefix has none, and the
sample must have 6,200 to 7,100.
