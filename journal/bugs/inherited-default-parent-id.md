# A nested child kept the default `parent_id_column` of its base (INPUT36)

- **Found by.** An independent model-run test of derived releases.
- **Symptom.** A parent was replaced with another `id_column`, from files that still had the former one. Its nested child referred to the new IDs by the old values, so objects had another object's light curve.
- **Cause.** The default, which is the parent's `id_column`, was stored in the child's definition and inherited like a declared value.
- **Fix.** A definition omits the values that come from another table, and a replacement derives them again. Version 0.4.0 stored the default, so an inherited value that differs from the parent's `id_column`
  is refused if it names a column of the base's parent, or if the child reads the parent's files. That check does not apply while the parent has the ID with which the child was loaded; a comment in the definition records it.
  Any child that keeps its rows, nested or flat, is refused if the parent still has the former ID as another column.
  An append to a nested child with the default reads the parent's current ID column into the child's column.
- **First fix.** It recognized a retained child only by a table-level `nested_column` and the former ID's name, which missed reloaded HATS exports and renamed IDs.
  It read an append by the child's column name, and refused a declared `parent_id_column` although no ID had changed.
  The second fix exempted a child whose column had the new ID's name. A further model-run test got wrong parents that way, so the exemption is gone (`refusesToRetainAChildWhoseColumnHasTheNameOfTheNewId`).
- **Cost.** After a change of the ID, a manifest must repeat a `parent_id_column` that the base did declare. Values are not compared, so a new ID that is a copy of the former one needs that one in `exclude_columns`.
  A coordinator of version 0.4.0 asks for the key when it loads only the child of a newer base.
- **Appends.** The default that version 0.4.0 stored counted as declared in an append, which read the former name after a rename. Such an append is now refused until its entry has a `parent_id_column`:
  the former name, or the parent's present ID (`refusesAnAppendByAFormerDefaultParentIdAfterARename`).
- **Test.** `AppendTest.linksAReplacedNestedChildByTheNewIdOfItsParent`, `refusesAnInheritedParentIdThatMayBeAFormerDefault`, `refusesToRetainAChildWhoseParentIdBecomesAnOrdinaryColumn`,
  `appendsToANestedChildByTheRenamedIdOfItsParent`, `inheritsADeclaredParentIdColumnWhileTheIdOfTheParentIsUnchanged` and `refusesTheFormerIdAsTheInheritedParentIdOfANestedFileEntry`.
