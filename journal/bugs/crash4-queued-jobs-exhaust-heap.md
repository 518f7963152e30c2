# CRASH4: queued jobs exhausted one coordinator after another

- **Found by** an independent model-run test of overload.
- **Symptom.** About ten queued jobs with 100,000 IDs each ended a coordinator of 768 MB, and then the one that took them over.
- **Cause.** Every job was planned at once, and kept its text, plan and row lists outside any budget. Synchronous queries did the same.
- **Fix.** A job reserves 24 bytes for each byte of its request, and twice its uploads, before it reads them or its checkpoint. Long synchronous queries reserve too. The budget consists of three weighted admission queues, by size, so that a short job never waits hours behind a large one. One statement of two million tokens exhausted a heap alone; the lexer now refuses by name what cannot fit, and concurrent planning is weighted by tokens.
- **Cost.** A scan that waits for memory is planned twice. A first version had one budget, and an independent model-run test showed that queued scans then blocked `DROP TABLE` and lookups, and that a waiting job could lose its tables. Planning and interactive execution now have a budget of their own, and a job commits its pins before it waits.
- **Test.** `QueryMemoryBudgetTest`, which replaces `UploadBudgetTest`; `JobRequestTest.keepsTheTablesOfAJobThatWaitsForMemory` and `refusesAStatementWhoseTokensExceedTheHeapByName`.
