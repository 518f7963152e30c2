# RAND

## Problem
RAND hashed up to three columns of each table, so that a retried chunk gives the same values. Equal rows then shared a value:
`WHERE RAND() < 0.25` over 20,000 rows with two distinct values returned none. Calls in the same column of different lines shared a seed, and
a call in an outer join's condition was drawn for each left row instead of each pair.

## Options
| option | verdict |
| --- | --- |
| A generator for each thread | A retry, or a second reference to a WITH query, sees other values. |
| Hash all columns and number the duplicates | Reads 1,000 columns and sorts the table. Used only over a relation that is materialized anyway. |
| Hash a key that identifies the row | Chosen. RAND stays a pure function, so every rewrite remains valid. |

The key is a partitioned table's ID, which overlap rows share, and otherwise the chunk and the row's index, which need no read. A join
concatenates its inputs' keys, a union hashes them with the input's index, and a group has its grouping keys. A correlated subquery adds the
outer row's key. With these, `RAND() < 0.25` over one column of 19,883,195 detections selected 4,968,209 rows.

The price: a replicated table whose row index is needed is joined by hashing instead of by lookup.
