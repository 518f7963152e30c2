-- Functions of other SQL systems.
SELECT object_id, ASINH(flux), ASINH(flux * 1e200), LOG2(flux), IF(flux > 100, class, 'faint'), IF(is_primary, flags, 0.5) FROM object
=SELECT object_id, ASINH(flux), ASINH(flux * 1e200), LOG2(IF(flux > 0, flux, NULL)), IF(flux > 100, class, 'faint'), IF(is_primary, flags, 0.5::DOUBLE) FROM object
SELECT IF(NULL, 1, 2), IF(TRUE, NULL, NULL), IF(flags > 100, CAST(class AS INTEGER), 3), IF(flags > 3, NULL, NULL) FROM object
SELECT FLOOR(LOG2(flags + 1)) AS bin, COUNT(*) FROM object GROUP BY bin
SELECT ERF(0.5), ERF(-2), ERF(0), ERF(50), ERF(NULL)
=SELECT 0.5204998778130465e0, -0.9953222650189527e0, 0e0, 1e0, NULL
SELECT WIDTH_BUCKET(flux, 0, 200, 8) AS bucket, COUNT(*) FROM detection GROUP BY bucket
=SELECT CASE WHEN flux < 0 THEN 0 WHEN flux >= 200 THEN 9 ELSE FLOOR(flux / 25)::BIGINT + 1 END AS bucket, COUNT(*) FROM detection GROUP BY bucket
SELECT object_id, WIDTH_BUCKET(flags, 6, 2, 2), WIDTH_BUCKET(0.5, 0, 1, tract), WIDTH_BUCKET(flux, 1, 1, 3) FROM object
=SELECT object_id, [3, 3, 3, 2, 2, 1, 1, 0][flags + 1], NULLIF(tract, 0) / 2 + 1, NULL FROM object
SELECT object_id, REGEXP_LIKE(class, '^(st|q).+'), REGEXP_LIKE(class, 'A.A', 'i'), REGEXP_LIKE(class, 'A'), REGEXP_LIKE(class, '') FROM object
=SELECT object_id, regexp_matches(class, '^(st|q).+'), regexp_matches(class, 'A.A', 'i'), regexp_matches(class, 'A'), regexp_matches(class, '') FROM object
SELECT name FROM TAP_UPLOAD.targets WHERE NOT REGEXP_LIKE(name || 'é', '^t\d{3}.$')
=SELECT name FROM TAP_UPLOAD.targets WHERE NOT regexp_matches(name || 'é', '^t\d{3}.$')

-- generate_series
SELECT generate_series FROM generate_series(2, 5)
SELECT * FROM generate_series(5, 2)
SELECT * FROM generate_series(1, NULL)
SELECT * FROM generate_series(9223372036854775805, 9223372036854775807, 2)
SELECT n FROM generate_series(10, -3, -4) AS n
=SELECT n FROM generate_series(10, -3, -4) AS t (n)
SELECT x, x = 0.3 FROM generate_series(0, 0.3, 0.1) x
=SELECT n / 10e0, n = 3 FROM generate_series(0, 3) t (n)
SELECT g.n, COUNT(o.object_id) FROM generate_series(0, 2 * 7) AS g (n) LEFT JOIN object o ON o.tract = g.n GROUP BY g.n
SELECT n, COUNT(*) FROM object, generate_series(0, 200, 50) g (n) WHERE flux > n GROUP BY n
SELECT COUNT(*) FROM object WHERE flags IN (SELECT * FROM generate_series(1, 7, 3))

-- JOIN with its condition in WHERE.
SELECT o.object_id, t.name FROM object o JOIN TAP_UPLOAD.targets t WHERE DISTANCE(o.ra, o.dec, t.ra, t.dec) < 0.03
=SELECT o.object_id, t.name FROM object o, TAP_UPLOAD.targets t WHERE DISTANCE(o.ra, o.dec, t.ra, t.dec) < 0.03
SELECT t.name, d.mjd, v.airmass FROM object o INNER JOIN TAP_UPLOAD.targets t JOIN detection d ON d.object_id = o.object_id LEFT JOIN visit v USING (visit_id) WHERE o.object_id = t.object_id
=SELECT t.name, d.mjd, v.airmass FROM object o CROSS JOIN TAP_UPLOAD.targets t JOIN detection d ON d.object_id = o.object_id LEFT JOIN visit v USING (visit_id) WHERE o.object_id = t.object_id

