# A VOTable with over 100,000 escapes was refused

**Found by** an independent model-run test of clients.

**Symptom.** A table with `&lt;` or `A&amp;A` in that many cells was "invalid XML", and so was such a job's description in the client.

**Cause.** The JDK's limits on the size of entities also count the predefined ones.

**Fix.** Both parsers lift these two limits. A declared entity may have 1,000 characters, and the JDK still expands at most 2,500. There is no other cost.

**Tests.** `VoTableFormatTest.readsAnyNumberOfEscapesButLimitsDeclaredEntities`, `ClientCommandTest.readsAJobWhoseQueryHasManyEscapes`.
