# Planner front end: Calcite's parser, our binder

## Problem
The design had Calcite parse, validate, decorrelate and rewrite. Our semantics differ from Calcite's (domain errors give
NULL, literals with a point are DOUBLE), and 10,000 lookups per second leave little time for planning.

Times below are thread CPU time for each statement, warm, on one thread of a busy 32-core machine, with fresh numbers in
each statement and a 45-column table.

## Validation and conversion
| Option | 3-column lookup | `SELECT *` lookup |
| --- | --- | --- |
| Calcite 1.42 parser, validator and `SqlToRelConverter`, before any optimization (3 rounds of one run) | 69-76 µs | 232-345 µs |
| Calcite parser, our binder, all rewrites and the finished plan (3 runs) | 34-40 µs | 44-57 µs |

Correctness decided it more than speed. With NOT NULL columns and the standard operator table, Calcite's converter turned
`COUNT(ra / de)` and `COUNT(LOG10(ra))` into `COUNT(*)`, and `COALESCE(LN(ra), 0)` into `LN(ra)`. All three are wrong
here. Declaring every column nullable and replacing the operators would avoid those three, but each further
simplification would need an audit. The binder is ours instead, and produces a small algebra whose columns are compared
by identity, so that rewrites never renumber. Calcite's rules and decorrelators were not measured: they need its
relational tree. The Calcite variant was a measurement only and was never part of the product.

## Grammar
This section describes versions up to 0.5.0; [grammar.md](grammar.md) has what replaced it.

Regenerating Calcite's parser from a patched template was the known way to get TOP, but needs three code generation steps
in the build. Rewriting tokens between the stock lexer and parser needs none, and also turns about 400 reserved words
(`dec`, `period`, `value`) into ordinary names. TOP travels as a hint.

Found by testing:
- 1,000 `LIKE` conditions joined by OR took 11.7 s to plan, and 20,000 equalities overflowed the stack. Parenthesizing
  runs of 16 operands gave 0.4 s for 3,000 `LIKE` conditions and 1.0 s for the equalities (single cold runs).
- `SELECT 0x1F` parsed as `0 AS x1F`, and Calcite's literals do not tell `1.` from `1`.

## Cache
A cache of finished plans would have to revalidate each decision that depends on a number: a radius against the overlap
margin, a literal's type, an ordinal, a selectivity. Caching only the syntax tree needs no such argument. The tree is
built from tokens whose numbers and positions are replaced by token indexes, so it is a function of the key alone.

| Statement (3 alternating runs) | No cache | Tree cache |
| --- | --- | --- |
| 3-column lookup | 34-40 µs | 15-24 µs |
| `SELECT *` lookup | 44-57 µs | 30-45 µs |
| Light curve with ORDER BY | 31-49 µs | 24-27 µs |
| Cone | 63-104 µs | 26-33 µs |
| Cone joined with detections, grouped | 129-155 µs | 61-88 µs |
| List of 50 IDs | 134-160 µs | 119-167 µs |

The ID list gains nothing measurable; lexing is the likely cost, but it was not profiled. 10,000 single-row lookups per
second need less than half a core, so a plan cache was not built.
