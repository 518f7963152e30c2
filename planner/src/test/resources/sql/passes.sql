-- Queries that read the same rows several times, and so can keep them.
SELECT MEDIAN(mjd), MAD(mjd), COUNT(*) FROM detection WHERE flux > 200
SELECT band, MEDIAN(mjd), MAD(mjd) FROM detection WHERE flux > 1000 GROUP BY band
SELECT detection_id, RANK() OVER (ORDER BY flux NULLS LAST) FROM detection WHERE band <> 'g'
SELECT object_id FROM object WHERE class = 'star' AND flux > (SELECT AVG(flux) FROM object WHERE class = 'qso')
SELECT COUNT(*) FROM object WHERE class = 'star' AND 0 < (SELECT COUNT(*) FROM object WHERE class = 'star')
WITH s AS (SELECT object_id, STDDEV(mjd) AS x FROM detection GROUP BY object_id), a AS (SELECT AVG(x) AS m, STDDEV(x) AS d FROM s), b AS (SELECT AVG(x) AS m FROM s, a WHERE ABS(x - a.m) < a.d) SELECT object_id FROM s, b WHERE x > b.m
WITH s AS (SELECT object_id, band, MAX(mjd) AS x, COUNT(*) AS n FROM detection GROUP BY object_id, band) SELECT object_id, n FROM s WHERE band = 'g' AND x > (SELECT AVG(x) FROM s WHERE band = 'r')
WITH s AS (SELECT o.class, d.band, d.mjd, 1 AS one FROM object o LEFT JOIN detection d ON o.object_id = d.object_id AND d.flux > 150) SELECT class, one, mjd FROM s WHERE class = 'star' AND COALESCE(mjd, 1e9) > (SELECT AVG(mjd) FROM s WHERE class = 'qso')
WITH s AS (SELECT o.class, d.one FROM object o LEFT JOIN (SELECT object_id, 1 AS one FROM detection WHERE flux > 200) d ON o.object_id = d.object_id) SELECT COUNT(one), COUNT(*) FROM s WHERE LENGTH(class) * 10 < (SELECT COUNT(one) FROM s)
WITH s AS (SELECT detection_id, band, mjd - LAG(mjd) OVER (PARTITION BY object_id, band ORDER BY mjd) AS gap FROM detection) SELECT detection_id FROM s WHERE band = 'g' AND gap > (SELECT MEDIAN(gap) FROM s WHERE band <> 'g')
SELECT COUNT(*) FROM detection WHERE flux > 100 AND mjd > (SELECT AVG(m) FROM (SELECT MAX(mjd) AS m FROM detection WHERE flux > 100 GROUP BY object_id) a)
-- An expression that can fail is evaluated only for the rows of its own use.
SELECT CAST(CASE WHEN class = 'star' THEN '1' ELSE class END AS INTEGER) + tract FROM object WHERE class = 'star' AND flux > (SELECT AVG(flux) FROM object WHERE class = 'qso')
SELECT COUNT(*) FROM object WHERE class = 'qso' AND flags > (SELECT MIN(x) FROM (SELECT CAST(CASE WHEN class = 'star' THEN '1' ELSE class END AS INTEGER) AS x FROM object WHERE class = 'star') a)
SELECT COUNT(*) FROM object WHERE class = 'qso' AND flux > (SELECT AVG(flux) FROM object WHERE class = 'star' AND CAST(CASE WHEN class = 'star' THEN '1' ELSE class END AS INTEGER) = 1)
