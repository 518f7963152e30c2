-- Types and operators
SELECT 7 / 2, -7 / 2, 7 / 2., 7 % 3, MOD(-7, 3), 1 / 0, 1.5 / 0, 2147483647 + 1, -9223372036854775808, 99999999999999999999 + 1
= SELECT 3, -3, 3.5, 1, -1, NULL, NULL, 2147483648, -9223372036854775808, 100000000000000000000
SELECT LOG(EXP(2)), LOG10(-1), SQRT(-1), ACOS(2), ROUND(2.5), ROUND(-2.5), CAST(2.5 AS INTEGER), CAST(3.5 AS BIGINT), TRUNCATE(1.99, 1), ROUND(1250, -2)
= SELECT 2, NULL, NULL, NULL, 3, -3, 2, 4, 1.9, 1300
SELECT NULL, NULL + 1, NULL = NULL, NULL IS NULL, COALESCE(NULL, NULL), CASE WHEN TRUE THEN NULL END, NULLIF(1, 1), NULL || 'a', 1 IN (NULL, 2), NULL IN (1, 2)
SELECT object_id + 1, flux * 2, tract / 5, tract * flags, -tract, ABS(flux), SIGN(flux), FLOOR(flux), CEILING(flux), FLOOR(tract), ROUND(flux, 1), PI() * radius FROM object
SELECT object_id, CASE WHEN flux > 100 THEN 'bright' WHEN flux > 0 THEN 'faint' END, CASE class WHEN 'star' THEN 1 WHEN 'qso' THEN 2.5 ELSE tract END FROM object
SELECT object_id, COALESCE(flux, tract, 0), NULLIF(class, 'star'), GREATEST(flux, tract), LEAST(flags, tract, 5), NULLIF(tract, 3.0) FROM object
SELECT object_id, BIT_AND(flags, 5), BIT_OR(flags, tract), BIT_XOR(flags, 1) FROM object WHERE flags & 2 = 0
= SELECT object_id, flags & 5, flags | tract, xor(flags, 1) FROM object WHERE flags & 2 = 0
SELECT object_id, UPPER(class) || '_' || tract, LOWER('ÄB'), CHAR_LENGTH(class), SUBSTRING(class FROM 2 FOR 2), SUBSTRING(class, 2), POSITION('a' IN class), REPLACE(class, 'a', '星') FROM object
SELECT TRIM('  a '), TRIM(LEADING 'x' FROM 'xxax'), TRIM(TRAILING 'x' FROM 'xxax'), TRIM(BOTH FROM ' a '), RTRIM(' a '), 'it''s'
SELECT object_id FROM object WHERE class LIKE 'g%' OR class ILIKE 'Q_O' AND class NOT LIKE '%!%' ESCAPE '!'
SELECT object_id FROM object WHERE NOT (flux BETWEEN 50 AND 150 OR tract IN (1, 2, 3)) AND class != 'star'
SELECT object_id FROM object WHERE tract NOT IN (1, NULL) OR flags NOT BETWEEN 1 AND 6 OR tract IN (flags, 2.0, 1 + 2)
SELECT object_id, (flux > 0) IS TRUE, (flux > 0) IS NOT FALSE, (flux > 0) IS UNKNOWN, tract IS DISTINCT FROM flags, NOT (flux > 0) FROM object
SELECT object_id, is_primary = 1, is_primary <> TRUE, is_primary > FALSE, is_primary = 2, is_primary >= 0, CAST(is_primary AS INTEGER) + 1 FROM object
SELECT object_id FROM object WHERE (flags, tract) IN ((1, 2), (3, 4)) OR (flags, tract) = (5, 5)
= SELECT object_id FROM object WHERE flags = 1 AND tract = 2 OR flags = 3 AND tract = 4 OR flags = 5 AND tract = 5
SELECT object_id FROM object WHERE (flags, object_id) > (5, 1152921504606847100)
SELECT object_id FROM object WHERE (class = 'star' AND flux > 100) OR (class = 'star' AND tract = 2) OR tract = 1 OR tract = 7
SELECT CAST(tract AS VARCHAR), CAST('12' AS SMALLINT), CAST(tract AS DOUBLE PRECISION) / 2, CAST(object_id AS DECIMAL(38, 0)) * 100, CAST(NULL AS TEXT) FROM object
SELECT CAST(TIMESTAMP '2024-02-29 12:00:00' AS VARCHAR) > '2024', TIMESTAMP '2024-02-29 12:00:00' > '2024-02-28', DATE '2024-01-01' < CAST('2024-01-01T00:00:01' AS TIMESTAMP)
SELECT object_id, FLUX_TO_MAG(flux), MAG_TO_FLUX(FLUX_TO_MAG(flux, 25), 25) FROM object WHERE flux > 0
= SELECT object_id, 31.4 - 2.5 * log10(flux), flux FROM object WHERE flux > 0
SELECT object_id, CASE WHEN flags > 100 THEN object_id * 100 ELSE 0 END, CASE WHEN flags < 0 THEN CAST('x' AS INTEGER) END FROM object
= SELECT object_id, 0, NULL FROM object
SELECT object_id * 100 FROM object WHERE flags > 100
SELECT COUNT(*) > 150 AND COUNT(*) < 250, COUNT(DISTINCT r) = COUNT(*) FROM (SELECT RAND() AS r FROM object) AS s WHERE r < 0.5
= SELECT TRUE, TRUE

