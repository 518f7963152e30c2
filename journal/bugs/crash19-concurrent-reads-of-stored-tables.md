# CRASH19: concurrent queries on a large personal table ended workers

**Found by** an independent model-run test of the core.

**How it showed.** 80 to 100 queries at once on a table of 56 MB ended one to three of three workers of 1 GB, whose direct memory was exhausted.

**Cause.** The streams of stored rows were in no budget, and each unit had five of them ([CRASH14](crash14-read-ahead-of-slow-downloads.md)).

**Fix.** A unit of a stored table reserves input buffers like a merge. An interactive task reserves one stream's buffers.

**Cost.** Such units wait for each other and for merges, in the turn of their user.

**Test.** `UserSharesTest.queuesReadsOfStoredTables`.
