-- Queries that sharded engines have answered wrongly. A line that starts with "-- fault:" names the queries after it.
-- Each query is one line of DualSql, and one that ends in ";ordered" is compared in order.

-- fault: an aggregate inside an expression
SELECT 2 * SUM(flux), (MAX(ra) - MIN(ra)) / 2, SUM(flux) / COUNT(flux) - AVG(flux_err), COUNT(*) + 1 FROM object
SELECT band, CASE WHEN COUNT(*) > 100 THEN MAX(flux) ELSE MIN(flux) END, SQRT(SUM(flux * flux)) FROM detection GROUP BY band
-- fault: GROUP BY without an aggregate
SELECT band FROM detection GROUP BY band
SELECT DISTINCT object_class, is_primary FROM object
SELECT 1 FROM object GROUP BY object_class
-- fault: COUNT when every chunk is pruned
SELECT COUNT(*), SUM(flux), MIN(name), MEDIAN(flux) FROM object WHERE object_id = 7
SELECT COUNT(*), COUNT(DISTINCT band) FROM detection WHERE dec > 91
SELECT COUNT(*) FROM object WHERE 1 = 0
SELECT object_class, COUNT(*) FROM object WHERE object_id = 7 GROUP BY ROLLUP (object_class)
SELECT v.visit_id, o.flux FROM visit v LEFT JOIN (SELECT * FROM object WHERE object_id = 7) o ON o.tract = v.visit_id
-- fault: HAVING applied to each chunk
SELECT tract, COUNT(*) FROM object GROUP BY tract HAVING COUNT(*) > 9
SELECT tract FROM object GROUP BY tract HAVING COUNT(*) < 9 AND MAX(flux) > 100
SELECT COUNT(*) FROM object HAVING COUNT(*) > 400
-- fault: LIMIT or OFFSET applied to each chunk
SELECT object_id FROM object ORDER BY flux DESC NULLS LAST, object_id LIMIT 20 OFFSET 35;ordered
SELECT tract, COUNT(*) AS n FROM object GROUP BY tract ORDER BY n DESC, tract NULLS LAST LIMIT 3;ordered
SELECT COUNT(*) FROM (SELECT object_id FROM object LIMIT 50) AS s
SELECT COUNT(*) FROM (SELECT detection_id FROM detection OFFSET 100) AS s
SELECT COUNT(*) FROM (SELECT object_id, flux FROM object ORDER BY object_id LIMIT 50) AS s WHERE flux > 10
-- fault: COUNT(DISTINCT) summed over chunks
SELECT COUNT(DISTINCT band), COUNT(DISTINCT visit_id), COUNT(DISTINCT object_id), SUM(DISTINCT detector) FROM detection
SELECT object_class, COUNT(DISTINCT color), AVG(DISTINCT tract), COUNT(*) FROM object GROUP BY object_class
SELECT COUNT(DISTINCT b.object_id) FROM object a JOIN object b ON {DISTANCE@ref_distance}(a.ra, a.dec, b.ra, b.dec) < 0.001
-- fault: several NULL groups
SELECT object_id, COUNT(*) FROM detection GROUP BY object_id
SELECT detection_id, COUNT(*) OVER (PARTITION BY object_id) FROM detection
SELECT o.object_id, COUNT(*) FROM detection d LEFT JOIN object o ON o.object_id = d.object_id GROUP BY o.object_id
SELECT d.object_id, COUNT(*) FROM object o LEFT JOIN detection d ON o.object_id = d.object_id GROUP BY d.object_id
SELECT DISTINCT d.object_id FROM object o LEFT JOIN detection d ON o.object_id = d.object_id
SELECT color, COUNT(*) FROM object GROUP BY color
-- fault: NOT IN with NULLs
SELECT COUNT(*) FROM object WHERE object_id NOT IN (SELECT object_id FROM detection)
SELECT COUNT(*) FROM object WHERE object_id NOT IN (SELECT object_id FROM detection WHERE object_id IS NOT NULL)
SELECT COUNT(*) FROM detection WHERE object_id NOT IN (SELECT object_id FROM object)
SELECT COUNT(*) FROM detection WHERE object_id NOT IN (SELECT object_id FROM object WHERE flux > 1e9)
SELECT COUNT(*) FROM object WHERE object_id NOT IN (7, NULL)
-- fault: an anti-join's IS NULL used for pruning
SELECT o.object_id FROM object o LEFT JOIN detection d ON d.object_id = o.object_id WHERE d.detection_id IS NULL
SELECT d.detection_id FROM detection d LEFT JOIN object o ON d.object_id = o.object_id WHERE o.ra IS NULL
SELECT t.target_id FROM target t LEFT JOIN object o ON t.object_id = o.object_id AND o.dec > 0 WHERE o.object_id IS NULL
SELECT o.object_id FROM object o LEFT JOIN detection d ON d.object_id = o.object_id AND d.dec > 80 WHERE d.dec IS NULL
-- fault: NOT or OR around a region
SELECT object_id FROM object WHERE NOT ({1 = CONTAINS(POINT(ra, dec), CIRCLE(45, 0, 5))@ref_within(ra, dec, 45, 0, 5)})
SELECT object_id FROM object WHERE {0 = CONTAINS(POINT(ra, dec), CIRCLE(45, 0, 5))@NOT ref_within(ra, dec, 45, 0, 5)}
SELECT object_id FROM object WHERE {DISTANCE@ref_distance}(ra, dec, 45, 0) < 1 OR flux > 1000
SELECT object_id FROM object WHERE {DISTANCE@ref_distance}(ra, dec, 45, 0) < 1 OR {DISTANCE@ref_distance}(ra, dec, 0, -90) < 1
-- fault: "distance greater than" treated as bounded
SELECT COUNT(*) FROM object WHERE {DISTANCE@ref_distance}(ra, dec, 180, 30) > 0.5
SELECT COUNT(*) FROM object a JOIN object b ON {DISTANCE@ref_distance}(a.ra, a.dec, b.ra, b.dec) > 0.001
SELECT COUNT(*) FROM object a JOIN object b ON {DISTANCE@ref_distance}(a.ra, a.dec, b.ra, b.dec) BETWEEN 0.001 AND 3
-- fault: overlap rows counted
SELECT COUNT(*), COUNT(flux), SUM(object_id) FROM object WHERE ra >= 0
SELECT a.object_id, b.object_id FROM object a JOIN object b ON {DISTANCE@ref_distance}(a.ra, a.dec, b.ra, b.dec) < 0.001
SELECT b.object_id, COUNT(*) FROM object a JOIN object b ON {DISTANCE@ref_distance}(a.ra, a.dec, b.ra, b.dec) < 0.001 GROUP BY b.object_id
SELECT COUNT(*), COUNT(s.source_id), COUNT(o.object_id) FROM source s FULL JOIN object o ON {DISTANCE@ref_distance}(s.ra, s.dec, o.ra, o.dec) < 0.001
SELECT COUNT(*) FROM object a JOIN object b ON {DISTANCE@ref_distance}(a.ra, a.dec, b.ra, b.dec) < 0.001 JOIN detection d ON d.object_id = b.object_id
-- fault: an error raised for a row that the query excludes
SELECT COUNT(object_id * (flags / 1073741824 * 1000 + 1)) FROM object WHERE ABS(flags{@::BIGINT}) < 64
SELECT SUM(CASE WHEN ABS(flags{@::BIGINT}) < 64 THEN CAST(flags AS SMALLINT) END) FROM object
-- fault: valid SQL refused, in spellings that the fuzzer does not generate
SELECT object_id, band FROM object JOIN detection USING (object_id) WHERE is_primary
SELECT object_id, COUNT(*) FROM spectrum FULL JOIN source USING (object_id) GROUP BY object_id
SELECT COUNT(*), COUNT(visit_id) FROM spectrum NATURAL LEFT JOIN (SELECT visit_id, band FROM visit) AS v
SELECT s.*, o.flux FROM spectrum s, object o WHERE s.object_id = o.object_id AND s.ratio < 100
SELECT tract FROM object GROUP BY tract ORDER BY SUM(flags) DESC, tract NULLS LAST LIMIT 5;ordered
SELECT detection_id, SUM(flux) OVER w, COUNT(*) OVER (w ROWS 2 PRECEDING) FROM detection WINDOW w AS (PARTITION BY object_id ORDER BY mjd, detection_id)
SELECT detection_id, LAST_VALUE(flux{) IGNORE NULLS@ IGNORE NULLS)} OVER (PARTITION BY object_id ORDER BY detection_id) FROM detection
SELECT object_id FROM object ORDER BY object_id OFFSET 3 ROWS FETCH FIRST 4 ROWS ONLY;ordered
(SELECT object_id FROM object ORDER BY 1 LIMIT 3) UNION (SELECT source_id FROM source ORDER BY 1 DESC LIMIT 3) ORDER BY 1;ordered
SELECT COUNT(*) FROM detection WHERE (object_id, visit_id) IN (SELECT object_id, visit_id FROM spectrum)
SELECT COUNT(*) FROM detection WHERE (band, detector) IN (('g', 1), ('r', 2))
SELECT COUNT(*) FROM object WHERE (tract, flags) > (30, 0) AND tract IS NOT NULL
SELECT o.object_id, d.detection_id FROM object o, LATERAL (SELECT detection_id FROM detection WHERE object_id = o.object_id ORDER BY mjd, detection_id LIMIT 2) d
SELECT t.target_id, n.object_id FROM target t LEFT JOIN LATERAL (SELECT object_id FROM object o WHERE {DISTANCE@ref_distance}(t.ra, t.dec, o.ra, o.dec) < 0.01 ORDER BY object_id LIMIT 1) n ON TRUE
SELECT band, (SELECT COUNT(*) FROM visit v WHERE v.band = d.band) FROM detection d GROUP BY band
SELECT band FROM detection d GROUP BY band HAVING COUNT(*) > 60 * (SELECT COUNT(*) FROM visit v WHERE v.band = d.band)
SELECT band FROM detection d GROUP BY band HAVING EXISTS (SELECT 1 FROM visit v WHERE v.band = d.band AND v.visit_id * 8 > COUNT(d.flux))
SELECT object_id, (SELECT flux FROM object p WHERE p.object_id = s.object_id) FROM source s
SELECT COUNT(*) FROM object o WHERE EXISTS (SELECT band FROM detection d WHERE d.object_id = o.object_id INTERSECT SELECT band FROM source s WHERE s.object_id = o.object_id)
SELECT object_id, (SELECT MAX(n) FROM (SELECT COUNT(*) AS n FROM detection d WHERE d.object_id = o.object_id GROUP BY band) AS b) FROM object o
SELECT object_id, (SELECT SUM(d.flux - o.flux) FROM detection d WHERE d.object_id = o.object_id) FROM object o
SELECT target_id, (SELECT COUNT(s.source_id) FROM visit v LEFT JOIN source s ON s.band = v.band AND s.tract = t.tract) FROM target t
SELECT (SELECT COUNT(*) FROM visit) + 1, 'a' || 'b'
WITH counts (id, n) AS (SELECT object_id, COUNT(*) FROM detection GROUP BY 1) SELECT a.n, COUNT(*) FROM counts a JOIN counts b ON a.n = b.n GROUP BY a.n
SELECT band, flags, detector, COUNT(*) FROM detection GROUP BY band, ROLLUP (flags, detector)
SELECT object_class, 100.0 * COUNT(*) / SUM(COUNT(*)) OVER () FROM object GROUP BY object_class
SELECT detection_id, MEDIAN(flux) OVER (PARTITION BY object_id), COUNT(DISTINCT band) OVER (PARTITION BY object_id), COVAR_POP(flux, mjd) OVER (PARTITION BY band) FROM detection
SELECT COUNT(*) FROM object o LEFT JOIN (detection d JOIN visit v ON v.visit_id = d.visit_id AND v.color > 0) ON d.object_id = o.object_id
SELECT COUNT(*) FROM object WHERE name LIKE '%!%%' ESCAPE '!' OR TRIM(LEADING 'n' FROM name) = 'gc'
SELECT COUNT(*) FROM object WHERE created > '1990-01-01' AND created < TIMESTAMP '2020-01-01 00:00:00'
