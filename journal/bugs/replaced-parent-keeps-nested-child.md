# A replaced parent left its nested child with the old rows

- **Found by.** An independent model-run reading of the code, confirmed by a run.
- **Symptom.** A derived release replaced only a parent whose files held the light curves of its child. The child kept the base's rows, and the parent gained the new ones as arrays, without a message.
- **Cause.** The manual required the child in the manifest, but only an append checked it, through its comparison of columns.
- **Fix.** The load is refused if the parent gains the child's nested column. The name comes from the child's stored definition. Without one there, it is a nested column that has all the child's columns as fields.
  Replacing the child implicitly was rejected, because it may have rows from other files, which the base does not record.
- **Cost.** A parent cannot gain such a column as arrays unless the manifest names the child too.
- **Test.** `AppendTest.refusesToReplaceAParentWithoutItsNestedChild`.

## A nested column without one of the fields (INPUT37)

- **Found by.** An independent model-run test of derived releases.
- **Symptom and cause.** If an entry of `files` had named the nested column, the base did not store it, and a column that lacked one of the child's fields was not recognized.
- **Fix.** The stored definition lists those columns, and the nested columns of appends, in comment lines, which version 0.4.0 ignores. Without them, a nested column also counts if it has the child's name, as in a HATS export, and one of its fields.
  Matching any field alone was rejected: it would refuse `spectrum.flux` beside a child with `flux`.
- **Second fix.** A column of another name that lacked a field was still missed if the base had no record of it, since such a child has the same definition as one from flat files. One shared field now suffices,
  unless the base is not derived and records a nested column of the child. Listing a field in the parent's `columns` says that the column has other data.
- **Test.** `AppendTest.refusesToReplaceOnlyAParentWhoseNestedColumnLacksAField` and `refusesToReplaceOnlyAParentWithTheNestedColumnOfAnAppend`. `refusesToReplaceOnlyAParentWithAnUnrecordedNestedColumn` covers the second fix.
