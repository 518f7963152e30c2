# WRONG5: UNION and FULL JOIN USING kept the first unit

- **Found by:** an independent model-run test of clients and security.
- **Symptom:** 0.5 arcsec was labelled, and converted, as 0.5 mas.
- **Cause:** The merged column copied the first input's annotations. `IN_UNIT` also took a column's unit where the name meant an alias.
- **Fix:** A merged column keeps a unit, UCD or description only if all inputs other than constants agree. `IN_UNIT` of it is otherwise an
  error. Units resolve names as values do.
- **Cost:** A union with a column that declares no unit has none.
- **Tests:** `PlanShapeTest.keepsOnlyAnnotationsThatHoldForAllRows`, `QueryErrorsTest`, `expressions.sql`.
