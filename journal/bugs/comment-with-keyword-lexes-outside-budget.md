# A comment with the word "drop" made a long query exhaust a coordinator

**Found by** an independent model-run test of the clients.

**How it showed.** 24 queries of 3.4 MB that began with `-- drop duplicates` exhausted a heap of 1 GB, and delayed lookups by 7 to 14 s.

**Cause.** To recognize `DROP TABLE`, the request's thread lexed any text that began with a comment and had the keyword, outside the planning budget.

**Fix.** A text whose first word after plain comments starts a query is not lexed. Neither is a long text for the challenge of an anonymous caller.

**Cost.** An anonymous job above 64 KiB on `mydb` ends in ERROR instead of getting 401. A text that starts with a hint and has the keyword is still lexed.

**Test.** `TableChangesTest.doesNotLexAQueryWhoseCommentHasAKeyword`.
