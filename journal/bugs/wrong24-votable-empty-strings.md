# WRONG24: an uploaded VOTable result had NULL for empty strings

- **Found by.** An independent model-run test of the core.
- **Symptom.** A result in the default format that was uploaded again had NULL for `''` and no trailing spaces, so that `COUNT(remark)` gave 3 instead of 6.
- **Cause.** The reader mapped every empty string to NULL, although BINARY2 has a flag for NULL. STIL removes the trailing spaces of binary text.
- **Fix.** Text of size `*` in a BINARY2 table named `result`, which is how Skyshard writes VARCHAR, is read exactly. Other files are read as before, because writers pad text.
  That includes a result that astropy has saved again, which its comment shows: astropy discards the NULL flags of text. An independent model-run test found that the first version,
  which looked only at the field's type, turned those NULLs into empty strings, and missed results of type `char`.
- **Test.** `VoTableFormatTest.keepsEmptyStringsAndTrailingSpacesOfAResult`.
