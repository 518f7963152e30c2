SELECT COUNT(*) FROM detection
SELECT COUNT(*), COUNT(flux), 2 * SUM(flux), (MAX(ra) - MIN(ra)) / 2, SUM(object_id), SUM(flags) / 7, AVG(tract), MIN(class), BOOL_AND(is_primary), BOOL_OR(flux > 0) FROM object
SELECT COUNT(*), SUM(flux), AVG(flux), MEDIAN(flux), COUNT(DISTINCT class) FROM object WHERE object_id = 7
SELECT COUNT(*), MAX(flux), SUM(NULL), COUNT(NULL), SUM(1) FROM object WHERE FALSE
SELECT 1 FROM object HAVING COUNT(*) > 0
SELECT band FROM detection GROUP BY band
SELECT COUNT(*) FROM object WHERE flags > 100 GROUP BY 'constant'
= SELECT 1 WHERE FALSE
SELECT class, tract, COUNT(*), VAR_POP(flux), STDDEV_SAMP(flux), COVAR_SAMP(flux, ra) FROM object GROUP BY class, tract
SELECT band, CORR(flux, mjd), REGR_SLOPE(flux, mjd), REGR_COUNT(flux, mjd), REGR_R2(flux, mjd) FROM detection GROUP BY 1
SELECT FLOOR(flux / 50) AS bin, COUNT(*) AS n FROM object GROUP BY bin HAVING n > 5 ORDER BY n DESC, bin LIMIT 4 OFFSET 1
SELECT FLOOR(flux / 50) * 50, NOT (flags > 3), COUNT(*) FROM object GROUP BY FLOOR(flux / 50), flags > 3
SELECT class, AVG(flux) AS flux FROM object GROUP BY class HAVING flux > 95 ORDER BY -flux
= SELECT class, AVG(flux) FROM object GROUP BY class HAVING AVG(flux) > 95 ORDER BY 2 DESC
SELECT class FROM object GROUP BY class HAVING class <> 'star' AND MAX(flux) > 0 ORDER BY SUM(flux)
SELECT COUNT(*) FILTER (WHERE flux > 100), SUM(flux) FILTER (WHERE is_primary), COUNT(*) FILTER (WHERE FALSE), SUM(CASE WHEN class = 'qso' THEN 1 ELSE 0 END) FROM object
SELECT DISTINCT object_id FROM detection
SELECT DISTINCT COUNT(*) FROM detection GROUP BY object_id
SELECT object_id, band, COUNT(*), MEDIAN(flux), COUNT(DISTINCT visit_id) FROM detection GROUP BY object_id, band HAVING COUNT(*) > 1
SELECT object_id, AVG(flux) AS mean FROM detection GROUP BY object_id ORDER BY mean DESC, 1 LIMIT 5
SELECT n, COUNT(*) FROM (SELECT object_id, COUNT(*) AS n FROM detection GROUP BY object_id) AS s GROUP BY n
SELECT CAST(object_id AS DOUBLE), COUNT(*) FROM detection GROUP BY 1
SELECT detection_id, MAX(flux) FROM detection GROUP BY detection_id
SELECT COUNT(DISTINCT object_id), COUNT(DISTINCT band), SUM(DISTINCT visit_id), AVG(flux), COUNT(*) FROM detection
SELECT visit_id, COUNT(DISTINCT object_id) FILTER (WHERE flux > 100), COUNT(DISTINCT object_id), AVG(DISTINCT FLOOR(flux)), MAX(DISTINCT mjd) FROM detection GROUP BY visit_id
SELECT MEDIAN(flux), MEDIAN(visit_id), PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY mjd DESC), PERCENTILE_DISC(0.25) WITHIN GROUP (ORDER BY detection_id), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY band), COUNT(*) FROM detection
SELECT class, MEDIAN(flux) FILTER (WHERE flags > 2), MEDIAN(DISTINCT tract), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY object_id) FROM object GROUP BY class
SELECT MEDIAN(ABS(flux - (SELECT MEDIAN(flux) FROM object))) FROM object
SELECT class, tract, GROUPING(class, tract), COUNT(*), SUM(tract) FROM object GROUP BY ROLLUP (class, tract)
SELECT class, flags > 3 AS flagged, COUNT(DISTINCT tract), MEDIAN(flux) FROM object GROUP BY CUBE (class, flagged) HAVING class IS NULL
SELECT object_id, band, COUNT(*) FROM detection GROUP BY GROUPING SETS ((object_id), (object_id, band), (), (), band)
SELECT class, tract, flags, COUNT(*) FROM object GROUP BY flags, ROLLUP ((class, tract)) ORDER BY GROUPING(class), 1, 2, 3
SELECT class, COUNT(*) FROM object WHERE flags > 100 GROUP BY ROLLUP (class)
SELECT COUNT(*) FROM object GROUP BY ()
SELECT band, AVG(airmass), COUNT(DISTINCT visit_id) FROM visit GROUP BY band
SELECT COUNT(object_id), COUNT(detection_id), SUM(CAST(detection_id * 1000 AS SMALLINT)) FILTER (WHERE detection_id < 30) FROM detection
= SELECT COUNT(object_id), COUNT(detection_id), SUM(detection_id * 1000) FILTER (WHERE detection_id < 30) FROM detection
SELECT COUNT(*) BETWEEN 50 AND 200, COUNT(DISTINCT band), COUNT(DISTINCT RAND()) = COUNT(*) FROM (SELECT band FROM detection) s WHERE RAND() < 0.1
= SELECT TRUE, 3, TRUE

