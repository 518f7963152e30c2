# Arrays were read as aggregate states, and matched no long IN list

- **Found by:** an independent model-run test of arrays.
- **Symptom:** `COUNT(a) ... GROUP BY` with very many groups returned arbitrary numbers or status 500. `a IN (...)` with over 8 arrays matched no row.
- **Cause:** Arrays share their vector class with text and with serialized states. `OperandLayout` distinguished unaggregated rows from states only if
  their first operand was VARCHAR. `MembershipKernels` compared an array, decoded as a string, with the literals' bytes.
- **Fix:** Both handle every type that is stored as bytes.
- **Not covered:** During a rolling upgrade, the rows of a 0.4.0 worker's partial aggregate are still ambiguous.
- **Tests:** `OperandLayoutTest`, `BytesValuesTest.findsAnArrayInALongList`.
