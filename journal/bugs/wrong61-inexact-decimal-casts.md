# WRONG61: decimal casts were computed in floating point

- **Found by.** An independent model-run test.
- **Symptom.** As `DECIMAL(10, 2)`, 0.1 + 0.2 differed from 0.3. `CAST(7 AS NUMERIC)` gave 7 alone, and 7.0 beside a division.
- **Cause.** The cast was a `ROUND` of a DOUBLE, and nothing knew of it afterwards. One division of a NUMERIC made the whole statement bind again with DOUBLE.
- **Options.** A type with a scale needs kernels, aggregates, encodings and result formats, and a rolling upgrade could not run it. Refusing all arithmetic would break `CAST(a AS DECIMAL(10, 2)) / b`, a common idiom.
- **Fix.** The binder tracks a `DecimalScale` through expressions and fields. A sum or product is rounded to its scale, which is exact up to 15 digits and fails beyond. Quotients, remainders and rounding use the digits as integers. Only the division of a NUMERIC becomes a DOUBLE.
- **Limit.** Quotients, averages, and a NUMERIC of a floating-point column are DOUBLE. The precision p is not enforced. A stored result keeps no scale.
- **Tests.** `DecimalCastTest`, which also compares with `BigDecimal`.
