# WRONG45: a result or export omitted its frame

- **Found by:** independent model-run tests of round trips.
- **Symptom:** Galactic geometries came back as ICRS through pyvo or FITS, and so did exported coordinates in a frame that cannot be converted.
- **Cause:** pyvo keeps only UCDs, and these columns had none. The FITS reader gave no frame to text. A manifest could not name such a frame.
- **Fix:** A result's UCD names any galactic, ecliptic or mixed frame, and `COOSYS` stays if the UCD only suggests it. Text keeps the frame of its `RADEn`.
  An export writes `frame: UNCONVERTIBLE TETE`; the prefix keeps a misspelled frame an error.
- **FK4, equinoxes and suggested frames:** No UCD names these, so pyvo's upload moved a position in FK4 B1900 by 1.4 degrees. astropy keeps a column's `utype`, which now names such a frame, as does `TUTYPn` in FITS for a
  suggested one. `COOSYS` takes precedence. An export writes `frame: POSSIBLY FK4`.
- **Units in Parquet:** An independent model-run test of the clients found that a radius in arcseconds came back from a Parquet result without a unit, and so in degrees. Any unit now causes VOParquet metadata.
- **Cost:** Such a Parquet result has a VOTable header in its footer. A client that converts a column in place and keeps its metadata keeps the old frame, as with a UCD.
- **Tests:** `test_frames.py`, `DerivedSchemaTest`.
