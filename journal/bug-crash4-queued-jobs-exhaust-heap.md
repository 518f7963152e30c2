# CRASH4: queued jobs exhausted one coordinator after another

- **Found by** an independent model-run test of overload.
- **Symptom.** About ten queued jobs with 100,000 IDs each ended a coordinator of 768 MB, and then the one that took them over.
- **Cause.** Every job was planned at once, and kept its text, plan and row lists outside any budget. Synchronous queries did the same.
- **Fix.** A job reserves 24 bytes for each byte of its request, and twice its uploads, before it reads them or its checkpoint. Long synchronous queries reserve too. The budget consists of three weighted admission queues, by size, so that a short job never waits hours behind a large one. One statement of two million tokens exhausted a heap alone; the lexer now refuses by name what cannot fit, and concurrent planning is weighted by tokens.
- **Cost.** A job that waits for memory is planned twice: first only to commit its pins. With uploads above 1 MiB it pins nothing until it has its memory, as before.
- **Test.** `QueryMemoryBudgetTest`, which replaces `UploadBudgetTest`; `JobRequestTest.keepsTheTablesOfAJobThatWaitsForMemory` and `refusesAStatementWhoseTokensExceedTheHeapByName`.
