# What real TAP clients need

The service was written from the standards and passed its own tests. Running taplint, pyvo, astroquery and STILTS against a
cluster then found these, each of which is now a test.

| finding | options | choice |
| --- | --- | --- |
| astroquery's multipart boundary is `===123===` without quotes, and Jetty failed to parse every upload. | Another parser; quote it. | Quote it before parsing. |
| astroquery's `load_tables` throws unless each column has the attribute `esatapplus:flags`. The schema's wildcard for foreign attributes is strict, so a validator would reject it. | Always; never; by client. | Only for requests without a User-Agent, as astroquery's are, or with its name. |
| astroquery's `load_table` asks for `/tables?tables=NAME` and takes the first table, which would silently be the wrong one. | | Honor the parameter. |
| astroquery shows error text without unescaping it. | | Escape only what element content requires. |
| taplint counts it as an error if a service has uploads but not HTTP uploads, and the server must not fetch users' URLs. | Declare no uploads, which hides them from clients that read the capabilities; declare a method that always fails; accept a safe subset. | Accept the URLs of the caller's own job results, read from the result store. It also lets jobs be chained. |
| taplint 3.4.7 reports a failure for the absent table `ivoa.obsplan`, before it looks at the declared data models. | Publish an empty table; skip the stage. | Skip the stage: an empty table would claim an observing plan that does not exist. |
| taplint 3.4.7 rejects ADQL 2.1's feature key for COALESCE. | | COALESCE works, and only the language description names it. |
| Our parser accepts `size` unquoted, but ADQL reserves it. | | Names are quoted if SQL-92, ADQL or our parser reserves them. |

TOPCAT 4.8.7's TAP window was driven once under Xvfb, and is not in the test suite. It listed the tables and columns, and ran a
synchronous cone search and an asynchronous join with an uploaded table.

## Text and decimals

VOTable's `char` is ASCII. Choosing the type by each result's content would need a second pass and would disagree with
TAP_SCHEMA, so text is always `unicodeChar`. It costs two bytes a character in BINARY2, and four taplint warnings that an
uploaded `char` column came back as `unicodeChar`.

VOTable and FITS have no 128-bit integer, and `SUM(BIGINT)` is one. A double would lose digits and text would be
inconvenient for the usual small sums, so a result with a DECIMAL column is read twice and gets `long` if every value fits.

A one-column CSV row that is NULL would be a blank line, which pandas and astropy skip. It is written as `""`: confusing NULL
with an empty string is better than losing a row.

## A bug in the command line

`--output` writes a temporary file and renames it, so that a partial result never looks whole. The first version tested
the target by following links, and so replaced a symbolic link instead of writing through it. Only regular files are
replaced now.