-- Names
SELECT o.DEC, "ra", O.Flux AS "Value", flags AS period, tract value, class AS rank, radius AS count FROM Dr1.OBJECT AS o /* comment */ WHERE dec > 0; -- comment
= SELECT dec, ra, flux, flags, tract, class, radius FROM object WHERE dec > 0
SELECT dr1.object.object_id, object.ra FROM dr1.object WHERE object.flags = 1
= SELECT object_id, ra FROM object WHERE flags = 1
SELECT year, range, rows, filter, position, top, date FROM (VALUES (1, 2, 3, 4, 5, 6, 7)) AS t (year, range, rows, filter, position, top, date) WHERE range BETWEEN 1 AND 2
= SELECT 1, 2, 3, 4, 5, 6, 7
SELECT flux * 2 AS doubled, doubled + 1 FROM object WHERE doubled > 300

-- Pruning
SELECT * FROM object WHERE object_id = 1152921504606846980
SELECT * FROM object WHERE object_id = '1152921504606846980'
SELECT * FROM detection WHERE object_id IN (1152921504606846980, 1152921504606846981, 3, NULL) OR object_id = 1152921504606846999
SELECT COUNT(*) FROM object WHERE object_id = 1152921504606846980.0
= SELECT COUNT(*) FROM object WHERE object_id::DOUBLE = 1152921504606846980e0
SELECT * FROM object WHERE object_id > 1152921504606847370 OR object_id = 1152921504606846980
SELECT * FROM object WHERE object_id > 1152921504606847370
SELECT * FROM object WHERE object_id NOT IN (1152921504606846980, 1152921504606846981)
SELECT * FROM external WHERE source_id IN (3, 6, 5000000000)
SELECT * FROM object WHERE (ra > 359.9 OR ra < 0.1) AND dec BETWEEN -0.05 AND 0.05
SELECT * FROM detection WHERE ra BETWEEN 44.9 AND 45 AND mjd < 60500 AND flux >= 10
SELECT * FROM object WHERE ra > 100 AND ra < 50
SELECT * FROM object WHERE 1 = 0

-- Ordering and limits
SELECT TOP 7 object_id, flux FROM object ORDER BY flux DESC, object_id
= SELECT object_id, flux FROM object ORDER BY flux DESC, object_id LIMIT 7
SELECT TOP 7 object_id FROM object ORDER BY flux NULLS FIRST, 1 OFFSET 30
= SELECT object_id FROM object ORDER BY flux NULLS FIRST, 1 LIMIT 7 OFFSET 30
SELECT object_id, class FROM object ORDER BY class DESC, -flux, object_id
SELECT object_id, -flux AS flux FROM object ORDER BY flux, object_id OFFSET 350
SELECT detection_id FROM detection ORDER BY mjd OFFSET 5 ROWS FETCH FIRST 300 ROWS ONLY
SELECT DISTINCT TOP 3 class, tract FROM object ORDER BY tract + 1 DESC, class
= SELECT DISTINCT class, tract FROM object ORDER BY tract DESC, class LIMIT 3
(SELECT TOP 3 object_id, flux FROM object ORDER BY flux, object_id) ORDER BY object_id DESC
= SELECT * FROM (SELECT object_id, flux FROM object ORDER BY flux, object_id LIMIT 3) ORDER BY object_id DESC
SELECT 1 FROM object LIMIT 13
SELECT 1 FROM object LIMIT 0
SELECT 1 FROM object LIMIT 13 OFFSET 390
SELECT COUNT(*) FROM (SELECT TOP 50 * FROM detection) AS s
= SELECT 50
SELECT * FROM (SELECT * FROM object ORDER BY object_id LIMIT 20) AS s WHERE flux > 100

