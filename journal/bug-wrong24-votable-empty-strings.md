# WRONG24: an uploaded VOTable result had NULL for empty strings

- **Found by.** An independent model-run test of the core.
- **Symptom.** A result in the default format that was uploaded again had NULL for `''` and no trailing spaces, so that `COUNT(remark)` gave 3 instead of 6.
- **Cause.** The reader mapped every empty string to NULL, although BINARY2 has a flag for NULL. STIL removes the trailing spaces of binary text.
- **Fix.** A BINARY2 field of type `unicodeChar` and size `*`, in which Skyshard writes VARCHAR, is read exactly. Fields of type `char` or of a bounded size are as before,
  because writers pad them.
- **Test.** `VoTableFormatTest.keepsEmptyStringsAndTrailingSpacesOfBinary2`.
