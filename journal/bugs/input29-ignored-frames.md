# INPUT29: frames that a file states were ignored

- **Found by:** an independent model-run test of the readers.
- **Symptom:** FK4, ecliptic and galactic positions loaded as ICRS.
- **Cause:** The readers did not know `SkyCoord.to_table`, frame objects, FITS-plus, `EPOCH`, or FITS keywords in other formats. Any recognized pair, even a galactic one, ended the search for the columns of a table's frame.
  Later tables took the first one's frame. Names could have no punctuation and no equinox but 1950. On a base of 0.3.0, a default UCD outranked the names.
- **Fix:** `KeywordFrames` reads one set of keywords for all formats. `VoTableFrames` resolves each table's `COOSYS` by its `RESOURCE` after the whole document, and `FrameDeclarations.checkSameFrames` compares the tables.
  `CoordinateNames` normalizes punctuation and finds any equinox before 1984. An appended position is compared with the frame in which the base's rows are read. Nested fields keep their annotations.
  `VizierFrames` reads `#Coosys` and `#Column`. A first version of this fix took citations, "precessed from B1950", and dates in `EPOCH` for equinoxes, and gave FK4 to columns that are described as ICRS; a second test found that.
- **Cost:** A table whose `EPOCH` may or may not be an old equinox needs a declared frame. Astropy drops the equinox when it writes `to_table()` to FITS, so that file gets its system's default.
- **Tests:** `FileFramesTest`, `DerivedSchemaTest`, `NestedColumnTest.keepsTheAnnotationsOfFields`.
