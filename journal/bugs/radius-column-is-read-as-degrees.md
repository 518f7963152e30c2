# A radius column in arcseconds was read as degrees

**Symptom.** `CIRCLE(ra, dec, r)` and `DISTANCE(...) < r` ignored the unit that `r` declared, although coordinates are converted. With an integer column, `r / 3600` was 0.

**Fix.** `AngleChecker` refuses both, with the remedy.

| option | decision |
| --- | --- |
| Convert the radius | Rejected. A product has no known unit, so `r` would be converted and `0.5 * r` would not. |
| Check every comparison of two angles | Rejected. `ra < parallax` is valid SQL. Only a distance that is still in degrees counts. |
| Refuse every integer division of a column in an angle | Rejected. Bin numbers use it. Only the divisors 60, 3600 and 3600000 count, in geometry. |

**Limit.** An expression without a known unit, such as `r / 2` or `SQRT(a * a + b * b)`, is still read as degrees.

**Test.** `RadiusUnitTest`.
