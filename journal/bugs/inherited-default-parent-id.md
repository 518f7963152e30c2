# A nested child kept the default `parent_id_column` of its base (INPUT36)

- **Found by.** An independent model-run test of derived releases.
- **Symptom.** A parent was replaced with another `id_column`, from files that still had the former one. Its nested child referred to the new IDs by the old values, so objects had another object's light curve.
- **Cause.** The default, which is the parent's `id_column`, was stored in the child's definition and inherited like a declared value.
- **Fix.** A definition omits the values that come from another table, and a replacement derives them again. Version 0.4.0 stored the default, so an inherited value that differs from the parent's `id_column`
  is refused if it names a column of the base's parent, or if the child reads the parent's files. A nested child that keeps its rows is refused if the parent still has the former ID as another column.
- **Cost.** In those cases a manifest must repeat a `parent_id_column` that the base did declare. A coordinator of version 0.4.0 asks for the key when it loads only the child of a newer base.
- **Test.** `AppendTest.linksAReplacedNestedChildByTheNewIdOfItsParent` and `refusesAnInheritedParentIdThatMayBeAFormerDefault`.
