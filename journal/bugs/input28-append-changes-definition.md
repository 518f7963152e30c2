# INPUT28: an append replaced its table's definition, and mixed units

- **Found by:** an independent model-run test of derived releases.
- **Symptom:** After an append with `skip_lines` and `column_names`, a plain one lost a row and swapped two columns. Appends stored Jy and mJy in one column, also after an export.
- **Cause:** The append's entry was stored as the definition, and its `columns` hid the base's. Units were compared only with the base's first file, and not at all if the base's manifest declared one.
- **Fix:** An appended table keeps the base's definition, and inherits its column declarations beside its own. A column stores the first unit that any file gives.
  An inherited declaration overrides only a unit or frame that the file does not state, in a replacement too.
- **Cost:** If a manifest corrects a unit or frame that its files state, each append or replacement with such files must repeat that declaration. A definition that 0.4.0 has overwritten cannot be recovered; replace that table with a full definition.
- **Limit:** ICRS that a file states for its whole table is compared with an inherited frame only for columns with the UCDs or usual names of a position.
- **Tests:** `DerivedSchemaTest`.
- **Partition columns:** A load of `night=1/objects/` omitted `night`, because its one value might belong to the path of the whole table, and so did every later append. One load of two nights had the column.
  Directories below the manifest's now always add theirs. An append cannot add a column, so a table without it stays so; replace it. `ReleaseLoadTest.loadsHivePartitionsAsColumns` expected the omission, and now expects the column.
