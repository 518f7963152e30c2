# Latin-1 text in a binary VOTable became U+FFFD

- **Found by:** an independent model-run test of the clients.
- **Symptom:** STILTS's BINARY2 upload of `Müller` and `Möller` gave one distinct value.
- **Cause:** Binary `char` cells, and FITS ASCII fields, were decoded as UTF-8 with replacement.
- **Fix:** Both are refused, as in a FITS binary table.
- **Cost:** STIL hides the bytes, so a binary `char` cell that really has U+FFFD is refused too, except in a Skyshard result.
- **Tests:** `VoTableFormatTest.refusesLatin1InABinaryCell`.
