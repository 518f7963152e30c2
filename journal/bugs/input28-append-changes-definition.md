# INPUT28: an append replaced its table's definition, and mixed units

- **Found by:** an independent model-run test of derived releases.
- **Symptom:** After an append with `skip_lines` and `column_names`, a plain one lost a row and swapped two columns. Appends stored Jy and mJy in one column, also after an export.
- **Cause:** The append's entry was stored as the definition, and its `columns` hid the base's. Units were compared only with the base's first file, and not at all if the base's manifest declared one.
- **Fix:** An appended table keeps the base's definition, and inherits its column declarations beside its own. A column stores the first unit that any file gives.
  An inherited declaration overrides only a unit or frame that the file does not state, in a replacement too.
- **Cost:** If a manifest corrects a unit or frame that its files state, each append or replacement with such files must repeat that declaration. A definition that 0.4.0 has overwritten cannot be recovered; replace that table with a full definition.
- **Limit:** ICRS that a file states for its whole table is compared with an inherited frame only for columns with the UCDs or usual names of a position.
- **Tests:** `DerivedSchemaTest`.