-- Keys that an ID determines, and keys that only appear to be
SELECT o.class, o.is_primary, o.flux * 2, d.band, d.object_id, o.object_id, COUNT(DISTINCT d.visit_id), MIN(o.class) FROM object o JOIN detection d ON d.object_id = o.object_id GROUP BY 1, 2, 3, 4, 5, 6
WITH o AS (SELECT * FROM object) SELECT a.object_id, a.class, b.class, COUNT(DISTINCT b.flags), MEDIAN(b.flux) FROM o a JOIN o b ON a.tract = b.tract GROUP BY 1, 2, 3
SELECT e.source_id, e.magnitude, e.ra, COUNT(*) FROM object o LEFT JOIN external e ON e.source_id = o.tract GROUP BY 1, 2, 3
SELECT s.object_id, COUNT(*) FROM (SELECT object_id, o.ra, o.dec, COUNT(*) AS n FROM object o JOIN detection USING (object_id) GROUP BY 1, 2, 3) s JOIN external e ON DISTANCE(s.ra, s.dec, e.ra, e.dec) < 0.03 WHERE n > 1 GROUP BY 1
SELECT a.object_id, a.class, COUNT(DISTINCT b.flux), MEDIAN(b.flux) FROM (SELECT * FROM object ORDER BY object_id LIMIT 99) t JOIN object a ON a.tract = t.tract JOIN object b ON b.object_id = t.object_id GROUP BY 1, 2

