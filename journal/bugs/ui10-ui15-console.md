# Six faults of the console

| symptom | cause | fix |
| --- | --- | --- |
| A reload cancelled a `CREATE TABLE` silently. | Closing the connection cancels a synchronous statement. | The browser asks before leaving, and the next page reports the cancellation from session storage. Submitting the statement as a job instead would leave a job in the list for each click. |
| The schema showed dropped personal tables, or lacked new ones. | Only statements that the page itself had seen caused a reload. | The page compares a hash of the tables with that of its catalog. The hash has its own endpoint, because listing may wait for a table's holders, which must not delay the status. |
| A running job was lost among newer ones. | It was last in a list that grew by two jobs a poll, and was no longer fetched once it had ended. | Older active jobs come first, and the last three that ended are fetched by ID. Keeping all ended ones on top failed the test: short jobs hid the running one. |
| "Failed to fetch" after an attached file was edited. | A `File` is a snapshot, and `fetch` hides the read error. | The page reads the file's start first, and asks for it again. A copy in memory would have sent the old rows silently. |
| *Run* showed no progress. | Only jobs had any. | The query registry keeps the progress of synchronous scans, and any coordinator finds it by user and `RUNID`. Lookups record none. Restarting a slow query as a job would repeat its work and count towards the job quota. |
| Two quick presses of Enter ran a statement twice. | Key presses have no click count. | A press within 600 ms of the last one, with the same text, is ignored. |
