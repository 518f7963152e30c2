# A block comment could remove the rest of the query

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** After `/*+-----+*/`, `/***/` or an unterminated `/*+`, the `WHERE` clause was ignored.
- **Cause:** Calcite's lexer tokenizes the inside of `/*+`, where `--` or a quote hides the end, and does not end a comment at `/***/`.
- **Fix:** The lexer's input skips each block comment up to the first `*/`. `TableChanges` follows the same rule.
- **Cost:** None.
- **Tests:** `expressions.sql`, `QueryErrorsTest`, `TableChangesTest`, whose case `/***/ SELECT */` had asserted the wrong rule.
