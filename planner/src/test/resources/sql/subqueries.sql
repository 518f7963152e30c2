-- Uncorrelated
SELECT object_id, flux - (SELECT AVG(flux) FROM detection) FROM object WHERE flux > (SELECT AVG(flux) + STDDEV_SAMP(flux) FROM object)
WITH s AS (SELECT AVG(flux) AS m, MAX(flux) AS x FROM object) SELECT (SELECT m FROM s), (SELECT x FROM s), (SELECT class FROM object WHERE flags > 100), (SELECT is_primary FROM object ORDER BY object_id LIMIT 1)
SELECT object_id, CASE WHEN flags > 100 THEN (SELECT flux FROM detection) END FROM object
= SELECT object_id, NULL FROM object
SELECT COUNT(*) FROM object WHERE EXISTS (SELECT * FROM detection WHERE flux > 200) AND NOT EXISTS (SELECT 1 FROM visit WHERE airmass > 5)
SELECT object_id FROM object WHERE object_id IN (SELECT object_id FROM detection WHERE flux > 200)
SELECT object_id FROM object WHERE object_id IN (SELECT object_id FROM detection GROUP BY object_id HAVING COUNT(*) > 4)
SELECT object_id FROM object WHERE object_id NOT IN (SELECT object_id FROM detection)
SELECT detection_id FROM detection WHERE object_id NOT IN (SELECT object_id FROM object)
SELECT object_id FROM object WHERE tract NOT IN (SELECT visit_id FROM visit WHERE airmass > 1.5)
SELECT object_id FROM object WHERE tract NOT IN (SELECT visit_id FROM visit WHERE airmass > 5)
SELECT visit_id FROM visit WHERE visit_id NOT IN (SELECT visit_id FROM detection WHERE visit_id IS NOT NULL)
SELECT visit_id FROM visit WHERE visit_id IN (SELECT visit_id FROM detection WHERE flux > 250)
SELECT name FROM TAP_UPLOAD.targets WHERE object_id IN (SELECT object_id FROM detection)
SELECT mjd FROM detection WHERE object_id IN (SELECT object_id FROM TAP_UPLOAD.targets)
SELECT object_id, tract IN (SELECT visit_id FROM detection WHERE flux > 250), tract NOT IN (SELECT source_id FROM external), 3 IN (SELECT source_id FROM external) FROM object
SELECT object_id FROM object WHERE flags = 0 OR object_id IN (SELECT object_id FROM detection WHERE band = 'g')
SELECT object_id, flux > ALL (SELECT flux FROM detection WHERE visit_id = 3), tract <= ANY (SELECT source_id FROM external WHERE source_id < 5), tract <> ANY (SELECT 3), flux = ALL (SELECT flux FROM object WHERE FALSE) FROM object
SELECT detection_id FROM detection WHERE (visit_id, band) IN (SELECT visit_id, band FROM visit)
SELECT detection_id FROM detection WHERE (visit_id, band) NOT IN (SELECT visit_id, band FROM visit WHERE band <> 'g')
= SELECT detection_id FROM detection d WHERE NOT EXISTS (SELECT 1 FROM visit v WHERE band <> 'g' AND (d.visit_id = v.visit_id AND d.band = v.band) IS NOT FALSE)
SELECT class, COUNT(*) / (SELECT COUNT(*) * 1e0 FROM object) FROM object GROUP BY class HAVING MAX(tract) IN (SELECT visit_id FROM visit)
SELECT flux > (SELECT AVG(flux) FROM object) AS bright, SUM(flux - (SELECT MIN(flux) FROM object)) FROM object GROUP BY bright

