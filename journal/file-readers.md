# Reading the files that astronomers have

The readers passed tests on files that we had written by hand, and misread files from pandas, astropy and numpy without an
error. A round trip of random tables through 35 combinations of writer and format (`RoundTripTest`) now checks them.

## Finding the header
A row was a title if it had at most half as many populated fields as a data row. That took pandas' header `,name` for a title
and the first data row for the header, and a space was no delimiter at all.

| option | result |
| --- | --- |
| Always take the first row, as pandas does. | Loses titles and commented headers, which worked. |
| Options for the delimiter and header line. | An upload has nowhere to put them. |
| Find each candidate delimiter's typed columns; a header is text above them. | Chosen. A list of common names (`id`, `ra`, `name`) decides only where the structure does not. |

The first version still misread a title above a commented header, `# id, ra` above values with spaces, and a header whose last
name is empty. Some files stay ambiguous: a list of plain words without a header loses its first row to the header, and one column
whose name and values all have two words becomes two columns.

Writing four small tables in 13 further formats of astropy, STILTS and pandas showed that markup loads as rows wherever no numeric column
contradicts it. Rules and RDB's types are now skipped. The formats that are meant for display are refused by their signatures, since reading them
would need a parser each.

## Numbers that are identifiers
`007` and `9007199254740993` became DOUBLE beside `1.5`. Making such a column VARCHAR keeps the values, but sorts measurements as
text, so the mixture is an error, and only a column of integers becomes VARCHAR. `005.25` stays a number, because catalogs pad
coordinates. The digits are also checked during conversion, since two files of one table can be BIGINT and DOUBLE.

A column of only `inf` counted as evidence of a decimal point, which made the decimal commas of other columns text. The round
trip found that in tables of one row.

## Dates
The order of day and month is the only one in which all of a file's dates are valid. A number is never converted to a
TIMESTAMP, even a declared one: 45322 is 2024 as a spreadsheet's serial date and 1982 as an MJD.

## Libraries
| format | finding | choice |
| --- | --- | --- |
| ECSV | STIL's parser constructs objects and fails on astropy's tags. | SnakeYAML's node graph. |
| IPAC | STIL turns a malformed or overflowing number into NULL. | Our own fixed-width reader. |
| VOTable | In arrays STIL read astropy's `+InF` as NaN and the bits `011` as all false, and ignored the null value. It reports no table without DATA. | STIL, with `VoTableField` correcting cells. |
| MRT | STIL can fail on malformed values. It refuses rows whose trailing spaces were removed. | STIL. |
| FITS, ECSV, Parquet | Astropy's `.mask` columns were applied only to Parquet scalars. | One `AstropyMasks` for all three. |

The test omits what writers lose: STILTS drops the null value of arrays and reserves an integer's minimum, and astropy drops the
masks of variable-length arrays in VOTables and reserves 63 in FITS byte arrays. It also omits `\"` in STILTS's ASCII format, which FastCSV refuses.

## Uploads on a full disk
Every upload was copied to a temporary file, so a full disk refused all of them. Redirecting to a peer works only without
credentials, and keeping every body in memory lets slow clients hold it. A part is now decoded where Jetty stored it, and a large
body stays in memory, within a budget, only while the disk has no space.