-- Columns that a grouped ID determines.
SELECT o.*, COUNT(d.mjd) FROM object o LEFT JOIN detection d ON d.object_id = o.object_id GROUP BY o.object_id
=SELECT o.*, COUNT(d.mjd) FROM object o LEFT JOIN detection d ON d.object_id = o.object_id GROUP BY ALL
SELECT o.*, COUNT(*) FROM object o FULL JOIN detection d ON d.object_id = o.object_id GROUP BY o.object_id
=SELECT o.*, COUNT(*) FROM object o FULL JOIN detection d ON d.object_id = o.object_id GROUP BY ALL
SELECT o.ra + 1, COUNT(*) FROM object o JOIN detection d WHERE d.object_id = o.object_id GROUP BY d.object_id HAVING o.flux > 90 ORDER BY o.dec
=SELECT o.ra + 1, COUNT(*) FROM object o, detection d WHERE d.object_id = o.object_id GROUP BY d.object_id, o.ra, o.dec, o.flux HAVING o.flux > 90 ORDER BY o.dec
SELECT v.visit_id, v.band, v.airmass, COUNT(*) FROM visit v JOIN detection d ON d.visit_id = v.visit_id GROUP BY v.visit_id
=SELECT v.visit_id, v.band, v.airmass, COUNT(*) FROM visit v JOIN detection d ON d.visit_id = v.visit_id GROUP BY ALL
SELECT d.visit_id, v.band, COUNT(*) FROM detection d LEFT JOIN visit v ON d.visit_id = v.visit_id AND v.airmass > 1.5 AND v.dec < 80 GROUP BY d.visit_id
=SELECT d.visit_id, v.band, COUNT(*) FROM detection d LEFT JOIN visit v ON d.visit_id = v.visit_id AND v.airmass > 1.5 AND v.dec < 80 GROUP BY ALL
SELECT object_id, o.class, o.flux * 2, d.band, COUNT(*) FROM object o JOIN detection d USING (object_id) GROUP BY object_id, ROLLUP (d.band)
=SELECT object_id, o.class, o.flux * 2, d.band, COUNT(*) FROM object o JOIN detection d USING (object_id) GROUP BY object_id, o.class, o.flux, ROLLUP (d.band)
SELECT visit_id, band, airmass FROM visit GROUP BY visit_id, ROLLUP (band)
=SELECT visit_id, band, airmass FROM visit GROUP BY visit_id, airmass, ROLLUP (band)
SELECT object_id, SUM(flags) OVER (PARTITION BY class ORDER BY ra), (SELECT MAX(airmass) FROM visit WHERE visit_id = tract) FROM object GROUP BY object_id
=SELECT object_id, SUM(flags) OVER (PARTITION BY class ORDER BY ra), (SELECT MAX(airmass) FROM visit WHERE visit_id = tract) FROM object
SELECT id, doubled, n FROM (SELECT object_id AS id, flux * 2 AS doubled FROM object) o LEFT JOIN (SELECT object_id, COUNT(*) AS n FROM detection GROUP BY object_id) d ON id = object_id GROUP BY id
=SELECT id, doubled, n FROM (SELECT object_id AS id, flux * 2 AS doubled FROM object) o LEFT JOIN (SELECT object_id, COUNT(*) AS n FROM detection GROUP BY object_id) d ON id = object_id
SELECT t.name, t.ra, COUNT(*) FROM TAP_UPLOAD.targets t JOIN object o ON DISTANCE(o.ra, o.dec, t.ra, t.dec) < 0.04 GROUP BY t.name
=SELECT t.name, t.ra, COUNT(*) FROM TAP_UPLOAD.targets t JOIN object o ON DISTANCE(o.ra, o.dec, t.ra, t.dec) < 0.04 GROUP BY ALL
SELECT object_id, (SELECT airmass FROM visit WHERE visit_id = tract GROUP BY visit_id) FROM object
=SELECT object_id, (SELECT airmass FROM visit WHERE visit_id = tract) FROM object

