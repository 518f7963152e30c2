# INPUT9: uploads lost or gained rows silently

**Found by** an independent model-run test of clients.

| symptom | cause | fix |
| --- | --- | --- |
| A VOTable with an empty first table gave its second. | A table without DATA was tried last. | A later table is read only if it refers to the first for its fields. |
| A result with `QUERY_STATUS=ERROR` gave its partial rows. | INFO was ignored. | It is an error. |
| The first row `M31,(saturated)` was dropped. | Any bracketed word was a unit. | An unknown word is one only in a row of bracketed words and hyphens. |
| The commented-out row `#M32,8.1` loaded. | In a text column `#` was data. | It is an error, unless every row has it, or it is prose: `# ` and no number. A first version took `# ` for a comment, and a second test showed that this dropped stars named `# 1`. |

**Cost.** A first column in which only some unquoted values start with `#` is now refused. The test case that read `#a` beside `b` as data
now expects that error, and two new ones read it quoted, and beside `#b`.

**Tests.** `VoTableFormatTest`, `CsvFormatTest`.
