-- On the parent key
SELECT o.object_id, COUNT(*), STDDEV_SAMP(d.flux) FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.class = 'qso' AND d.band <> 'r' GROUP BY o.object_id HAVING COUNT(*) > 1
SELECT * FROM object JOIN detection USING (object_id) WHERE object_id = 1152921504606846981
SELECT o.object_id, COUNT(d.flux) FROM object o LEFT JOIN detection d ON d.object_id = o.object_id AND d.mjd < 60300 AND o.flags > 2 GROUP BY o.object_id
SELECT o.object_id FROM object o LEFT JOIN detection d ON d.object_id = o.object_id AND d.ra < 10 WHERE d.detection_id IS NULL
SELECT d.object_id, COUNT(*) FROM object o LEFT JOIN detection d ON d.object_id = o.object_id GROUP BY d.object_id
SELECT o.object_id, COUNT(*) FROM object o RIGHT JOIN detection d ON d.object_id = o.object_id AND o.dec > 0 GROUP BY o.object_id
SELECT object_id, o.object_id, d.object_id, d.mjd FROM (SELECT * FROM object WHERE dec > 0) o FULL JOIN (SELECT * FROM detection WHERE ra < 100) d USING (object_id)
SELECT d.object_id, COUNT(*) FROM object o FULL JOIN detection d ON d.object_id = o.object_id AND d.flux > o.flux WHERE d.object_id IS NOT NULL OR o.flags = 1 GROUP BY d.object_id
SELECT a.detection_id, b.detection_id FROM detection a JOIN detection b ON a.object_id = b.object_id AND a.band = b.band WHERE a.mjd < 60300 AND b.mjd > 60600
SELECT COUNT(*) FROM detection a JOIN detection b ON a.object_id IS NOT DISTINCT FROM b.object_id
SELECT o.object_id, s.n, d.mjd FROM object o, detection d, (SELECT object_id, COUNT(*) AS n FROM detection GROUP BY object_id) s WHERE s.object_id = o.object_id AND d.object_id = s.object_id AND s.n > 3
SELECT t.object_id, d.mjd FROM (SELECT * FROM object ORDER BY flux DESC, object_id LIMIT 9) t LEFT JOIN detection d ON d.object_id = t.object_id

-- Replicated and attached tables
SELECT v.band, AVG(d.flux) FROM detection d JOIN visit v ON v.visit_id = d.visit_id WHERE v.airmass < 1.5 GROUP BY v.band ORDER BY v.band
SELECT o.class, v.band, COUNT(*) FROM visit v, object o, detection d WHERE v.visit_id = d.visit_id AND o.object_id = d.object_id GROUP BY 1, 2
SELECT d.object_id, SUM(v.airmass) FROM detection d LEFT JOIN visit v USING (visit_id, band) GROUP BY d.object_id
SELECT v.visit_id, COUNT(d.flux), COUNT(*), AVG(d.flux), MIN(d.mjd), SUM(d.detection_id) FROM visit v LEFT JOIN detection d ON v.visit_id = d.visit_id GROUP BY v.visit_id
SELECT v.band, COUNT(*), COUNT(d.visit_id), SUM(COALESCE(d.flux, 1)), MAX(v.airmass) FROM visit v LEFT JOIN detection d ON v.visit_id = d.visit_id AND d.flux > 150 GROUP BY v.band
SELECT v.visit_id FROM visit v LEFT JOIN detection d ON v.visit_id = d.visit_id WHERE d.detection_id IS NULL
SELECT v.visit_id, d.detection_id FROM visit v FULL JOIN detection d ON v.visit_id = d.visit_id AND v.band = d.band
SELECT v.visit_id, e.source_id FROM visit v FULL JOIN external e ON v.airmass * 10 > e.magnitude + 8
SELECT COUNT(*) FROM visit NATURAL JOIN (SELECT visit_id, band, flux FROM detection) d
SELECT a.visit_id, b.visit_id FROM visit a JOIN visit b ON a.band = b.band AND a.airmass < b.airmass
SELECT t.name, o.flux FROM TAP_UPLOAD.targets t JOIN object o ON o.object_id = t.object_id
SELECT t.name, d.mjd, v.band FROM tap_upload.TARGETS t LEFT JOIN detection d ON d.object_id = t.object_id LEFT JOIN visit v ON v.visit_id = d.visit_id
SELECT t.name, v.visit_id FROM TAP_UPLOAD.targets t CROSS JOIN visit v WHERE t.dec > v.dec
SELECT o.object_id, t.name FROM object o LEFT JOIN TAP_UPLOAD.targets t ON o.object_id = t.object_id
SELECT o.flux, t.label FROM (VALUES (1152921504606846980, 'a'), (NULL, 'b'), (1152921504606846980, 'c')) t (id, label) JOIN object o ON o.object_id = t.id
SELECT COUNT(*), COUNT(b.visit_id) FROM TAP_UPLOAD.targets t, visit a RIGHT JOIN visit b ON a.visit_id = b.visit_id + 20