-- Set operations
VALUES (1, 'a'), (2.5, NULL), (NULL, 'c')
SELECT * FROM (VALUES (1), ((SELECT COUNT(*) FROM visit WHERE band = 'g'))) AS t (n)
SELECT object_id, flux FROM object UNION ALL SELECT object_id, mjd FROM detection UNION ALL SELECT visit_id, NULL FROM visit UNION ALL SELECT object_id, ra FROM TAP_UPLOAD.targets
SELECT tract FROM object UNION SELECT visit_id FROM detection UNION SELECT NULL ORDER BY 1 DESC
SELECT TOP 2 1 AS n FROM object UNION ALL SELECT TOP 3 2 FROM visit ORDER BY n DESC
= VALUES (2), (2), (2), (1), (1)
SELECT tract FROM object INTERSECT SELECT visit_id FROM detection
SELECT visit_id FROM detection EXCEPT SELECT tract FROM object
SELECT tract FROM object INTERSECT ALL SELECT visit_id FROM detection
SELECT visit_id, band FROM detection EXCEPT ALL SELECT tract, 'g' FROM object
SELECT object_id FROM detection EXCEPT SELECT object_id FROM object
SELECT object_id FROM object EXCEPT SELECT object_id FROM detection
SELECT object_id FROM detection WHERE band = 'g' INTERSECT ALL SELECT object_id FROM detection WHERE flux > 50
SELECT 1 UNION SELECT 2 INTERSECT SELECT 3 UNION ALL SELECT 1 EXCEPT ALL SELECT 1
SELECT band, COUNT(*) FROM (SELECT band FROM visit UNION ALL SELECT band FROM detection UNION ALL SELECT name FROM TAP_UPLOAD.targets) AS s WHERE band <> 'r' GROUP BY band

-- Long chains of AND and OR
SELECT object_id, flags = 3 OR flags = 4 OR flags = 5 OR flags = 6 OR flags = 7 OR flags = 8 OR flags = 9 OR flags = 10 OR flags = 11 OR flags = 12 OR flags = 13 OR flags = 14 OR flags = 15 OR flags = 16 OR flags = 17 OR flags = 18 OR flags = 19 FROM object WHERE flux BETWEEN 0 AND 3 AND NOT class LIKE 's%' OR flux BETWEEN 10 AND 13 AND NOT class LIKE 's%' OR flux BETWEEN 20 AND 23 AND NOT class LIKE 's%' OR flux BETWEEN 30 AND 33 AND NOT class LIKE 's%' OR flux BETWEEN 40 AND 43 AND NOT class LIKE 's%' OR flux BETWEEN 50 AND 53 AND NOT class LIKE 's%' OR flux BETWEEN 60 AND 63 AND NOT class LIKE 's%' OR flux BETWEEN 70 AND 73 AND NOT class LIKE 's%' OR flux BETWEEN 80 AND 83 AND NOT class LIKE 's%' OR flux BETWEEN 90 AND 93 AND NOT class LIKE 's%' OR flux BETWEEN 100 AND 103 AND NOT class LIKE 's%' OR flux BETWEEN 110 AND 113 AND NOT class LIKE 's%' OR flux BETWEEN 120 AND 123 AND NOT class LIKE 's%' OR flux BETWEEN 130 AND 133 AND NOT class LIKE 's%' OR flux BETWEEN 140 AND 143 AND NOT class LIKE 's%' OR flux BETWEEN 150 AND 153 AND NOT class LIKE 's%' OR flux BETWEEN 160 AND 163 AND NOT class LIKE 's%' OR flux BETWEEN 170 AND 173 AND NOT class LIKE 's%' OR flux NOT BETWEEN 0 AND 7 AND flux NOT BETWEEN 9 AND 16 AND flux NOT BETWEEN 18 AND 25 AND flux NOT BETWEEN 27 AND 34 AND flux NOT BETWEEN 36 AND 43 AND flux NOT BETWEEN 45 AND 52 AND flux NOT BETWEEN 54 AND 61 AND flux NOT BETWEEN 63 AND 70 AND flux NOT BETWEEN 72 AND 79 AND flux NOT BETWEEN 81 AND 88 AND flux NOT BETWEEN 90 AND 97 AND flux NOT BETWEEN 99 AND 106 AND flux NOT BETWEEN 108 AND 115 AND flux NOT BETWEEN 117 AND 124 AND flux NOT BETWEEN 126 AND 133 AND flux NOT BETWEEN 135 AND 142 AND flux NOT BETWEEN 144 AND 151 AND flux NOT BETWEEN 153 AND 160

