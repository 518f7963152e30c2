# WRONG33: an outer join from a large union paired rows that violate its condition

- **Found by:** an independent model-run test of the core.
- **Symptom:** With a subquery in `ON`, two rows of a `UNION ALL` exchanged their matches. Seven pairs of rows among 320 million were affected.
- **Cause:** Some outer joins compute their matches first, and join them back by a row key. The key of a union was a hash of 53 bits.
- **Fix:** The key is the index of the union's input and that input's own keys. `RAND` still uses the hash, so that seeded values do not change.
- **Cost:** Such a join has at least two key columns instead of one; not measured.
- **Tests:** `UnionRowKeyTest`, `subqueries.sql`.
