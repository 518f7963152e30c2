# An inherited `exclude_columns` required its columns (FAIL75)

- **Found by.** An independent model-run test of derived releases.
- **Symptom.** Appending plain files to a reloaded HATS export failed with "has no column '_healpix_29'". The error for flat files of a nested child named no remedy.
- **Cause.** The check for a misspelled name in `exclude_columns` also applied to the names that the table inherited from its base.
- **Fix.** Only an entry's own `exclude_columns` must be in its files. The errors for a file without the nested column say that flat files need a full definition.
- **Cost.** `InputSplit` has one more field. A worker of version 0.4.0 ignores it and still refuses the file.
- **Test.** `AppendTest.appendsFlatFilesWithoutTheColumnsOfAnInheritedExclusion` and `explainsHowToAppendFlatFilesToANestedChild`.
