# WRONG21: text in an ECSV file kept its JSON quotes

- **Found by.** An independent model-run test of the clients and file readers.
- **Symptom.** A pyvo or astroquery result that was saved as ECSV loaded and uploaded with `"M 31"` for `M 31`, and with `\u` escapes. A join by name returned no rows. 202bcee does the same.
- **Cause.** Astropy writes a column of dtype `object` with subtype `json`, which the reader ignored.
- **Fix.** Strings in such a column are decoded. `null`, `NaN` and the empty string are NULL, as an empty ECSV cell is. Other values stay JSON text.
- **Test.** `EcsvFormatTest`.
