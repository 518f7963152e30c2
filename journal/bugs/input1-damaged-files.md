# INPUT1: damaged files loaded wrong rows

**Found by** an independent model-run test of loads and file readers.

**Symptom.** A `.fits.gz` with one flipped bit loaded 13,359 garbage rows of 20,000. An IPAC table cut inside its last row gave
30.12 for 30.123456. A BINARY2 VOTable whose stream ended inside a row lost that row.

**Cause.** The FITS reader stopped at the table's last byte, before gzip's checksum. The IPAC reader padded any short line. STIL's
`BinaryRowSequence` takes every `EOFException` for the end of the table, and nothing read `QUERY_STATUS`.

**Fix.** Readers that stop early call `TableFile.verifyChecksum`. `FixedWidthLines` rejects a short last line without a line
break. `VoTableRowCounter` finds the stream's row boundaries, which must agree with STIL's rows. `QUERY_STATUS=ERROR` is an error.
A document that ended inside a STREAM also left STIL's decoding thread waiting for ever; it is now stopped.

**Cost.** A gzipped FITS file is decompressed to its end, and base64 is decoded twice. A complete IPAC file that lacks both its last
row's padding and its last line break needs that line break. A text file cut exactly between rows, or a CSV file cut inside its last
field, still cannot be told from a complete one.

**Tests.** `FitsFormatTest.verifiesTheGzipChecksum`, `TableFilesTest.rejectsAnIpacTableThatEndsInsideARow`, `VoTableFormatTest`.