-- On other keys
SELECT o.object_id, e.source_id FROM object o JOIN external e ON o.tract = e.source_id
SELECT o.tract, COUNT(*), COUNT(e.source_id) FROM object o LEFT JOIN external e ON o.tract = e.source_id AND e.magnitude > 12 GROUP BY o.tract
SELECT o.tract, COUNT(*) FROM object o FULL JOIN detection d ON o.tract = d.visit_id AND o.flags = 1 GROUP BY o.tract
SELECT COUNT(*) FROM object o JOIN detection d ON o.object_id = d.object_id + 1
SELECT COUNT(*) FROM object o JOIN external e ON FLOOR(e.magnitude) = o.tract + 5 JOIN detection d ON d.object_id = o.object_id
SELECT COUNT(*) FROM object o JOIN external e ON o.flux < e.magnitude
SELECT COUNT(*) FROM object o LEFT JOIN external e ON FALSE
SELECT COUNT(*) FROM object a JOIN object b ON (a.tract = b.tract AND a.flags = 1) OR (a.tract = b.tract AND b.flags = 2)
SELECT COUNT(*), COUNT(x.one) FROM object o LEFT JOIN (SELECT 1 AS one, source_id FROM external) x ON x.source_id = o.tract WHERE COALESCE(x.one, 0) < 2
SELECT COUNT(*), COUNT(v.band) FROM object o LEFT JOIN (detection d JOIN visit v ON v.visit_id = d.visit_id AND v.band = 'g') ON o.object_id = d.object_id
WITH s AS (SELECT tract, AVG(flux) AS mean FROM object GROUP BY tract), t (k, m) AS (SELECT * FROM s WHERE mean > 90) SELECT s.tract, t.m, u.mean FROM s JOIN t ON s.tract = t.k + 1 JOIN s u ON u.tract = t.k
WITH s AS (SELECT object_id FROM object LIMIT 40) SELECT COUNT(*) FROM s a JOIN s b USING (object_id)
SELECT COUNT(*), COUNT(v.band) FROM object o LEFT JOIN detection d JOIN visit v ON v.visit_id = d.visit_id AND v.band = 'g' CROSS JOIN (VALUES (1), (2)) t ON o.object_id = d.object_id JOIN visit w ON w.visit_id = o.tract
-- Interval conditions.
SELECT a.object_id, b.object_id FROM object a JOIN object b ON b.flux BETWEEN a.flux - 1 AND a.flux + 1
SELECT a.object_id, b.object_id FROM object a LEFT JOIN object b ON a.flux BETWEEN b.flux - b.radius * 50 AND b.flux + b.tract AND a.class = b.class
SELECT a.object_id, b.object_id FROM object a FULL JOIN object b ON ABS(a.flux - b.flux) <= 0.5 AND a.object_id < b.object_id
SELECT COUNT(*), SUM(a.tract) FROM object a JOIN object b ON a.tract - b.flags BETWEEN 2 AND 3
SELECT COUNT(*), SUM(a.tract) FROM object a JOIN object b ON ABS(a.object_id - b.object_id) <= 2
SELECT COUNT(*), SUM(a.tract) FROM object a JOIN object b ON a.object_id > b.object_id
SELECT COUNT(*) FROM object a JOIN object b ON -EXP(a.ra * 3) >= -EXP(b.ra * 3) AND a.dec * 0 <= b.dec * 0
SELECT object_id FROM object a WHERE NOT EXISTS (SELECT 1 FROM object b WHERE b.class = a.class AND b.flux > a.flux AND b.flags = 7 - a.flags % 2)
SELECT object_id FROM object a WHERE EXISTS (SELECT 1 FROM object b WHERE b.flux < a.flux AND b.ra + a.ra > 600)
-- The CAST fails only for rows that the join drops.
SELECT COUNT(*) FROM detection d JOIN visit v ON v.visit_id = d.visit_id JOIN object o USING (object_id) WHERE v.visit_id < 3 AND CAST(d.visit_id * 10000 AS SMALLINT) > 5
=SELECT COUNT(*) FROM detection JOIN object USING (object_id) WHERE visit_id IN (1, 2)
SELECT v.visit_id, COUNT(d.ra) FROM visit v LEFT JOIN detection d ON v.visit_id = d.visit_id AND CAST(d.visit_id * 10000 AS SMALLINT) > 5 WHERE v.visit_id < 3 GROUP BY 1
=SELECT visit_id, COUNT(*) FILTER (WHERE visit_id > 0) FROM detection WHERE visit_id < 3 GROUP BY 1
SELECT (SELECT MAX(CAST(d.visit_id * 10000 AS SMALLINT)) FROM detection d WHERE d.visit_id = v.visit_id) FROM visit v WHERE v.visit_id < 3
=VALUES (0), (10000), (20000)
SELECT COUNT(*) FROM (SELECT a.ra FROM object a, visit b, detection c LIMIT 50 OFFSET 7) t
SELECT COUNT(*) FROM (SELECT a.ra FROM visit a, visit b LIMIT 50 OFFSET 880) t
SELECT * FROM detection JOIN visit USING (band, visit_id) FULL JOIN (SELECT flags AS visit_id, class FROM object WHERE ra < 1) o USING (visit_id)
-- The select list of a subquery fails only for rows that the joins keep.
SELECT s.n FROM (SELECT visit_id, CAST(CASE WHEN visit_id < 5 THEN '7' ELSE band END AS INTEGER) AS n FROM detection) s JOIN (SELECT visit_id FROM visit WHERE visit_id + 0 < 5) v USING (visit_id)
=SELECT 7 FROM detection WHERE visit_id < 5
SELECT v.visit_id, s.n FROM (SELECT visit_id FROM visit WHERE visit_id < 2) v LEFT JOIN (SELECT flags, object_id * (flags * 5) AS n FROM object) s ON s.flags = v.visit_id
=SELECT v.visit_id, object_id * (flags * 5) FROM (SELECT visit_id FROM visit WHERE visit_id < 2) v LEFT JOIN (SELECT * FROM object WHERE flags < 2) s ON s.flags = v.visit_id
SELECT t.k, s.n FROM (VALUES (1), (-1)) AS t (k) LEFT JOIN (SELECT flags, COALESCE(object_id, 1) * COALESCE(flags * 5, 1) AS n FROM object) s ON s.flags = t.k
=SELECT t.k, object_id * 5 FROM (VALUES (1), (-1)) AS t (k) LEFT JOIN object s ON s.flags = t.k
WITH w AS (SELECT object_id, flags, object_id * (flags * 5) AS n FROM object) SELECT a.n, b.n FROM w a JOIN w b ON a.object_id = b.object_id + 1 JOIN (VALUES (0, 1), (1, 0)) AS t (x, y) ON a.flags = x AND b.flags = y WHERE a.n >= 0
=WITH w AS MATERIALIZED (SELECT object_id, flags, object_id * (flags * 5) AS n FROM object WHERE flags < 2) SELECT a.n, b.n FROM w a JOIN w b ON a.object_id = b.object_id + 1 AND a.flags + b.flags = 1
SELECT n FROM (SELECT flags, object_id * (flags * 5) AS n FROM object) s WHERE flags IN (SELECT visit_id FROM visit WHERE visit_id < 2)
=SELECT object_id * (flags * 5) FROM object WHERE flags < 2
SELECT s.n, t.m FROM (SELECT visit_id, COALESCE(CAST(visit_id || '' AS INTEGER), 0) AS n FROM visit) s FULL JOIN (SELECT k, COALESCE(CAST(k || '' AS INTEGER), 0) AS m FROM (VALUES (1), (99)) AS u (k)) t ON s.visit_id = t.k
-- A disjunction of equalities or distances.
SELECT d.detection_id, o.object_id FROM detection d JOIN object o ON d.object_id = o.object_id OR (d.visit_id = o.tract AND o.flags = 1 AND d.band = 'g' AND o.flux > 200)
SELECT o.object_id, v.visit_id FROM object o LEFT JOIN visit v ON v.visit_id IN (o.tract, o.flags) AND v.airmass > 1.5
SELECT o.object_id, e.source_id FROM object o FULL JOIN external e ON e.source_id = o.tract OR e.source_id = o.flags + 20 OR e.ra = o.ra
SELECT e.source_id FROM external e WHERE EXISTS (SELECT 1 FROM object o WHERE e.source_id = o.tract OR e.source_id = o.flags * 9)
SELECT e.source_id FROM external e WHERE NOT EXISTS (SELECT 1 FROM object o WHERE e.source_id = o.tract OR e.source_id = o.flags * 9)
SELECT t.name, o.object_id FROM TAP_UPLOAD.targets t LEFT JOIN object o ON t.object_id = o.object_id OR DISTANCE(t.ra, t.dec, o.ra, o.dec) < 0.05
-- Nearest matches without a radius.
SELECT t.name, (SELECT o.object_id FROM object o ORDER BY DISTANCE(t.ra, t.dec, o.ra, o.dec), o.object_id LIMIT 1) FROM TAP_UPLOAD.targets t
SELECT e.source_id, n.object_id FROM external e, LATERAL (SELECT object_id FROM object o WHERE o.flux > e.magnitude * 10 ORDER BY 3600 * DISTANCE(e.ra, e.dec, o.ra, o.dec), object_id LIMIT 2 OFFSET 1) n
SELECT a.object_id, b.object_id FROM object a JOIN object b ON a.object_id <> b.object_id QUALIFY RANK() OVER (PARTITION BY a.object_id ORDER BY ROUND(DISTANCE(a.ra, a.dec, b.ra, b.dec))) <= 2
SELECT v.band, d.detection_id FROM visit v, detection d QUALIFY ROW_NUMBER() OVER (PARTITION BY v.band ORDER BY DISTANCE(v.ra, v.dec, d.ra, d.dec), d.detection_id) <= 3
SELECT a.object_id, MIN(DISTANCE(a.ra, a.dec, b.ra, b.dec)) FROM object a, object b WHERE a.object_id <> b.object_id GROUP BY 1
SELECT t.name, (SELECT MIN(DISTANCE(t.ra, t.dec, o.ra, o.dec)) FROM object o) FROM (SELECT * FROM TAP_UPLOAD.targets UNION ALL SELECT * FROM TAP_UPLOAD.targets) t
-- Keys and calls that a replicated table or a parent row determines, also with repeated join keys.
SELECT v.visit_id, v.band, v.airmass, COUNT(*), AVG(d.flux) FROM detection d JOIN visit v ON v.visit_id = d.visit_id WHERE v.dec > -50 GROUP BY 1, 2, 3
SELECT d.visit_id, MAX(v.band), MIN(v.airmass), SUM(v.airmass), COUNT(*) FROM detection d JOIN visit v ON v.visit_id = d.visit_id GROUP BY 1
SELECT FLOOR(v.airmass * 3), d.band, COUNT(DISTINCT d.visit_id), MAX(v.dec), COUNT(*) FROM detection d JOIN visit v ON v.visit_id = d.visit_id WHERE d.flux > 220 GROUP BY 1, 2
SELECT v.band, COUNT(DISTINCT d.visit_id), MAX(v.dec), MEDIAN(d.flux) FROM detection d JOIN visit v ON v.visit_id = d.visit_id WHERE d.flux > 220 GROUP BY 1
SELECT d.visit_id, MAX(v.dec), COUNT(DISTINCT v.band), COUNT(*) FROM detection d JOIN visit v ON v.visit_id / 4 = d.visit_id GROUP BY 1
SELECT v.band, MAX(v.airmass), COUNT(DISTINCT v.visit_id), COUNT(*) FROM detection d JOIN visit v ON v.band = d.band GROUP BY 1
SELECT v.band, MAX(v.airmass), COUNT(*) FROM detection d JOIN visit v ON v.band = d.band AND v.airmass * 230 < d.flux GROUP BY 1
SELECT v.band, v.airmass > 1.5, COUNT(*) FROM detection d LEFT JOIN visit v ON v.visit_id = d.visit_id GROUP BY 1, 2
SELECT o.object_id, o.class, d.band, MAX(o.flux), MIN(o.tract) FILTER (WHERE d.flux > 100) FROM object o LEFT JOIN detection d USING (object_id) GROUP BY 1, 2, 3
SELECT d.detection_id, t.n FROM detection d LEFT JOIN (SELECT visit_id, COUNT(*) AS n FROM detection GROUP BY 1) t ON t.visit_id IS NOT DISTINCT FROM d.visit_id
SELECT o.object_id, t.n FROM object o JOIN (SELECT class, COUNT(*) AS n FROM object GROUP BY 1) t ON t.class IS NOT DISTINCT FROM o.class
SELECT SUM(CASE WHEN visit_id IN (SELECT visit_id / 3 - 2 FROM visit) THEN 1 ELSE 0 END) FROM detection WHERE visit_id IN (SELECT visit_id / 2 FROM visit)
-- A limit that is reached while a full join has buffered pairs.
SELECT COUNT(*) FROM (SELECT 1 FROM detection a FULL JOIN detection b ON a.band = b.band AND MOD(a.visit_id + b.visit_id, 3) > 0 WHERE COALESCE(a.mjd, b.mjd) > 0 LIMIT 1000) t
SELECT x / 2 FROM (VALUES (1), (3)) a (x) JOIN (VALUES (1.0), (3.0)) b (x) USING (x)
=VALUES (0.5), (1.5)
SELECT x / 2 FROM (VALUES (1), (5)) a (x) LEFT JOIN (VALUES (1.0), (3.0)) b (x) USING (x)
=VALUES (0.5), (2.5)
WITH d AS (SELECT detection_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (CAST(detection_id AS INTEGER)) MINUTE AS t FROM detection), v AS (SELECT visit_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (visit_id * 20) MINUTE AS t FROM visit) SELECT detection_id, visit_id FROM d JOIN v ON d.t BETWEEN v.t AND v.t + INTERVAL '7' MINUTE
=SELECT detection_id, v.visit_id FROM detection JOIN visit v ON detection_id BETWEEN v.visit_id * 20 AND v.visit_id * 20 + 7
WITH d AS (SELECT detection_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (CAST(detection_id AS INTEGER)) MINUTE AS t FROM detection), v AS (SELECT visit_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (visit_id * 20) MINUTE AS t FROM visit) SELECT detection_id, visit_id FROM d JOIN v ON ABS(d.t - v.t) <= INTERVAL '7' MINUTE
=SELECT detection_id, v.visit_id FROM detection JOIN visit v ON ABS(detection_id - v.visit_id * 20) <= 7
WITH d AS (SELECT detection_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (CAST(detection_id AS INTEGER)) MINUTE AS t FROM detection), v AS (SELECT visit_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (visit_id * 20) MINUTE AS t FROM visit) SELECT detection_id, visit_id FROM d JOIN v ON d.t - v.t >= INTERVAL '7' MINUTE AND d.t - v.t <= INTERVAL '9' MINUTE
=SELECT detection_id, v.visit_id FROM detection JOIN visit v ON detection_id - v.visit_id * 20 BETWEEN 7 AND 9
SELECT o.object_id, t.name FROM object o JOIN TAP_UPLOAD.targets t ON o.object_id BETWEEN t.object_id - 129 AND t.object_id + 127
SELECT o.object_id, t.name FROM object o JOIN TAP_UPLOAD.targets t ON ABS(o.object_id - t.object_id) <= 3
-- Bounds on DATE_DIFF and on integer quotients use the interval index.
WITH d AS (SELECT detection_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (CAST(detection_id * 700 AS INTEGER)) SECOND AS t FROM detection), v AS (SELECT visit_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (visit_id * 1234) MINUTE AS t FROM visit) SELECT detection_id, visit_id FROM d JOIN v ON ABS(DATE_DIFF('hour', d.t, v.t)) <= 2
WITH d AS (SELECT detection_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (CAST(detection_id * 700 AS INTEGER)) SECOND AS t FROM detection), v AS (SELECT visit_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (visit_id * 1234) MINUTE AS t FROM visit) SELECT detection_id, visit_id FROM d JOIN v ON DATE_DIFF('day', d.t, v.t) = -1
WITH d AS (SELECT detection_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (CAST(detection_id * 700 AS INTEGER)) SECOND AS t FROM detection), v AS (SELECT visit_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (visit_id * 1234) MINUTE AS t FROM visit) SELECT detection_id, visit_id FROM d JOIN v ON DATE_DIFF('month', d.t, v.t) = 0
SELECT detection_id, v.visit_id FROM detection d JOIN visit v ON (d.detection_id - v.visit_id) / 7 BETWEEN -2 AND 1
=SELECT detection_id, v.visit_id FROM detection d JOIN visit v ON d.detection_id - v.visit_id BETWEEN -20 AND 13
SELECT a.object_id, MIN(DISTANCE(a.ra, a.dec, b.ra, b.dec)) FROM object a JOIN object b ON a.class = b.class AND a.object_id <> b.object_id GROUP BY 1
WITH v AS (SELECT visit_id, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (visit_id) DAY AS t FROM visit) SELECT a.visit_id, b.visit_id FROM v a JOIN v b ON EXTRACT(WEEK FROM a.t) - EXTRACT(WEEK FROM b.t) = 1
WITH v AS (SELECT visit_id, ra, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL (visit_id * 9) DAY AS t FROM visit) SELECT a.visit_id, b.visit_id FROM v a JOIN v b ON DATE_DIFF('month', a.t, b.t) = 0 AND a.t < b.t
-- Join ordering does not move a CAST before the join that drops its bad rows.
SELECT o.object_id, c.visit_id FROM object o JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id JOIN visit c ON c.visit_id = CAST(b.label AS INTEGER)
=SELECT o.object_id, c.visit_id FROM object o JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id JOIN visit c ON c.visit_id = b.id
SELECT o.object_id, c.visit_id FROM object o JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id JOIN visit c ON c.visit_id = b.id AND c.visit_id + CAST(b.label AS INTEGER) > 3
=SELECT o.object_id, c.visit_id FROM object o JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id JOIN visit c ON c.visit_id = b.id AND c.visit_id + b.id > 3
-- NATURAL pairs a column with only one of two that differ in case.
SELECT * FROM (VALUES (1, 10, 20), (2, 21, 21)) s (id, b, B) NATURAL JOIN (VALUES (1, 20, 5), (2, 21, 6)) w (ID, B, weight)
= VALUES (1, 10, 20, 5), (2, 21, 21, 6)
-- Letter case still distinguishes two columns of a table after a join merges one of them.
SELECT b, B FROM (VALUES (1, 10, 20)) s (id, b, B) NATURAL JOIN (VALUES (20, 5)) w (B, weight) NATURAL JOIN (VALUES (20, 6)) x (B, y)
= VALUES (10, 20)
SELECT b, B FROM (VALUES (20, 5), (21, 6)) w (B, weight) FULL JOIN (VALUES (1, 10, 20)) s (id, b, B) USING (B)
= VALUES (10, 20), (NULL, 21)
-- The nearest rows without a radius.
SELECT a.object_id, b.object_id FROM object a JOIN object b ON a.object_id <> b.object_id QUALIFY RANK() OVER (PARTITION BY a.object_id ORDER BY 3600 * DISTANCE(a.ra, a.dec, b.ra, b.dec)) = 5
SELECT a.object_id, MIN(DISTANCE(a.ra, a.dec, e.ra, e.dec)) FROM object a JOIN external e ON e.magnitude > 19.5 - a.flags AND MOD(e.source_id, 5) = MOD(a.flags, 5) GROUP BY a.object_id
SELECT t.name, COUNT(*) FROM (SELECT t.name, RANK() OVER (PARTITION BY t.name ORDER BY DISTANCE(t.ra, t.dec, e.ra, e.dec)) AS r FROM TAP_UPLOAD.targets t, external e) t WHERE r <= 3 GROUP BY t.name
-- Counts over inequalities.
SELECT COUNT(*) FROM object a JOIN object b ON a.tract <= b.tract
SELECT a.object_id, COUNT(*) FROM object a JOIN detection b ON b.flux > a.flux GROUP BY a.object_id
SELECT b.tract, COUNT(*), COUNT(a.flux) FROM object a JOIN object b ON a.class = b.class AND a.flux < b.flux GROUP BY b.tract
SELECT a.object_id, COUNT(b.object_id) FROM object a LEFT JOIN object b ON a.class IS NOT DISTINCT FROM b.class AND b.flags > a.tract AND b.flags < a.flags GROUP BY a.object_id
SELECT a.object_id, COUNT(*) FROM object a JOIN object b ON b.flags BETWEEN a.tract AND a.flags GROUP BY a.object_id
SELECT a.object_id, COUNT(*) FROM object a JOIN object b ON b.flags >= a.tract AND b.flags < a.flags GROUP BY a.object_id
SELECT a.object_id, COUNT(*) FROM object a LEFT JOIN object b ON b.flags > a.tract GROUP BY a.object_id
SELECT a.object_id, (SELECT COUNT(*) FROM object b WHERE b.class >= a.class) FROM object a
SELECT COUNT(*) FROM object a JOIN object b ON a.flux < b.flux WHERE a.flux > 1e6