-- sciSQL's spherical functions.
SELECT object_id, scisql_angSep(ra, dec, 45, 0.01) FROM object WHERE scisql_s2PtInCircle(ra, dec, 45, 0.01, 0.1) = 1
=SELECT object_id, distance(ra, dec, 45, 0.01) FROM object WHERE distance(ra, dec, 45, 0.01) <= 0.1
SELECT name, scisql_s2PtInCircle(ra, dec * 2, 45, 0, 50), scisql_angSep(ra, dec * 2, 45, 0) FROM TAP_UPLOAD.targets
=SELECT name, CASE WHEN ra IS NULL THEN 0 WHEN abs(dec) <= 45 THEN (distance(ra, dec * 2, 45, 0) <= 50)::INTEGER END, IF(abs(dec) <= 45, distance(ra, dec * 2, 45, 0), NULL) FROM TAP_UPLOAD.targets
SELECT name FROM TAP_UPLOAD.targets WHERE scisql_s2PtInCircle(ra, dec * 2, 45, 0, 50) = 0
=SELECT name FROM TAP_UPLOAD.targets WHERE ra IS NULL OR abs(dec) <= 45 AND distance(ra, dec * 2, 45, 0) > 50
SELECT t.name, o.object_id FROM TAP_UPLOAD.targets t LEFT JOIN object o ON scisql_s2PtInCircle(o.ra, o.dec, t.ra, t.dec, t.radius)
=SELECT t.name, o.object_id FROM TAP_UPLOAD.targets t LEFT JOIN object o ON distance(o.ra, o.dec, t.ra, t.dec) <= t.radius
SELECT COUNT(*) FROM object a JOIN object b ON scisql_angSep(a.ra, a.dec, b.ra, b.dec) < 0.02
=SELECT COUNT(*) FROM object a JOIN object b ON distance(a.ra, a.dec, b.ra, b.dec) < 0.02
SELECT object_id FROM object WHERE scisql_s2PtInBox(ra, dec, 44.9, -0.05, 45.02, 0.1) = 1
=SELECT object_id FROM object WHERE ra BETWEEN 44.9 AND 45.02 AND dec BETWEEN -0.05 AND 0.1
SELECT object_id FROM object WHERE scisql_s2PtInBox(ra, dec, 359.95, -1, 0.05, 1) = 1
=SELECT object_id FROM object WHERE (ra >= 359.95 OR ra <= 0.05) AND dec BETWEEN -1 AND 1
SELECT detection_id FROM detection WHERE scisql_s2PtInBox(ra - 720, dec, -10, -90, 50, 1) = 1
=SELECT detection_id FROM detection WHERE (ra >= 350 OR ra <= 50) AND dec <= 1
SELECT object_id FROM object WHERE scisql_s2PtInBox(ra, dec, 10, 0, 370, 90) = 1
=SELECT object_id FROM object WHERE dec >= 0
SELECT object_id FROM object WHERE scisql_s2PtInCPoly(ra, dec, 10, 0, 100, 0, 55, 90) = 1
=SELECT object_id FROM object WHERE ra BETWEEN 10 AND 100 AND dec >= 0
SELECT object_id FROM object WHERE scisql_s2PtInEllipse(ra, dec, 200, -30, 600, 150, 30) = 1
=SELECT object_id FROM (SELECT object_id, radians(distance(ra, dec, 200, -30)) AS s, atan2(sin(radians(ra - 200)), cos(radians(-30)) * tan(radians(dec)) - sin(radians(-30)) * cos(radians(ra - 200))) - radians(30) AS bearing FROM object) WHERE s < 1 AND pow(degrees(sin(s)) * 3600, 2) * (pow(cos(bearing) / 600, 2) + pow(sin(bearing) / 150, 2)) <= 1
SELECT scisql_s2PtInEllipse(0, 10.05, 0, 0, 36000, 1, 0), scisql_s2PtInEllipse(0, 0, 0, 0, 5, 0, 0), scisql_s2PtInEllipse(0, 0, 0, 0, 5, 6, 0), scisql_s2PtInEllipse(0, 0, 0, 0, 36001, 6, 0), scisql_s2PtInEllipse(180, 0, 0, 0, 9, 6, 0)
=SELECT 1, 0, NULL, NULL, 0
SELECT scisql_s2PtInCircle(0, 0, 0, 0, -1), scisql_s2PtInCircle(0, 0, 0, 0, 181), scisql_s2PtInCircle(0, 91, 0, 0, NULL), scisql_s2PtInBox(0, 0, 370, -1, 5, 1), scisql_s2PtInBox(0, 0, -5, 1, 5, -1), scisql_s2PtInCPoly(1, 1, 0, 0, 5, 0, 0, 91)
=SELECT NULL, NULL, 0, NULL, 0, NULL
SELECT scisql_angSep(2, 0, 0, 3, 0, 3), scisql_angSep(0, 0, 0, -1, -1, -1), scisql_angSep(1, 2, 3, -1, -2, -3), scisql_angSep(0, 0, NULL, 0)
=SELECT 45e0, 0e0, 180e0, NULL
