# K23: NULL and empty text are the same in a one-column CSV or TSV, and in FITS

A documented limit, which a run showed to be one of these formats and their readers.

- **CSV and TSV.** The only other spelling of NULL in a result of one column is a blank line. From the four rows `a`, blank, `""` and `b`, pandas, astropy and pyarrow
  each read three, and only STILTS four. Writing blank lines would turn a lost distinction into lost rows.
- **FITS.** The standard marks NULL text by a first byte of 0, and has no spelling of an empty string but spaces. From a cell of each kind, astropy read two empty strings and STILTS two NULLs.

The default VOTable and Parquet keep the distinction, as [docs/tap.md](../../docs/tap.md#result-formats) says. Nothing was changed.
