# WRONG53: a value on a bucket's edge, and a percentile's rank, were off by one

- **Found by:** an independent model-run test of clients.
- **Symptom:** `WIDTH_BUCKET(29, 0, 100, 100)` gave 29, so a histogram of integers had doubled and empty bins. `PERCENTILE_DISC(0.55)` of 1 to 100 gave 56.
- **Cause:** `100 * (29.0 / 100)` is below 29, and `100 * 0.55` is above 55. The fuzzer's exact edges and its fractions were all binary.
- **Fix:** `WIDTH_BUCKET` multiplies first, and compares that product with the next edge's. `PERCENTILE_DISC` takes the least rank whose quotient by the count, as a `DOUBLE`, reaches the fraction.
- **Cost:** Three multiplications for each bucket, and a division for each percentile; not measured.
- **Tests:** `BoundaryValueTest`.
