# A grammar in place of token rewriting

## Problem
Eleven classes rewrote tokens until Calcite's unmodified parser accepted them: TOP and TABLESAMPLE travelled as hints, `|` as `^`, and precedence was
corrected by inserting parentheses. Each pass guessed the structure from neighboring tokens, and `CREATE TABLE` had a parser of its own. Lambdas,
`CREATE FUNCTION` and `GRANT` would each have needed another pass.

## Options
Only the last was built.

| option | why, or why not |
| --- | --- |
| Calcite's template | Precedence is in its operator table, not in the template, and it reserves 400 words. We would maintain a fork of a 266 KB file. |
| ANTLR with a syntax tree of our own | It would also remove Calcite, but 33 binder classes read Calcite's nodes. It remains possible: only the builders in `syntax` create nodes. |
| **ANTLR, with builders that create Calcite's nodes** | The binder changed in six places. |

The grammar already has `INSERT`, `GRANT`, `REVOKE` and the `WITH (...)` of `CREATE TABLE`; `StatementBuilder` refuses what is not implemented.

## Bounded lookahead
ANTLR's prediction reads on for as long as two alternatives are viable, and caches each step in an automaton that all threads share. With names that are
keywords only in context, SQL is ambiguous: `DATE 'x'` is a literal, or the column `date` with the alias `x`. `BoundedPrediction` therefore ends each decision after three tokens
and takes the first viable alternative, so time is linear and the automaton is bounded for any input. The cost is that rules must be left-factored:
one rule covers a parenthesized expression, list and subquery, and the builder checks which is allowed. Join conditions are a flat list that the builder nests.

ANTLR orders the binary alternatives of a left-recursive rule before the postfix ones, whatever the file says. `= ANY (...)` is therefore a right operand, not an operator.

## Equivalence
The old and the new build planned 87,000 statements: the SQL of the planner's tests, 64 unusual statements, every keyword in 20 positions, and 100,000 random
token mutations before duplicates were removed. About 6,500 were valid, and the serialized plans and result columns were compared.

- The comparison found that `ASC`, `DESC` and `ILIKE` had been usable as names, and that `UNNEST`, `ARRAY[` and a subscript had taken a subquery without parentheses. All still do.
- Plans differ only for `DROP TABLE` and for `SELECT ... WHERE` without `FROM`, which no longer has a hidden table. `SELECT * WHERE TRUE` had returned that table's column.
- Now refused: `x + 1 ISNULL` (which was an alias), a number that touches one of Calcite's keywords (`1dec`), `'x' || NOT b`, a comparison as the lower bound of `BETWEEN`,
  a set operation as a bare argument, and `LEFT` or `RIGHT` as a table alias with a column list. Parentheses or `AS` make each valid.
- Of 80,000 invalid statements, 94% have the same message and position. Most of the others had a message of Calcite's, such as "Non-query expression encountered in illegal context".
  Columns now count code points, and a tab as one.

## Speed
Microseconds of thread CPU time to lex and parse, in three alternating runs on a loaded machine.

| statement | old, cached tree | new, cached tree | old, uncached | new, uncached |
| --- | --- | --- | --- | --- |
| ID lookup | 10.1, 4.4, 14.7 | 4.5, 1.9, 1.7 | 32, 18, 57 | 20, 7, 8 |
| light curve | 10.6, 6.6, 17.7 | 4.5, 2.0, 1.1 | 37, 27, 56 | 19, 9, 6 |
| cone | 15.0, 9.8, 24.2 | 9.2, 4.1, 2.8 | 103, 60, 187 | 37, 16, 15 |
| 50 IDs | 53, 41, 154 | 27, 9, 10 | 81, 87, 258 | 50, 30, 43 |

The first statement of a process takes 0.8 to 1.1 s with either parser.