-- Constant and NULL keys
SELECT 'star' AS label, class IN ('star', 'qso'), class || 'star', COUNT(*) FROM object GROUP BY ROLLUP (label), class
= SELECT label, class IN ('star', 'qso'), class || 'star', COUNT(*) FROM (SELECT 'star' AS label, class FROM object) GROUP BY ROLLUP (label), class
SELECT n, MIN(n), COUNT(DISTINCT n), SUM(n), n + 1, n IS NULL, LAG(n) OVER (PARTITION BY n ORDER BY n) FROM (SELECT NULL AS n FROM object) s GROUP BY n
SELECT DISTINCT NULL, 1, CASE WHEN flags > 1 THEN NULL END FROM object ORDER BY 1, 3
SELECT flags + 0, flags + (1 - 1), COUNT(*) FROM object GROUP BY ROLLUP (flags + 0, flags + (1 - 1))
SELECT COUNT(*), MEDIAN(1), COUNT(DISTINCT 2), CORR(DISTINCT flags, tract) FROM object
SELECT POINT(flags, 0.5) AS p, COUNT(*) FROM object WHERE flags = 1 GROUP BY p
= SELECT '1.0 0.5', COUNT(*) FROM object WHERE flags = 1
SELECT class, COUNT(*) FROM object GROUP BY class, class HAVING class IN (SELECT class FROM object WHERE flux > 300) OR COUNT(*) > ALL (SELECT source_id FROM external)
SELECT flags / 2, flags / 2 IN (SELECT source_id FROM external), SUM(COUNT(*)) OVER (ORDER BY flags / 2) FROM object GROUP BY flags / 2
SELECT class, GROUPING(class), (SELECT COUNT(*) FROM object i WHERE i.class = o.class) FROM object o GROUP BY ROLLUP (class)
SELECT MEDIAN(total), PERCENTILE_DISC(0.3) WITHIN GROUP (ORDER BY total) FROM (SELECT SUM(detection_id) AS total FROM detection GROUP BY object_id) s
SELECT class, SUM(is_primary), COUNT(DISTINCT (tract, flags)), COUNT(DISTINCT (class, dec * 0)), QUANTILE_CONT(flux, 0.25) FROM object GROUP BY class
=SELECT class, SUM(is_primary), COUNT(DISTINCT (tract, flags)), 1, QUANTILE_CONT(flux, 0.25) FROM object GROUP BY class
-- The CAST fails only for groups that HAVING removes.
SELECT scaled FROM (SELECT flags * 10000 AS scaled FROM object GROUP BY 1 HAVING MAX(flags) < 3) t WHERE CAST(scaled AS SMALLINT) > 5
=SELECT DISTINCT flags * 10000 FROM object WHERE flags IN (1, 2)
SELECT band, BIT_AND(visit_id - 64), BIT_OR(detection_id), BIT_XOR(visit_id), BIT_XOR(DISTINCT visit_id), BIT_OR(visit_id) FILTER (WHERE band = 'g') FROM detection GROUP BY band
SELECT object_id, BIT_AND(visit_id), BIT_OR(visit_id), BIT_XOR(-detection_id), BIT_OR(0), BIT_AND(-1) FROM detection GROUP BY object_id
SELECT BIT_OR(visit_id), ARG_MIN(band, mjd) FROM detection WHERE mjd < 0
SELECT v.band, BIT_XOR(DISTINCT v.visit_id), BIT_XOR(v.visit_id), ARG_MAX(v.visit_id, d.detection_id) FROM detection d JOIN visit v USING (visit_id) GROUP BY v.band
SELECT object_id, ARG_MIN(flux, detection_id), ARG_MAX(band, SIN(detection_id)), MAX_BY(flux > 0, CAST(detection_id AS VARCHAR)) FROM detection GROUP BY object_id
SELECT band, MIN_BY(visit_id, SIN(detection_id)) FILTER (WHERE flux > 0), ARG_MAX(mjd, detection_id), COUNT(DISTINCT visit_id) FROM detection GROUP BY ROLLUP (band)
SELECT ARG_MAX(total, total), ARG_MIN(visit_id, total) FROM (SELECT visit_id, SUM(detection_id) AS total FROM detection GROUP BY visit_id) t
SELECT ARG_MIN(detection_id, 1), ARG_MAX(band, 'a'), ARG_MIN(NULL, mjd) FROM detection
=SELECT MIN(detection_id), MAX(band), NULL FROM detection
-- Two items of the select list with one value are two keys.
SELECT class AS a, class AS b, COUNT(*), GROUPING(a, b) FROM object GROUP BY CUBE (a, b) HAVING GROUPING(b) = 0 OR a IS NOT NULL
= SELECT a, b, COUNT(*), GROUPING(a, b) FROM (SELECT class AS a, class AS b FROM object) GROUP BY CUBE (a, b) HAVING GROUPING(b) = 0 OR a IS NOT NULL
SELECT flags + 1, flags + 1, flags + 1, SUM(flags + 1), RANK() OVER (ORDER BY COUNT(*)) FROM object GROUP BY ROLLUP (3, 1, 2)
= SELECT a, b, c, SUM(a), RANK() OVER (ORDER BY COUNT(*)) FROM (SELECT flags + 1 AS a, flags + 1 AS b, flags + 1 AS c FROM object) GROUP BY ROLLUP (c, a, b)
SELECT class, class AS b, COUNT(*) FROM object GROUP BY GROUPING SETS (b, class)
= SELECT class, b, COUNT(*) FROM (SELECT class, class AS b FROM object) GROUP BY GROUPING SETS (b, class)
SELECT class AS a, class AS b, COUNT(*) FROM object GROUP BY ROLLUP (b, b)
= SELECT class, class, COUNT(*) FROM object GROUP BY ROLLUP (class, class)
SELECT 1 AS c, 1 AS a, 1 AS b, 1 AS d, class, COUNT(*) FROM object GROUP BY class, CUBE (a, b)
= SELECT 1, a, b, 1, class, COUNT(*) FROM (SELECT 1 AS a, 1 AS b, class FROM object) GROUP BY class, CUBE (a, b)
-- Subqueries on columns that differ only in case are different keys.
WITH t (id, b, B) AS (VALUES (1, 10, 20), (2, 10, 21), (3, 11, 21)) SELECT (SELECT b FROM t WHERE id = s.id), (select B from T where ID = s.id), COUNT(*) FROM t s GROUP BY (SELECT b FROM t WHERE id = s.id), (SELECT B FROM t WHERE id = s.id)
= VALUES (10, 20, 1), (10, 21, 1), (11, 21, 1)
SELECT (SELECT MAX(b) FROM (VALUES (1, 2)) t (b, B)), (SELECT MAX(B) FROM (VALUES (1, 2)) t (b, B)), COUNT(*) FROM visit GROUP BY 1
= SELECT 1, 2, COUNT(*) FROM visit
-- The aliases of another subquery do not affect whether a subquery repeats a key.
SELECT (SELECT MAX(FLAGS) FROM object), (SELECT MAX(flags) FROM object) + 1, COUNT(*) FROM object GROUP BY ROLLUP ((SELECT MAX(FLAGS) FROM object)) HAVING COUNT(*) > (SELECT MIN(FLAGS) AS FLAGS FROM object)
= SELECT a, a + 1, COUNT(*) FROM (SELECT (SELECT MAX(flags) FROM object) AS a FROM object) GROUP BY ROLLUP (a)
-- The alias of a constant key is NULL wherever the key is; an equal literal and an aggregate's argument are not.
SELECT 'dr1' AS a, COUNT(*) FROM object GROUP BY ROLLUP (a) HAVING a IS NOT NULL
= SELECT 'dr1', COUNT(*) FROM object
SELECT 'dr1' AS a, COUNT(*) FROM object GROUP BY ROLLUP ('dr1') HAVING a IS NULL
= SELECT NULL, COUNT(*) FROM object
SELECT 'dr1' AS a, COALESCE(a, 'total'), 'dr1' || 'x', GROUPING(a), MAX(a), COUNT(a) OVER () FROM object GROUP BY ROLLUP (1)
= VALUES ('dr1', 'dr1', 'dr1x', 0, 'dr1', 1), (NULL, 'total', 'dr1x', 1, 'dr1', 1)
SELECT 1 AS a, 1 AS b, a + 1, b + 1, 1 IN (a, 2), 1 IN (b, 2), a IN (1, 2), GROUPING(a, b) FROM object GROUP BY CUBE (a, b)
= SELECT a, b, a + 1, b + 1, 1 IN (a, 2), 1 IN (b, 2), a IN (1, 2), GROUPING(a, b) FROM (SELECT 1 AS a, 1 AS b FROM object) GROUP BY CUBE (a, b)
SELECT 1 AS a, a + flags AS b, a * 0.5, COUNT(*) FROM object GROUP BY CUBE (a, b)
= SELECT a, b, a * 0.5, COUNT(*) FROM (SELECT 1 AS a, 1 + flags AS b FROM object) GROUP BY CUBE (a, b)
SELECT TRUE AS a, COUNT(*) FROM object GROUP BY ROLLUP (a)
= SELECT a, COUNT(*) FROM (SELECT TRUE AS a FROM object) GROUP BY ROLLUP (a)
-- A key is resolved before an IN list is folded, and no other expression with its value is that key.
SELECT 1 + 1 AS a, 2 IN (a, 3), 2 IN (1 + 1, 3), 3 IN (a + 1, 4), a IN (SELECT flags FROM object) FROM object GROUP BY ROLLUP (a)
= SELECT a, 2 IN (a, 3), 2 IN (a, 3), 3 IN (a + 1, 4), a IN (SELECT flags FROM object) FROM (VALUES (2), (NULL)) t(a)
SELECT 2 AS a, 2 AS b, COALESCE(2, 2), COALESCE(2), CASE WHEN TRUE THEN 2 ELSE 2 END, CAST(2 AS BIGINT), +b FROM object GROUP BY CUBE (a, b)
= SELECT a, b, 2, 2, 2, 2, b FROM (SELECT 2 AS a, 2 AS b) GROUP BY CUBE (a, b)
SELECT flags, CAST(flags AS DOUBLE), flags + 0.5, COUNT(*) FROM object GROUP BY CUBE (1, 2)
= SELECT a, b, a + 0.5::DOUBLE, COUNT(*) FROM (SELECT flags AS a, flags::DOUBLE AS b FROM object) GROUP BY CUBE (a, b)
SELECT flags + 1 AS a, flags + 1 AS b, +b, ROUND(b), CAST(b AS BIGINT) FROM object GROUP BY CUBE (a, b)
= SELECT a, b, b, b, b FROM (SELECT flags + 1 AS a, flags + 1 AS b FROM object) GROUP BY CUBE (a, b)
SELECT class AS a, *, COUNT(*) FROM (SELECT class FROM object) t GROUP BY CUBE (1, 2)
= SELECT a, b, COUNT(*) FROM (SELECT class AS a, class AS b FROM object) GROUP BY CUBE (a, b)
SELECT 1, 1 FROM object GROUP BY CUBE (1, 2) ORDER BY 2, 1
= VALUES (1, 1), (NULL, 1), (1, NULL), (NULL, NULL)
SELECT 2 AS a, 2 AS b, NULL AS c, NULL AS d, GROUPING(a, b, c, d), NTILE(b) OVER (ORDER BY GROUPING(a, c, d)) FROM object GROUP BY b, ROLLUP (a, c, d)
= VALUES (2, 2, NULL, NULL, 0, 1), (2, 2, NULL, NULL, 1, 1), (2, 2, NULL, NULL, 3, 2), (NULL, 2, NULL, NULL, 11, 2)
SELECT 2 AS a, a IN (SELECT 2) AS b, NOT b AS c FROM object GROUP BY CUBE (a, c)
= VALUES (2, TRUE, FALSE), (2, TRUE, NULL), (NULL, NULL, FALSE), (NULL, NULL, NULL)
SELECT DISTINCT GROUPING(class) FROM object GROUP BY ROLLUP (class) ORDER BY GROUPING(class)
-- The alias of a constant key is valid inside another key, and converts as its literal does.
SELECT 2 AS a, ROUND(ra, a), ROUND(ra, a) + 1, GROUPING(ROUND(ra, a)) FROM object GROUP BY CUBE (a, ROUND(ra, 2))
= SELECT a, b, b + 1, GROUPING(b) FROM (SELECT 2 AS a, ROUND(ra, 2) AS b FROM object) GROUP BY CUBE (a, b)
SELECT 2 AS a, COUNT(*) FROM object GROUP BY CUBE (a, flags IN (a, 3)) HAVING flags IN (a, 3)
= SELECT a, COUNT(*) FROM (SELECT 2 AS a FROM object WHERE flags IN (2, 3)) GROUP BY CUBE (a)
SELECT 'year' AS u, YEAR(DATE_TRUNC(u, MJD_TO_TIMESTAMP(60000 + ra * 0))) FROM object GROUP BY ROLLUP (u, DATE_TRUNC(u, MJD_TO_TIMESTAMP(60000 + ra * 0)))
= VALUES ('year', 2023), ('year', NULL), (NULL, NULL)
SELECT '2024-03-01' AS a, '7' AS b, a < TIMESTAMP '2025-01-01 00:00:00', MONTH(a), b IN (7, 8) FROM object GROUP BY ROLLUP (a, b)
= VALUES ('2024-03-01', '7', TRUE, 3, TRUE), ('2024-03-01', NULL, TRUE, 3, NULL), (NULL, NULL, NULL, NULL, NULL)
SELECT 'arcsec' AS u, ABS(IN_UNIT(ra, u)) FROM object GROUP BY ROLLUP (u, IN_UNIT(ra, u))
= SELECT u, b FROM (SELECT 'arcsec' AS u, ra * 3600 AS b FROM object) GROUP BY ROLLUP (u, b)
SELECT DAY(b) FROM (SELECT '2024-01-31' AS c, c + INTERVAL '1' MONTH AS b FROM object GROUP BY ROLLUP (c)) t
= VALUES (29), (NULL)
-- The components of a geometry are keys of their own, and a key keeps its coordinate system.
SELECT x, COORD1(p), y, z FROM (SELECT POINT(ra, 2) AS p, ra AS x, COORD1(p) AS y, COORD2(p) + 1 AS z FROM object GROUP BY CUBE (p, x)) t
= SELECT x, p, p, p * 0 + 3 FROM (SELECT ra AS p, ra AS x FROM object) GROUP BY CUBE (p, x)
SELECT COUNT(*) FROM (SELECT GALACTIC_L(ra, dec) AS x, GALACTIC_B(ra, dec) AS y, DISTANCE(POINT(x, y), POINT(ra, dec)) + DISTANCE(POINT(x + 0, y + 0), POINT(ra, dec)) AS d FROM object GROUP BY ROLLUP ((ra, dec, x, y))) t WHERE d > 1e-6
= SELECT 0
SELECT SKEWNESS(flux), KURTOSIS(flux), MAD(ra), MAD(DISTINCT tract), SKEWNESS(DISTINCT flags), KURTOSIS(ra) FILTER (WHERE is_primary) FROM object
SELECT band, SKEWNESS(flux), KURTOSIS(flux), MAD(mjd), MAD(visit_id) FILTER (WHERE flux > 100), MEDIAN(mjd), COUNT(*) FROM detection GROUP BY ROLLUP (band)
SELECT object_id, MAD(mjd), ANY_VALUE(band), MODE(DISTINCT visit_id), MODE(band), MODE(visit_id % 3) FROM detection GROUP BY object_id
= SELECT object_id, MAD(mjd), MIN(band), MIN(visit_id), MODE(band ORDER BY band), MODE(visit_id % 3 ORDER BY visit_id % 3) FROM detection GROUP BY object_id
SELECT class, MODE(tract), MODE(tract) FILTER (WHERE flux > 150), MODE(is_primary), MODE(flags) FILTER (WHERE flux > 1e9), COUNT(DISTINCT tract) FROM object GROUP BY class
= SELECT class, MODE(tract ORDER BY tract), MODE(tract ORDER BY tract) FILTER (WHERE flux > 150), MODE(is_primary ORDER BY is_primary), NULL, COUNT(DISTINCT tract) FROM object GROUP BY class
SELECT MODE(class), MAD(ra), SKEWNESS(ra), INVERSE_VARIANCE_AVG(ra, 1), STETSON_K(ra, 1), VON_NEUMANN_ETA(ra, dec), LOMB_SCARGLE_POWER(ra, dec, 1, 1, 2), MAD(NULL) FROM object WHERE ra > 400
= SELECT NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL
SELECT band, INVERSE_VARIANCE_AVG(flux, visit_id % 5 - 1), REDUCED_CHI2(flux, visit_id % 5 - 1), STETSON_K(flux, visit_id % 5 - 1) FROM detection GROUP BY band
= SELECT band, MIN(m), SUM(POWER((flux - m) / e, 2)) / (COUNT(*) - 1), SUM(ABS(flux - m) / e) / SQRT(COUNT(*) * SUM(POWER((flux - m) / e, 2))) FROM (SELECT band, flux, visit_id % 5 - 1e0 AS e, SUM(flux / (e * e)) OVER (PARTITION BY band) / SUM(1 / (e * e)) OVER (PARTITION BY band) AS m FROM detection WHERE e > 0 AND flux IS NOT NULL) GROUP BY band
SELECT band, VON_NEUMANN_ETA(FLOOR(mjd), flux) FROM detection GROUP BY band
= SELECT band, SUM(d * d) / (COUNT(*) * VAR_POP(flux)) FROM (SELECT band, flux, flux - LAG(flux::DOUBLE) OVER (PARTITION BY band ORDER BY FLOOR(mjd), flux) AS d FROM detection WHERE flux IS NOT NULL) GROUP BY band
SELECT SKEWNESS(1e12 + tract), KURTOSIS(1e12 + tract), REDUCED_CHI2(1e12 + tract, 1), SKEWNESS(0.1), KURTOSIS(0.1), REDUCED_CHI2(0.1, ra), STETSON_K(0.1, ra), VON_NEUMANN_ETA(ra, 0.1) FROM object
= SELECT SKEWNESS(tract), KURTOSIS(tract), VAR_SAMP(tract), NULL, NULL, 0e0, NULL, NULL FROM object
SELECT a.band, MEDIAN(a.mjd * b.dec), PERCENTILE_DISC(0.3) WITHIN GROUP (ORDER BY a.object_id + b.visit_id DESC) FILTER (WHERE a.band <> 'g' AND a.flux > 50), MEDIAN(a.visit_id + b.visit_id), COUNT(*) FROM detection a, visit b GROUP BY a.band
