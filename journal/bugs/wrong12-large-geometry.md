# WRONG12: very large shapes gave wrong values

- **Found by:** an independent model-run test of geometry, pruning and storage.
- **Symptom:** The `CENTROID` of a long stripe was its antipode. A box at the antipode was not within `CIRCLE(0, 0, 180)`. `AREA` shrank
  beyond a radius of 180 degrees. The centroid of a constant galactic `BOX` exceeded the limit on terms.
- **Cause:** The centroid took its sign from the mean of the vertices. The other two formulas assumed a radius below 180. The box's vertices
  were not folded.
- **Fix:** The sign comes from the polygon's signed area. Radii are clamped to [0, 180] in `AREA`, a circle of 180 degrees contains every
  polygon, and constant vertices are folded first.
- **Cost:** None.
- **Tests:** The last cases of `geometry.sql`.
