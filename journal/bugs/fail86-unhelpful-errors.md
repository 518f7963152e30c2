# FAIL86 and UI26: errors that did not name their cause

- **Found by.** An independent model-run test.
- **Fix.** `CAST` accepts `MOC` and `REGION`. `SELECT INTO` points to `CREATE TABLE`. A text column of an upload in a geometry is reported with its first value that is no number, and its row. The recipe for parts sends credentials.
- **Failed casts.** Workers know no column names. The plan lists the columns of each target type, and the coordinator adds them to the message. A label on each CAST would have kept equal expressions from being shared.
- **Limit.** If several columns are cast to one type, the error lists them all.
- **Tests.** `DialectErrorsTest`, `ConsoleTest.namesTheValueThatMakesAnUploadedCoordinateText` and `namesTheColumnOfAFailedCast`.
