# WRONG45: a result or export omitted its frame

- **Found by:** independent model-run tests of round trips.
- **Symptom:** Galactic geometries came back as ICRS through pyvo or FITS, and so did exported coordinates in a frame that cannot be converted.
- **Cause:** pyvo keeps only UCDs, and these columns had none. The FITS reader gave no frame to text. A manifest could not name such a frame.
- **Fix:** A result's UCD names any galactic, ecliptic or mixed frame, and `COOSYS` stays if the UCD only suggests it. Text keeps the frame of its `RADEn`.
  An export writes `frame: UNCONVERTIBLE TETE`; the prefix keeps a misspelled frame an error.
- **Not covered:** No UCD tells FK4 or an equinox from the default, so pyvo still loses those. An export omits an equatorial frame that its file only suggested.
- **Tests:** `test_frames.py`, `DerivedSchemaTest`.