-- Correlated
SELECT object_id FROM object o WHERE EXISTS (SELECT 1 FROM detection d WHERE d.object_id = o.object_id AND d.flux > o.flux)
SELECT object_id FROM object o WHERE NOT EXISTS (SELECT * FROM detection d WHERE d.object_id = o.object_id AND d.mjd > 60500 AND o.flags > 1)
SELECT visit_id FROM visit v WHERE NOT EXISTS (SELECT 1 FROM detection d WHERE d.visit_id = v.visit_id)
SELECT object_id, (SELECT COUNT(*) FROM detection d WHERE d.object_id = o.object_id), (SELECT MAX(flux) + o.flags FROM detection WHERE object_id = o.object_id) FROM object o
SELECT detection_id FROM detection d WHERE flux > (SELECT AVG(flux) FROM detection e WHERE e.object_id = d.object_id)
SELECT object_id, (SELECT COUNT(*) FROM visit WHERE visit_id = o.tract HAVING COUNT(*) = 0), (SELECT band FROM visit WHERE visit_id = o.tract) FROM object o
SELECT object_id, (SELECT band FROM detection d WHERE d.object_id = o.object_id ORDER BY mjd DESC LIMIT 1) FROM object o
SELECT source_id, (SELECT COUNT(*) FROM external f WHERE f.magnitude < e.magnitude), (SELECT SUM(airmass * e.magnitude) FROM visit) FROM external e
SELECT tract, (SELECT COUNT(*) FROM visit WHERE visit_id > o.tract OR o.tract IS NULL) FROM object o
SELECT object_id, EXISTS (SELECT 1 FROM detection d WHERE d.object_id = o.object_id AND band = 'g'), tract IN (SELECT visit_id FROM detection d WHERE d.object_id = o.object_id) FROM object o
SELECT object_id FROM object o WHERE tract NOT IN (SELECT visit_id FROM detection d WHERE d.object_id = o.object_id)
SELECT object_id FROM object o WHERE flux > ALL (SELECT flux FROM detection d WHERE d.object_id = o.object_id)
SELECT object_id FROM object o WHERE flags IN (SELECT COUNT(*) FROM detection d WHERE d.object_id = o.object_id)
SELECT object_id FROM object o WHERE EXISTS (SELECT 1 FROM detection d WHERE d.object_id = o.object_id AND EXISTS (SELECT 1 FROM visit v WHERE v.visit_id = d.visit_id AND v.airmass * 5 > o.tract))
SELECT visit_id, (SELECT MAX((SELECT COUNT(*) FROM external e WHERE e.source_id < w.visit_id + v.visit_id)) FROM visit w WHERE w.band = v.band) FROM visit v
SELECT visit_id, (SELECT COUNT(*) FROM (SELECT tract FROM object WHERE tract < v.visit_id UNION SELECT v.visit_id) s) FROM visit v
SELECT visit_id, (SELECT COUNT(e.source_id) + COUNT(*) FROM visit w LEFT JOIN external e ON e.source_id = w.visit_id + v.visit_id) FROM visit v
= SELECT v.visit_id, COUNT(e.source_id) + COUNT(*) FROM visit v CROSS JOIN visit w LEFT JOIN external e ON e.source_id = w.visit_id + v.visit_id GROUP BY 1
SELECT visit_id, (SELECT COUNT(*) FROM (SELECT * FROM visit WHERE visit_id < v.visit_id) a FULL JOIN (SELECT * FROM external WHERE source_id < 2 * v.visit_id) b ON a.visit_id = b.source_id) FROM visit v
SELECT visit_id, (SELECT COUNT(*) FROM (SELECT class FROM object WHERE tract > v.visit_id GROUP BY ROLLUP (class)) s) FROM visit v
= SELECT visit_id, 1 + (SELECT COUNT(*) FROM (SELECT DISTINCT class FROM object WHERE tract > v.visit_id) s) FROM visit v
SELECT band, (SELECT COUNT(*) FROM visit v WHERE v.band = d.band), (SELECT COUNT(*) FROM visit v WHERE v.visit_id < MAX(d.visit_id)) FROM detection d GROUP BY band
SELECT o.object_id, l.mjd FROM object o, LATERAL (SELECT mjd FROM detection d WHERE d.object_id = o.object_id ORDER BY mjd LIMIT 2 OFFSET 1) l
SELECT v.visit_id, l.n, l.total FROM visit v LEFT JOIN LATERAL (SELECT COUNT(*) AS n, SUM(magnitude) + v.visit_id AS total FROM external WHERE source_id < v.visit_id) l ON TRUE
SELECT v.visit_id, l.r FROM visit v JOIN LATERAL (SELECT RANK() OVER (ORDER BY ABS(w.airmass - v.airmass)) AS r FROM visit w WHERE w.band = v.band) l ON l.r < 3
SELECT o.object_id, d.mjd FROM object o LEFT JOIN detection d ON d.object_id = o.object_id AND d.mjd = (SELECT MAX(mjd) FROM detection e WHERE e.object_id = o.object_id)
= SELECT o.object_id, MAX(d.mjd) FROM object o LEFT JOIN detection d ON d.object_id = o.object_id GROUP BY 1
SELECT a.visit_id, b.visit_id FROM visit a FULL JOIN visit b ON EXISTS (SELECT 1 FROM external WHERE source_id = 40 + a.visit_id + b.visit_id * 20)
= SELECT a.visit_id, b.visit_id FROM visit a FULL JOIN visit b ON (40 + a.visit_id + b.visit_id * 20) % 3 = 0 AND 40 + a.visit_id + b.visit_id * 20 < 400
SELECT (SELECT NULL FROM visit LIMIT 1), 1 IN (SELECT NULL), NULL IN (SELECT flags FROM object), NULL IN (SELECT flags FROM object WHERE FALSE)
SELECT COUNT(*), COUNT(n) FROM (SELECT (SELECT MAX(mjd) FROM detection d WHERE d.object_id <= o.object_id + 500) AS n FROM (SELECT * FROM object LIMIT 30) o) s
SELECT visit_id, (SELECT v.visit_id + 1), (SELECT DISTINCT v.band FROM external), EXISTS (SELECT MAX(ra) FROM external WHERE source_id = -v.visit_id - 1) FROM visit v
SELECT visit_id FROM visit v WHERE EXISTS (SELECT 1 FROM detection d WHERE d.visit_id = v.visit_id GROUP BY band HAVING COUNT(*) > v.visit_id)
SELECT visit_id FROM visit v WHERE EXISTS (SELECT 1 FROM detection d WHERE d.visit_id = v.visit_id OFFSET 35)
SELECT visit_id FROM visit v WHERE visit_id + 1 IN (SELECT source_id + v.visit_id / 10 FROM external)
SELECT visit_id FROM visit v WHERE 3 NOT IN (SELECT tract + v.visit_id FROM object WHERE flags = 1 AND flux > 200)
SELECT visit_id, (WITH c AS (SELECT source_id FROM external WHERE source_id < v.visit_id) SELECT COUNT(*) FROM c a JOIN c b ON a.source_id < b.source_id) FROM visit v
SELECT visit_id, (WITH c AS (SELECT flux FROM detection WHERE visit_id = v.visit_id) SELECT COUNT(*) FROM c WHERE flux > (SELECT AVG(flux) FROM c)) FROM visit v
SELECT visit_id, (SELECT COUNT(*) FROM (SELECT tract FROM object WHERE flags = v.visit_id EXCEPT SELECT source_id FROM external WHERE source_id < v.visit_id * 2) s) FROM visit v
SELECT visit_id, (SELECT MEDIAN(flux) + COUNT(DISTINCT object_id) FROM detection WHERE visit_id BETWEEN v.visit_id AND v.visit_id + 1) FROM visit v
SELECT v.visit_id, t.x FROM visit v, LATERAL (VALUES (v.ra), (v.dec), (1.5)) AS t (x)
SELECT o.object_id FROM object o JOIN external e ON e.source_id = (SELECT MIN(visit_id) FROM detection d WHERE d.object_id = o.object_id) ORDER BY (SELECT MAX(mjd) FROM detection d WHERE d.object_id = o.object_id)
SELECT visit_id, (SELECT source_id FROM external e ORDER BY DISTANCE(e.ra, e.dec, v.ra, v.dec) LIMIT 1) FROM visit v
SELECT name, (SELECT COUNT(*) FROM detection d WHERE DISTANCE(d.ra, d.dec, t.ra, t.dec) < t.radius) FROM TAP_UPLOAD.targets t
SELECT COUNT(*) FROM object WHERE (SELECT MAX(flags) FROM object) IN (SELECT tract FROM object) AND flux > (SELECT flux FROM object WHERE object_id = 1152921504606846980)
SELECT d.detection_id, (SELECT COUNT(*) FROM detection e WHERE e.object_id = d.object_id AND e.mjd < d.mjd) FROM detection d
SELECT object_id, (flags, tract) NOT IN (SELECT flags, tract FROM object WHERE ra < 40 AND flux > 150) FROM object
=SELECT object_id, (SELECT CASE WHEN BOOL_OR(b.tract = a.tract) THEN FALSE WHEN COUNT(*) = COUNT(b.tract + a.tract) THEN TRUE END FROM object b WHERE b.ra < 40 AND b.flux > 150 AND b.flags = a.flags) FROM object a
SELECT object_id FROM object o WHERE NOT EXISTS (SELECT 1 FROM detection a, detection b WHERE a.object_id = o.object_id AND o.object_id = b.object_id AND a.band = b.band AND a.mjd < b.mjd)
SELECT visit_id, (WITH s AS (SELECT mjd FROM detection d WHERE d.visit_id = v.visit_id ORDER BY mjd LIMIT 5) SELECT COUNT(*) FROM s WHERE mjd > (SELECT AVG(mjd) FROM s)) FROM visit v
SELECT visit_id, (SELECT MAX((WITH s AS (SELECT mjd FROM detection d WHERE d.visit_id = v.visit_id AND d.band = w.band ORDER BY mjd LIMIT 3) SELECT SUM(a.mjd - b.mjd) FROM s a, s b WHERE a.mjd > b.mjd)) FROM visit w WHERE w.visit_id < 4) FROM visit v
SELECT object_id FROM object o WHERE flags NOT IN (SELECT visit_id FROM detection d WHERE d.object_id = o.object_id ORDER BY mjd LIMIT 2)
SELECT object_id, flags IN (SELECT visit_id FROM detection d WHERE d.object_id = o.object_id ORDER BY mjd LIMIT 2), flags > ALL (SELECT visit_id FROM detection d WHERE d.object_id = o.object_id ORDER BY mjd LIMIT 2) FROM object o
SELECT v.visit_id, o.object_id FROM visit v FULL JOIN object o ON o.tract = v.visit_id AND o.object_id IN (SELECT object_id FROM object ORDER BY ra LIMIT 50)
=SELECT v.visit_id, o.object_id FROM visit v FULL JOIN (SELECT *, CASE WHEN object_id IN (SELECT object_id FROM object ORDER BY ra LIMIT 50) THEN tract END AS k FROM object) o ON o.k = v.visit_id
WITH r AS (SELECT detection_id, RANK() OVER (PARTITION BY visit_id ORDER BY flux) AS a, RANK() OVER (PARTITION BY object_id ORDER BY band) AS b, COUNT(*) OVER (PARTITION BY object_id ORDER BY band) AS c, FIRST_VALUE(band) OVER (PARTITION BY object_id ORDER BY band) AS d FROM detection) SELECT * FROM r x JOIN r y USING (detection_id)
SELECT EXISTS (SELECT 1 FROM detection d WHERE d.object_id = o.object_id), COUNT(*) FROM object o GROUP BY exists (select 1 FROM detection d WHERE d.object_id = o.object_id)
=SELECT EXISTS (SELECT 1 FROM detection d WHERE d.object_id = o.object_id), COUNT(*) FROM object o GROUP BY 1
SELECT (SELECT COUNT(*) FROM detection d WHERE d.object_id = o.object_id) + 1, flags IN (SELECT visit_id FROM visit WHERE visit_id < 3), COUNT(*) FROM object o GROUP BY (SELECT COUNT(*) FROM detection d WHERE d.object_id = o.object_id), flags IN (SELECT visit_id FROM visit WHERE visit_id < 3)
=SELECT (SELECT COUNT(*) FROM detection d WHERE d.object_id = o.object_id) + 1, flags IN (SELECT visit_id FROM visit WHERE visit_id < 3), COUNT(*) FROM object o GROUP BY 1, 2
SELECT (SELECT MAX(visit_id) FROM visit WHERE visit_id < 5), COUNT(*) FROM object GROUP BY (SELECT MAX(visit_id) FROM visit WHERE visit_id < 6)
=SELECT 4, COUNT(*) FROM object
SELECT CASE WHEN label < 'a' THEN CAST(label AS INTEGER) IN (SELECT visit_id * 2 FROM visit) END, CASE WHEN label >= 'a' THEN 0 WHEN label IS NULL THEN 1 ELSE (SELECT airmass FROM visit WHERE visit_id = CAST(label AS INTEGER)) END FROM (SELECT CASE WHEN is_primary THEN CAST(flags AS VARCHAR) ELSE class END AS label FROM object) t
=SELECT CASE WHEN is_primary THEN flags IN (SELECT visit_id * 2 FROM visit) END, CASE WHEN is_primary THEN (SELECT airmass FROM visit WHERE visit_id = flags) WHEN class IS NULL THEN 1 ELSE 0 END FROM object
SELECT object_id, a, b, n, m FROM object o, LATERAL (SELECT flux * 2 AS a) s LEFT JOIN LATERAL (SELECT a + ra AS b) t ON TRUE JOIN LATERAL (SELECT COUNT(*) + flags AS n, MAX(mjd) AS m FROM detection d WHERE d.object_id = o.object_id AND d.flux < b) u ON n > 1
=SELECT * FROM (SELECT object_id, flux::DOUBLE * 2 AS a, a + ra AS b, flags + (SELECT COUNT(*) FROM detection d WHERE d.object_id = o.object_id AND d.flux < o.flux * 2 + o.ra) AS n, (SELECT MAX(mjd) FROM detection d WHERE d.object_id = o.object_id AND d.flux < o.flux * 2 + o.ra) FROM object o) WHERE n > 1
SELECT object_id, n, x FROM object o CROSS JOIN LATERAL (SELECT COUNT(*) AS n FROM detection d WHERE d.object_id = o.object_id HAVING COUNT(*) < 3) s LEFT JOIN LATERAL (SELECT n + 1 AS x WHERE flags > 3) t ON TRUE
SELECT object_id FROM object o WHERE EXISTS (SELECT COUNT(*) AS flags FROM detection d WHERE d.object_id = o.object_id HAVING COUNT(*) < flags)
=SELECT object_id FROM object o WHERE (SELECT COUNT(*) FROM detection d WHERE d.object_id = o.object_id) < flags
SELECT object_id, (tract, class) IN (SELECT tract, class FROM object WHERE flags = 1 AND ra < 50) FROM object WHERE (tract, flags) NOT IN (SELECT visit_id, MOD(detection_id, 8) FROM detection WHERE mjd < 60020)
=SELECT object_id, (SELECT CASE WHEN BOOL_OR(o.tract = s.tract AND o.class = s.class) THEN TRUE WHEN BOOL_OR((o.tract = s.tract AND o.class = s.class) IS NULL) THEN NULL ELSE FALSE END FROM object s WHERE flags = 1 AND ra < 50) FROM object o WHERE NOT EXISTS (SELECT 1 FROM detection WHERE mjd < 60020 AND (tract = visit_id AND flags = MOD(detection_id, 8)) IS NOT FALSE)
SELECT object_id, n, (SELECT mjd FROM detection d WHERE d.object_id = o.object_id AND d.flux > o.flux ORDER BY mjd LIMIT 1) FROM object o CROSS JOIN LATERAL (SELECT COUNT(*) AS n FROM detection d WHERE d.object_id = o.object_id AND d.flux > o.flux HAVING COUNT(*) > 1) t
SELECT (SELECT 5 FROM object ORDER BY 1 LIMIT 1) * (SELECT COUNT(*) FROM object p WHERE p.object_id IS NOT DISTINCT FROM o.object_id), COUNT(*) OVER (PARTITION BY tract) FROM visit v JOIN object o ON v.visit_id IS NOT NULL
SELECT CASE WHEN EXISTS (SELECT 1 FROM visit WHERE CAST(visit_id AS VARCHAR) = label) THEN (SELECT airmass FROM visit WHERE visit_id = CAST(label AS INTEGER)) END FROM (SELECT CASE WHEN is_primary THEN CAST(flags AS VARCHAR) ELSE class END AS label FROM object) t
=SELECT CASE WHEN is_primary THEN (SELECT airmass FROM visit WHERE visit_id = flags) END FROM object
SELECT object_id, v.visit_id FROM (SELECT object_id, tract, CASE WHEN is_primary THEN CAST(flags AS VARCHAR) ELSE class END AS label FROM object) t LEFT JOIN visit v ON v.visit_id = tract AND CASE WHEN label < 'a' THEN CAST(label AS INTEGER) IN (SELECT visit_id * 2 FROM visit) END
=SELECT object_id, v.visit_id FROM object LEFT JOIN visit v ON v.visit_id = tract AND is_primary AND flags % 2 = 0
WITH b AS (SELECT flags AS k, class, MAX(ra) AS f FROM object WHERE ra > 1 GROUP BY flags, class), w AS (SELECT g.k, MAX(g.f - r.f + i.f - z.f) AS f FROM b g JOIN b r ON r.k = g.k JOIN b i ON i.k = g.k JOIN b z ON z.k = g.k GROUP BY g.k) SELECT COUNT((SELECT airmass FROM visit WHERE visit_id = CAST(label AS INTEGER))) FROM (SELECT flags AS k, CASE WHEN is_primary THEN CAST(flags AS VARCHAR) ELSE class END AS label FROM object) u LEFT JOIN w w0 ON w0.k = u.k LEFT JOIN w w1 ON w1.k = u.k + 1 LEFT JOIN w w2 ON w2.k = u.k + 2 WHERE label < 'a' AND COALESCE(w0.k, w1.k, w2.k, 0) >= 0
=SELECT COUNT(airmass) FROM object JOIN visit ON visit_id = flags WHERE is_primary
-- A CASE that reads both inputs of an outer join guards its subquery.
SELECT o.object_id, v.visit_id FROM object o LEFT JOIN visit v ON CASE WHEN v.visit_id = o.flags AND o.flags < 3 THEN CAST(CASE WHEN o.flags < 3 THEN '1' ELSE o.class END AS INTEGER) IN (SELECT visit_id FROM visit) END
=SELECT o.object_id, v.visit_id FROM object o LEFT JOIN visit v ON v.visit_id = o.flags AND o.flags < 3
SELECT o.object_id, v.visit_id FROM object o FULL JOIN visit v ON v.visit_id = o.flags AND CASE WHEN v.visit_id + o.flags < 6 THEN (SELECT MAX(CAST(CASE WHEN v.visit_id < 6 THEN '1' ELSE w.band END AS INTEGER)) FROM visit w) = 1 END
=SELECT o.object_id, v.visit_id FROM object o FULL JOIN visit v ON v.visit_id = o.flags AND o.flags < 3
-- The other conjuncts of an outer join's ON guard its subqueries.
SELECT o.object_id, b.id FROM object o LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id AND (SELECT MAX(visit_id) FROM visit WHERE visit_id = CAST(b.label AS INTEGER)) > 1
=SELECT o.object_id, b.id FROM object o LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id AND b.id > 1
SELECT o.object_id, b.id FROM object o RIGHT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id AND (SELECT MAX(visit_id) FROM visit WHERE visit_id = CAST(b.label AS INTEGER)) > 1
=SELECT o.object_id, b.id FROM object o RIGHT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id AND b.id > 1
SELECT o.object_id, b.id FROM object o FULL JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id AND o.tract = (SELECT MAX(visit_id) FROM visit WHERE visit_id = CAST(b.label AS INTEGER))
=SELECT o.object_id, b.id FROM object o FULL JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags = b.id AND o.tract = b.id
SELECT o.object_id, b.id FROM object o LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags > b.id AND (SELECT MAX(visit_id) FROM visit WHERE visit_id = CAST(b.label AS INTEGER)) > 1
=SELECT o.object_id, b.id FROM object o LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON o.flags > b.id AND b.id > 1
SELECT o.object_id, b.id FROM object o LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON b.label < 'a' AND o.tract = (SELECT MAX(visit_id) FROM visit WHERE visit_id = CAST(b.label AS INTEGER))
=SELECT o.object_id, b.id FROM object o LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON b.label < 'a' AND o.tract = b.id
SELECT o.object_id, b.id FROM object o FULL JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON b.label < 'a' AND o.tract = (SELECT MAX(visit_id) FROM visit WHERE visit_id = CAST(b.label AS INTEGER))
=SELECT o.object_id, b.id FROM object o FULL JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON b.label < 'a' AND o.tract = b.id
-- The other conjuncts guard a subquery that reads both inputs of an outer join without a key.
SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.label < 'a' AND b.id IN (SELECT visit_id FROM visit WHERE visit_id < CAST(a.label AS INTEGER))
=SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.id < 8 AND (b.id < a.id)
SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a RIGHT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.label < 'a' AND b.id NOT IN (SELECT visit_id FROM visit WHERE visit_id < CAST(a.label AS INTEGER))
=SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a RIGHT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.id < 8 AND NOT (b.id < a.id)
SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a FULL JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.label < 'a' AND b.id IN (SELECT visit_id FROM visit WHERE visit_id < CAST(a.label AS INTEGER))
=SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a FULL JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.id < 8 AND (b.id < a.id)
-- The earlier arguments of COALESCE guard a subquery.
SELECT id, COALESCE(CASE WHEN id > 9 THEN -1 END, CASE WHEN id >= 8 THEN -2 END, (SELECT MAX(visit_id) FROM visit WHERE visit_id = CAST(b.label AS INTEGER))) FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b
=SELECT id, CASE WHEN id > 9 THEN -1 WHEN id >= 8 THEN -2 ELSE id END FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b
SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.id = COALESCE(CASE WHEN b.id >= 8 THEN -1 END, (SELECT MAX(visit_id) FROM visit WHERE visit_id = CAST(b.label AS INTEGER)))
=SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.id = b.id AND b.id < 8
SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.id = COALESCE(CASE WHEN b.id >= 8 OR a.id < 0 THEN -1 END, (SELECT MAX(visit_id) FROM visit WHERE visit_id = CAST(b.label AS INTEGER)))
=SELECT a.id, b.id FROM (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) a LEFT JOIN (SELECT visit_id AS id, CASE WHEN visit_id < 8 THEN CAST(visit_id AS VARCHAR) ELSE band END AS label FROM visit) b ON a.id = b.id AND b.id < 8
-- In QUALIFY, an alias hides a column of an enclosing query.
SELECT object_id, t.id FROM object o, LATERAL (SELECT visit_id AS id, ROW_NUMBER() OVER (ORDER BY visit_id) AS flags FROM visit WHERE visit_id > o.tract QUALIFY flags = 1) t
=SELECT object_id, MIN(visit_id) FROM object JOIN visit ON visit_id > tract GROUP BY object_id
-- The rows of a union have keys of several types, and duplicates.
SELECT s.k, v.visit_id FROM (SELECT flags AS k FROM object UNION ALL SELECT MIN(visit_id) FROM detection GROUP BY band, flux > 100 UNION ALL SELECT source_id FROM external UNION ALL SELECT 1 UNION ALL SELECT 1 UNION ALL SELECT d.visit_id FROM detection d JOIN visit USING (band) WHERE mjd < 60010) s LEFT JOIN visit v ON v.visit_id = s.k AND EXISTS (SELECT 1 FROM visit w WHERE w.visit_id = s.k AND CAST(w.visit_id || '' AS INTEGER) > 0)
= SELECT s.k, v.visit_id FROM (SELECT flags AS k FROM object UNION ALL SELECT MIN(visit_id) FROM detection GROUP BY band, flux > 100 UNION ALL SELECT source_id FROM external UNION ALL SELECT 1 UNION ALL SELECT 1 UNION ALL SELECT d.visit_id FROM detection d JOIN visit USING (band) WHERE mjd < 60010) s LEFT JOIN visit v ON v.visit_id = s.k AND s.k > 0
SELECT s.k, t.k FROM (SELECT flags AS k FROM object UNION ALL SELECT MIN(visit_id) FROM detection GROUP BY band) s FULL JOIN (SELECT visit_id AS k FROM visit UNION ALL SELECT 1 UNION ALL SELECT NULL) t ON s.k = t.k AND 0 <= (SELECT visit_id FROM visit LIMIT 1)
= SELECT s.k, t.k FROM (SELECT flags AS k FROM object UNION ALL SELECT MIN(visit_id) FROM detection GROUP BY band) s FULL JOIN (SELECT visit_id AS k FROM visit UNION ALL SELECT 1 UNION ALL SELECT NULL) t ON s.k = t.k
