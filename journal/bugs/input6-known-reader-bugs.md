# INPUT6: the known reader bugs K2 to K5, K13 and K22

**Found by** reading, and confirmed by an independent model-run test of loads and file readers.

| ID | symptom and cause | fix |
| --- | --- | --- |
| K2 | `host galaxy`, `NGC 224` became two columns unless named `.csv`. | An error if most rows start with a known catalog prefix. `spectral type` is one column. A header that reads as one name, such as `planet name`, over unaligned pairs of words is an error. Two ordinary column names, such as `star type`, stay two columns: astropy writes a table of two text columns with the same bytes. |
| K3 | `Vega`, `Sirius`, `Deneb` loses its first row. | **Open.** It is also a valid file with a column named Vega, and refusing it would refuse every one-column file of words. A list of the names of planets and bright stars was tried and removed: it fitted this example, and would refuse real columns named `vega` or `moon`. |
| K4 | Quotes marked a value as text even if every field had them. | They do only in a file that has an unquoted value. |
| K5 | Other markup loaded as rows. | YAML, bulleted lists, wiki markup, RTF, SQL and DS9 regions are refused. A second run of 34 other formats added INI, keys and values, Python literals, BibTeX, ARFF, psql, box drawing, HTML, Yanny and Git LFS pointers. Any lines are a valid one-column file, so this stays a list. |
| K13 | One DuckDB row group of 20 million rows exhausts a heap of 400 MB, with a clear error. | Hardwood decodes a page at once, and DuckDB's reach 100 MB. `RepagedInputFile` gives it a temporary copy with small pages, which are decompressed in a mapped file. A later independent model-run test found that fastparquet's `lz4` files were not copied, because they store raw blocks under the deprecated codec `LZ4`; they now are. The other codecs and encodings followed [later](k13-large-pages-of-other-encodings.md). |
| K22 | A bare CR inside quotes, TOPCAT's `\"` and MRT rows without trailing spaces were refused. | FastCSV's relaxed parser, `TopcatQuoteReader` and `MrtRows`. |

**Cost.** A file that quotes every field, and has text in a column that is mostly numbers, needs a declared type. A column with pages above 9 MB and above its share of the heap is written once more, uncompressed.

**Tests.** `CsvFormatTest` (K3: `losesTheFirstRowOfAHeaderlessListOfWords`), `TableFilesTest.readsMrtRowsInUtf8WithoutTrailingSpaces`, `LargeParquetPagesTest`, `LargePageLoadTest`.
