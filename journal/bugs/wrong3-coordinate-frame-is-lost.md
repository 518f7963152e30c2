# WRONG3: coordinates lost their frame

- **Found by:** an independent model-run test of geometry, pruning and storage.
- **Symptom:** Galactic coordinates that passed through a subquery, a personal table or four-argument `DISTANCE` selected 0 rows instead of
  968.
- **Cause:** The frame was inferred only from a direct call, or from the current names of two columns. `DISTANCE` with four numbers skipped
  the inference. A set operation kept its first input's frame.
- **Fix:** A computed or renamed coordinate gets the UCD of its frame (`FieldAnnotations`), which subqueries and personal tables keep. Both
  forms of `DISTANCE` infer and convert alike. A position from columns that combine different frames is an error unless it declares its
  system.
- **Cost:** Such result columns now have a UCD, and computed ones the unit `deg`. A personal table of an earlier version has no such UCD.
- **Tests:** `frames.sql`, `PlanShapeTest.keepsOnlyAnnotationsThatHoldForAllRows`, `QueryErrorsTest`.
- **Follow-up:** A second test found four more forms: names made unique (`l_2`), a renamed latitude alone, `IN_UNIT` or `CAST`, and a stored
  `UNION` of two frames. Mixed frames are now marked by the UCD `pos;pos.frame`, which a personal table keeps.
