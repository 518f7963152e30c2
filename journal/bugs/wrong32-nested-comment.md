# WRONG32: text inside a nested comment was executed

- **Found by:** a model-run review of the lexer.
- **Symptom:** `/* a /* b */ WHERE ra > 1 -- */` applied the condition, which standard SQL and PostgreSQL skip. Without the `--`, it was a syntax error.
- **Cause:** A comment ends at its first `*/`, and a line comment or string hid the second.
- **Fix:** A comment is an error if it would end later under nesting. `/* data/*.csv */`, which would never end, is still a comment.
- **Cost:** At most one more pass over the text.
- **Tests:** `QueryErrorsTest`, `expressions.sql`.
