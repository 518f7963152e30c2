# What real TAP clients need

The service was written from the standards and passed its own tests. Running taplint, pyvo, astroquery and STILTS against a
cluster then found these, each of which is now a test.

| finding | options | choice |
| --- | --- | --- |
| astroquery's multipart boundary is `===123===` without quotes, and Jetty failed to parse every upload. | Another parser; quote it. | Quote it before parsing. |
| astroquery's `load_tables` throws unless each column has the attribute `esatapplus:flags`. The schema's wildcard for foreign attributes is strict, so a validator would reject it. | Always; never; by client. | Only for requests without a User-Agent, as astroquery's are, or with its name. |
| astroquery's `load_table` asks for `/tables?tables=NAME` and takes the first table, which would silently be the wrong one. | | Honor the parameter. |
| astroquery shows error text without unescaping it. | | Escape only what element content requires. |
| taplint counts it as an error if a service has uploads but not HTTP uploads, and the server must not fetch users' URLs. | Declare no uploads, which hides them from clients that read the capabilities; declare a method that always fails; accept a safe subset. | At first, the URLs of the caller's own job results. Uploads must be inline only, so the method is now declared and always refused; the manual says so. Declaring only inline uploads would be accurate, and is the error `E-CAP-MUPM`. |
| taplint 3.4.7 reports a failure for the absent table `ivoa.obsplan`, before it looks at the capabilities. `ObsLocStage.run` tests only the table names, so no declaration can avoid it. | Publish an empty table; skip the stage. | Skip the stage: an empty table would claim an observing plan that does not exist. |
| taplint 3.4.7 rejects ADQL 2.1's feature key for COALESCE. | | COALESCE works, and only the language description names it. |
| Our parser accepts `size` unquoted, but ADQL reserves it. | | Names are quoted if SQL-92, ADQL or our parser reserves them. |

TOPCAT 4.8.7's TAP window was driven once under Xvfb, and is not in the test suite. It listed the tables and columns, and ran a
synchronous cone search and an asynchronous join with an uploaded table.

## Text and decimals

VOTable's `char` is ASCII. Choosing the type by each result's content would need a second pass and would disagree with
TAP_SCHEMA, so catalog text is always `unicodeChar`, at two bytes a character in BINARY2. taplint warned four times that an uploaded
`char` column came back as `unicodeChar`. Uploaded columns are not in TAP_SCHEMA, so they now get that second pass. A flag set at
upload time would not do, since a UNION can add other text to the column.

VOTable and FITS have no 128-bit integer, and `SUM(BIGINT)` is one. A double would lose digits and text would be
inconvenient for the usual small sums, so a result with a DECIMAL column is read twice and gets `long` if every value fits.

A one-column CSV row that is NULL would be a blank line, which pandas and astropy skip. It is written as `""`: confusing NULL
with an empty string is better than losing a row.

## A bug in the command line

`--output` writes a temporary file and renames it, so that a partial result never looks whole. The first version tested
the target by following links, and so replaced a symbolic link instead of writing through it. Only regular files are
replaced now.

## A real identity provider

The OIDC tests used a key file. Keycloak 26.5.5, run once over HTTPS beside a cluster with node credentials, is not in the test suite.
RS256, PS256 and ES256 tokens, the group claim and a token as a Basic password worked; refresh tokens, other audiences and other
realms were refused, as are EdDSA tokens. Rotating the realm's key showed what the library's defaults do:

| event | before | after |
| --- | --- | --- |
| Several tokens with an unknown key | status 503, "cannot load the identity provider's keys: null" | status 401 |
| A new key, just after such tokens | refused for 29 s | refused for 1 s |
| A removed key | cached for up to 15 minutes, by the code | refused after 57 s |

On that cluster, all ten listening ZooKeeper ports and both gRPC ports closed a plain connection, and answered TLS without a
certificate, or with another authority's, by an alert.

## Geometry, TSV and load balancers

**Geometry.** Plans have no array type, and a geometry reaches the result as text. Adding the type would touch every operator and
stored format. Instead the planner marks the result column, and the BINARY2 encoder parses the text, which is exact because it is the
shortest decimal that identifies each double. The cost of that parsing was not measured. The console had to learn arrays too: it took
every `double` field for eight bytes.

**TSV.** TAP asks for one line for each row and forbids tabs in values, so quoting as in CSV did not conform. Replacing tabs by spaces
loses data. Escaping all backslashes would alter ordinary text such as `\alpha`. Only quoted values have escapes, which is reversible and
leaves most values unchanged.

**Load balancers.** The first test through a round-robin proxy showed that `release load` failed there, since only the accepting
coordinator knows a load's progress. The response now names that coordinator, and any other forwards a poll to it. Asking all
coordinators instead could return the final status of an earlier load of the same name.