-- Other spellings
SELECT object_id, flags | 0x10, POSITION('a' || 'r' IN class), (SELECT flux WHERE flags IS DISTINCT FROM 1), (SELECT 1 IS DISTINCT FROM tract WHERE flags > 3) FROM object
= SELECT object_id, flags | 16, POSITION('ar' IN class), CASE WHEN flags <> 1 THEN flux END, CASE WHEN flags > 3 THEN 1 IS DISTINCT FROM tract END FROM object
WITH t AS MATERIALIZED (SELECT 1 AS a), u AS NOT MATERIALIZED (SELECT 2 WHERE FALSE) SELECT * FROM t LEFT JOIN u ON TRUE
SELECT TOP 5 object_id FROM (SELECT object_id, flags FROM object ORDER BY flux DESC, object_id) AS s WHERE flags > 1
= SELECT object_id FROM object WHERE flags > 1 ORDER BY flux DESC, object_id LIMIT 5
WITH s AS (SELECT object_id FROM object ORDER BY flux, object_id) SELECT * FROM s LIMIT 5 OFFSET 2
= SELECT object_id FROM object ORDER BY flux, object_id LIMIT 5 OFFSET 2
SELECT flags & 1 + 2, 1 + flags | 2 * 4, -flags * 2 & 7 - 1, class || flags * 2 + 1 || 'x', ABS(flags) + 1 & (3 + o.flags & 1 + 4) FROM object o
SELECT COUNT(*) FILTER (WHERE flags > 1) + 1 & CASE WHEN TRUE THEN 3 ELSE 1 END + 4 masked FROM object
SELECT ra::INTEGER, dec::REAL::DOUBLE PRECISION, (flags + 1)::VARCHAR(5), -o.ra::INT8 * 2, ABS(dec)::BIGINT bin, '7'::INT + 1, 1 + flags::BIGINT & 3 FROM object o
SELECT CONCAT(class, '-', tract), LEFT(class, flags - 4), RIGHT(class, flags - 4), STRPOS(class, 'a'), IFNULL(flux, 0), ISINF(EXP(ra * 3)), ISFINITE(flux) FROM object
SELECT ra - 1 AS offset FROM object WHERE offset > 5 ORDER BY offset, ra OFFSET 3
=SELECT ra - 1 FROM object WHERE ra - 1 > 5 ORDER BY 1 OFFSET 3
SELECT visit_id FROM visit ORDER BY visit_id DESC FETCH FIRST ROW ONLY
SELECT v.band FROM visit v UNION SELECT d.band FROM detection d ORDER BY v.band
WITH RECURSIVE t (n) AS (SELECT 1), u AS (SELECT n + 1 FROM t) SELECT * FROM u
SELECT FLOOR(flags / 2) / 2, CEILING(tract) / 4, ROUND(flags) / 2, SIGN(dec) / 2, SIGN(flux) * radius, 'sign ' || SIGN(dec) FROM object
-- Timestamps. DuckDB has an interval type where durations here are days.
SELECT id, EXTRACT(YEAR FROM t), EXTRACT(quarter FROM t), MONTH(t), EXTRACT(WEEK FROM t), DAY(t), HOUR(t), MINUTE(t), SECOND(t), DATE_PART('millisecond', t), EXTRACT(MICROSECONDS FROM t), EXTRACT(DOW FROM t), EXTRACT(ISODOW FROM t), EXTRACT(DOY FROM t), EXTRACT(EPOCH FROM t) FROM (SELECT detection_id AS id, TIMESTAMP '1965-01-31 01:02:03.456789' + INTERVAL (detection_id * 2000003) SECOND AS t FROM detection) s
SELECT id, CAST(t + INTERVAL '1' MONTH AS VARCHAR) < '1990', EXTRACT(EPOCH FROM t + INTERVAL 13 MONTHS), EXTRACT(EPOCH FROM INTERVAL '1 year 2 days 1.5 hours' + t), EXTRACT(EPOCH FROM t - INTERVAL (id) MONTH), EXTRACT(EPOCH FROM t - 3 * INTERVAL '90' MINUTE) FROM (SELECT detection_id AS id, TIMESTAMP '1965-01-31 01:02:03.456789' + INTERVAL (detection_id * 2000003) SECOND AS t FROM detection) s
SELECT id, EXTRACT(EPOCH FROM DATE_TRUNC('year', t)), EXTRACT(EPOCH FROM DATE_TRUNC('quarter', t)), EXTRACT(EPOCH FROM DATE_TRUNC('month', t)), EXTRACT(EPOCH FROM DATE_TRUNC('week', t)), EXTRACT(EPOCH FROM DATE_TRUNC('day', t)), EXTRACT(EPOCH FROM DATE_TRUNC('hour', t)), EXTRACT(EPOCH FROM DATE_TRUNC('minute', t)), EXTRACT(EPOCH FROM DATE_TRUNC('second', t)), EXTRACT(EPOCH FROM CAST(t AS DATE)) FROM (SELECT detection_id AS id, TIMESTAMP '1965-01-31 01:02:03.456789' + INTERVAL (detection_id * 2000003) SECOND AS t FROM detection) s
SELECT id, DATE_DIFF('year', TIMESTAMP '1980-05-20 12:30:30', t), DATE_DIFF('quarter', TIMESTAMP '1980-05-20 12:30:30', t), DATE_DIFF('month', TIMESTAMP '1980-05-20 12:30:30', t), DATE_DIFF('day', TIMESTAMP '1980-05-20 12:30:30', t), DATE_DIFF('hour', TIMESTAMP '1980-05-20 12:30:30', t), DATE_DIFF('second', TIMESTAMP '1980-05-20 12:30:30', t) FROM (SELECT detection_id AS id, TIMESTAMP '1965-01-31 01:02:03.456789' + INTERVAL (detection_id * 2000003) SECOND AS t FROM detection) s
SELECT id, EXTRACT(EPOCH FROM t - TIMESTAMP '1980-01-01 00:00:00'), t - LAG(t) OVER (ORDER BY id) <= INTERVAL '2000003' SECOND FROM (SELECT detection_id AS id, TIMESTAMP '1965-01-31 01:02:03.456789' + INTERVAL (detection_id * 2000003) SECOND AS t FROM detection) s
SELECT DATE '2020-03-01' - DATE '2020-02-01', TIMESTAMP_TO_MJD(DATE '2000-01-01' + 0.5), MJD_TO_TIMESTAMP(60000.25) = '2023-02-25 06:00:00', (DATE '2020-01-01' + 1e300) IS NULL, (DATE '2020-01-01' - INTERVAL 3000 YEARS) IS NULL, 1 AS interval, INTERVAL '36 hours'
=SELECT 29.0, 51544.5, TRUE, TRUE, TRUE, 1, 1.5
-- Units.
SELECT IN_UNIT(ra, 'arcsec'), IN_UNIT(-ra + 1, 'rad'), IN_UNIT(IN_UNIT(DISTANCE(ra, dec, 0, 0), 'mas'), '10**3 arcmin'), IN_UNIT(AREA(CIRCLE(0, 0, 90)), 'sr') FROM object
=SELECT ra * 3600, RADIANS(1 - ra), DISTANCE(ra, dec, 0, 0) * 0.06, 2 * PI() FROM object
SELECT IN_UNIT(MAX(x), 'deg') FROM (SELECT IN_UNIT(ra, 'uas') AS x FROM object) s
=SELECT MAX(ra) FROM object
SELECT 1 << 4, -17 >> 2, 1 + 1 << 2 + 1, 256 >> 2 >> 1, 1 << NULL, 40 >> 3 & 1, 1 << 2 > 3
SELECT 1 << 63, 1 << 64, -5 >> 64, 5 >> 64, 8 << -2, 8 >> -2, 12 & 1 << 3, 1 << 2 | 1 << 4
=SELECT -9223372036854775808, 0, -1, 0, 2, 32, 8, 20
SELECT visit_id << 3, 1000000 >> visit_id, SHIFT_LEFT(1, visit_id) FROM detection WHERE visit_id >> 1 & 1 = 1
=SELECT visit_id << 3, 1000000 >> visit_id, 1::BIGINT << visit_id FROM detection WHERE (visit_id >> 1) & 1 = 1
SELECT scisql_nanojanskyToAbMag(1000), scisql_nanojanskyToAbMag(-1), scisql_nanojanskyToAbMagSigma(1000, 100), scisql_nanojanskyToAbMagSigma(0, 1), scisql_abMagToNanojansky(23.9)
=SELECT 23.9::DOUBLE, NULL, 0.1085736204758::DOUBLE, NULL, 1000::DOUBLE
SELECT IN_UNIT(MAX(ra), 'arcsec') AS ra FROM object GROUP BY flags HAVING IN_UNIT(ra, 'deg') < 361
=SELECT MAX(ra) * 3600 FROM object GROUP BY flags
SELECT 'http://a' AS "b//c", 6 / 2, anti.flags AS isnull /* see http://d */ FROM object AS anti JOIN visit semi ON visit_id = flags -- e // f
=SELECT 'http://a', 3, flags FROM object
SELECT d = n * INTERVAL '1' HOUR, d = INTERVAL '1' MINUTE * 60 * n, d = INTERVAL (n - 1) HOUR + INTERVAL '1' HOUR, INTERVAL (n) HOUR / n = INTERVAL '1' HOUR, (INTERVAL (n) HOUR) / INTERVAL '1' HOUR = n FROM (SELECT visit_id + 1 AS n, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (visit_id + 1) HOUR - TIMESTAMP '2024-01-01 00:00:00' AS d FROM visit) t
=SELECT TRUE, TRUE, TRUE, TRUE, TRUE FROM visit
SELECT object_id FROM object WHERE flags = '2.0' OR flags = ' 3 '
=SELECT object_id FROM object WHERE flags IN (2, 3)
SELECT ROUND(MAX(IN_UNIT(x, 'deg'))) FROM (SELECT CAST(IN_UNIT(ra, 'rad') AS REAL) AS x FROM object) s
=SELECT ROUND(MAX(ra)) FROM object
-- A block comment ends at the first "*/", whatever it contains.
SELECT COUNT(*) FROM object /*+-----+ north +-----+*/ WHERE dec > 0
SELECT COUNT(*) FROM object /*+ o'k // " */ WHERE dec > 0 /*+ ' */
SELECT COUNT(*), '/* text */' AS "/*" FROM object /***/ WHERE dec > 0 /**//* */ AND ra/**/>/** **/10
-- Comparisons that are no chain.
SELECT (dec > 0) = (ra > 100), dec > 0 = TRUE, CASE WHEN dec > 0 THEN ra > 1 ELSE ra < 1 END = (flags > 1) FROM object WHERE dec > -50 OR NOT ra < 1
=SELECT (dec > 0) = (ra > 100), dec > 0, CASE WHEN dec > 0 THEN ra > 1 ELSE ra < 1 END = (flags > 1) FROM object WHERE dec > -50 OR NOT ra < 1
-- After a set operation, a qualified name in ORDER BY denotes the column that selects it.
SELECT o.ra, v.ra AS match_ra FROM object o JOIN visit v ON v.visit_id = o.flags UNION ALL SELECT 1, 2 ORDER BY v.ra DESC, o.ra LIMIT 5
=SELECT o.ra, v.ra AS match_ra FROM object o JOIN visit v ON v.visit_id = o.flags UNION ALL SELECT 1, 2 ORDER BY 2 DESC, 1 LIMIT 5
SELECT 1, 2 UNION SELECT dec AS ra, ra AS dec FROM object o ORDER BY o.ra, o.dec LIMIT 5
=SELECT 1, 2 UNION SELECT dec, ra FROM object ORDER BY 2, 1 LIMIT 5
(SELECT v.* FROM visit v LIMIT 1000) ORDER BY v.visit_id DESC
=SELECT * FROM visit ORDER BY visit_id DESC
-- A name that only WITH defines does not select the current release.
WITH t AS (SELECT COUNT(*) * 0 AS n FROM previous.object) SELECT n FROM t ORDER BY (SELECT MAX(n) FROM t)
=SELECT 0
-- Letter case chooses between aliases, and between an output and a column.
SELECT ra AS "g", dec AS "G", "g" - "G" FROM object WHERE "G" < 18
=SELECT ra, dec, ra - dec FROM object WHERE dec < 18
SELECT flags, MIN(ra) AS r, MAX(ra) AS R FROM object GROUP BY flags HAVING R > 300 AND r < 50
=SELECT flags, MIN(ra), MAX(ra) FROM object GROUP BY flags HAVING MAX(ra) > 300 AND MIN(ra) < 50
SELECT "g" FROM (SELECT visit_id AS "g", -visit_id AS "G" FROM visit) t ORDER BY "G" LIMIT 3
=SELECT visit_id FROM visit ORDER BY 1 DESC LIMIT 3
SELECT g FROM (SELECT visit_id AS g, -visit_id AS G FROM visit) t ORDER BY G LIMIT 3
=SELECT visit_id FROM visit ORDER BY 1 DESC LIMIT 3
SELECT -"G" AS "g" FROM (SELECT visit_id AS "G" FROM visit) t ORDER BY "G" LIMIT 3
=SELECT -visit_id FROM visit ORDER BY visit_id LIMIT 3
SELECT -visit_id AS VISIT_ID FROM visit ORDER BY "visit_id" LIMIT 3
SELECT -visit_id AS "Visit_Id" FROM visit ORDER BY visit_id LIMIT 3
-- NUMERIC keeps the fraction, and a DATE literal is at midnight.
SELECT ROUND(0.437::numeric, 2), CAST(COUNT(*) AS NUMERIC) / 40, '2.5'::NUMERIC, CAST(2.6 AS NUMERIC(5)), CAST(2.6 AS DECIMAL), CAST(NULL AS NUMERIC) FROM visit
=SELECT 0.44, 0.75, 2.5, 3, 3, NULL
SELECT DATE '2024-01-31 12:00:00' = TIMESTAMP '2024-01-31 00:00:00'
SELECT dec > 0 IS TRUE = (ra > 100), (dec > 0) = NOT ra > 100 FROM object
=SELECT ((dec > 0) IS TRUE) = (ra > 100), (dec > 0) = (NOT ra > 100) FROM object
-- NaN means NULL where NULL is a useful operand, and is ordinary text.
SELECT object_id, NULLIF(flux, 'NaN'), flux IS DISTINCT FROM 'NaN', class <> 'NaN', CAST('2024-01-01' AS TIMESTAMP(6)) = DATE '2024-01-01' FROM object
= SELECT object_id, flux, flux IS NOT NULL, class <> 'NaN', TRUE FROM object
-- No number equals NaN.
SELECT object_id, flux = 'NaN', 'nan'::float8 <> flux, flux IN ('NaN'), flags * 0.5e0 NOT IN ('NaN', 1), CASE flux WHEN 'NaN' THEN 0 ELSE flux END, '-Infinity'::float8 = 'NaN' FROM object
SELECT object_id FROM object WHERE flux = 'NaN' OR flux IS NULL
SELECT object_id FROM object WHERE flux != 'NaN' AND ra != 'NaN' AND dec <> 'NaN' AND NOT dec = 'NaN'
SELECT object_id FROM object WHERE ra = 'NaN' OR dec = 'NaN'
-- TIMESTAMP(p) rounds.
SELECT t::timestamp(0) = s::timestamp, CAST(t AS TIMESTAMP(3)) = m::timestamp FROM (VALUES ('2024-12-31 23:59:59.5', '2025-01-01', '2024-12-31 23:59:59.5'), ('1960-01-01 00:00:01.499999', '1960-01-01 00:00:01', '1960-01-01 00:00:01.5'), ('2024-01-01 00:00:00.0004', '2024-01-01', '2024-01-01'), (NULL, NULL, NULL)) v (t, s, m)
= VALUES (TRUE, TRUE), (TRUE, TRUE), (TRUE, TRUE), (NULL, NULL)
-- NUMERIC keeps all digits of an integer, and the fraction of its quotient.
SELECT (visit_id + 4000000000000001)::numeric * 3 || '', 9007199254740993::numeric + visit_id || '', '9007199254740993'::numeric || '', visit_id / 2 FROM visit
= SELECT ((visit_id + 4000000000000001) * 3)::text, (9007199254740993 + visit_id)::text, '9007199254740993', visit_id // 2 FROM visit
SELECT SUM((visit_id + 9007199254740993)::numeric) || '' FROM visit
= SELECT SUM(visit_id + 9007199254740993)::text FROM visit
SELECT n / 7, total / 7, 1 / NULLIF(n, 0) FROM (SELECT COUNT(*)::numeric AS n, SUM(visit_id::numeric) AS total FROM visit)
= SELECT COUNT(*) / 7e0, SUM(visit_id) / 7e0, 1e0 / COUNT(*) FROM visit
SELECT SUM((visit_id + 9007199254740993)::numeric) || '', COUNT(*)::numeric || '', SUM(visit_id + 1) / COUNT(*) FROM visit
= SELECT SUM(visit_id + 9007199254740993)::text, COUNT(*)::text, SUM(visit_id + 1) // COUNT(*) FROM visit
SELECT COUNT(*)::numeric AS n, n / 7 FROM visit
= SELECT COUNT(*), COUNT(*) / 7e0 FROM visit
SELECT (SELECT * FROM (SELECT COUNT(*)::numeric FROM visit) ORDER BY 1 LIMIT 1) / 7
= SELECT COUNT(*) / 7e0 FROM visit
SELECT MAX(n) OVER () / 7 FROM (SELECT COUNT(*)::numeric AS n FROM visit)
= SELECT COUNT(*) / 7e0 FROM visit
-- A comment may contain /* if no */ can belong to it.
SELECT COUNT(*) FROM object /* data/*.csv */ WHERE dec > 0 /* /* */ AND ra > 10 /* c */
= SELECT COUNT(*) FROM object WHERE dec > 0 AND ra > 10
-- The domains of sciSQL's functions, on constants, on columns and in filters
SELECT scisql_nanojanskyToAbMagSigma(-100, 10), scisql_nanojanskyToAbMagSigma(100, -10), scisql_nanojanskyToAbMagSigma(-100, -10), scisql_nanojanskyToAbMagSigma(100, 0), scisql_nanojanskyToAbMagSigma(1e-300, 1e300), scisql_abMagToNanojansky(-999), scisql_abMagToNanojansky(999), scisql_nanojanskyToAbMag(NULL)
=SELECT NULL, NULL, NULL, 0::DOUBLE, NULL, NULL, 0::DOUBLE, NULL
SELECT s, scisql_nanojanskyToAbMag(x), scisql_abMagToNanojansky(x) > 0, scisql_nanojanskyToAbMagSigma(x, 0), scisql_nanojanskyToAbMagSigma(100, x) FROM (SELECT DISTINCT s, CAST(s AS REAL) AS x FROM (VALUES ('Infinity'), ('-Infinity'), ('-100'), ('0'), ('100'), ('NaN')) v(s)) t
=VALUES ('Infinity', NULL, NULL, NULL, NULL), ('-Infinity', NULL, NULL, NULL, NULL), ('-100', NULL, TRUE, NULL, NULL), ('0', NULL, TRUE, NULL, 0), ('100', 26.4::DOUBLE, TRUE, 0::DOUBLE, 1.085736204758::DOUBLE), ('NaN', NULL, NULL, NULL, NULL)
WITH t AS (SELECT DISTINCT CAST(s AS REAL) AS x FROM (VALUES ('Infinity'), ('-Infinity'), ('-100'), ('0'), ('100')) v(s)) SELECT x FROM t WHERE scisql_nanojanskyToAbMag(x) < 30 UNION ALL SELECT x FROM t WHERE NOT scisql_nanojanskyToAbMagSigma(x, 10) >= 0.2 UNION ALL SELECT x FROM t WHERE scisql_abMagToNanojansky(x) < 1
=VALUES (100::DOUBLE), (100), (100)
SELECT COUNT(*) FROM detection WHERE scisql_nanojanskyToAbMagSigma(flux, 1) < 0.2 AND scisql_nanojanskyToAbMag(flux) BETWEEN 20 AND 40
=SELECT COUNT(*) FROM detection WHERE flux > 5.428681023790648 AND flux <= 36307.8
-- HEALPix indexes of the IVOA catalogue of user-defined functions
SELECT ivo_healpix_index(0, 1, 1), ivo_healpix_index(17, POINT(1, 1)), ivo_healpix_index(17, 359, -1), ivo_healpix_index(17, -1, -1), ivo_healpix_index(17, NULL, 1), ivo_healpix_index(NULL, 1, 1)
=SELECT 4, 81609757711, 73009064944, 73009064944, NULL, NULL
