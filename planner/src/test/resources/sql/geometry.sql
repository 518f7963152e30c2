-- Regions
SELECT object_id FROM object WHERE 1 = CONTAINS(POINT('ICRS', ra, dec), CIRCLE('ICRS', 123, 89.99, 0.1))
= SELECT object_id FROM object WHERE distance(ra, dec, 123e0, 89.99e0) <= 0.1
SELECT detection_id FROM detection WHERE INTERSECTS(CIRCLE(POINT(359.99, 0), 0.1), POINT('', ra, dec)) > 0
= SELECT detection_id FROM detection WHERE distance(ra, dec, 359.99e0, 0) <= 0.1
SELECT object_id FROM object WHERE CONTAINS(POINT(NULL, ra, dec), CIRCLE(NULL, 0, 0, 0.1)) = 0
= SELECT object_id FROM object WHERE distance(ra, dec, 0, 0) > 0.1
SELECT object_id FROM object WHERE 0.1 > DISTANCE(45, 0, ra, dec) OR DISTANCE(ra, dec, -160, -30) * 3600 <= 300
SELECT object_id FROM object WHERE DISTANCE(ra, dec, 45, 0) < 0.1 OR flags = 1
SELECT object_id FROM object WHERE NOT DISTANCE(ra, dec, 45, 0) < 100
SELECT object_id FROM object WHERE DISTANCE(ra, dec, 45, 0) <= 180 AND DISTANCE(dec, ra / 4, 0, 0) < 50
SELECT object_id FROM object WHERE DISTANCE(ra, dec, 45, 0) < -1
SELECT object_id FROM object WHERE DISTANCE(ra, dec, 45, 0) < radius * 3
SELECT d.mjd FROM object o JOIN detection d USING (object_id) WHERE DISTANCE(o.ra, o.dec, 45, 0) < 0.1 AND DISTANCE(d.ra, o.dec, 45, 0) < 0.08
SELECT object_id FROM object WHERE CONTAINS(POINT(ra, dec), POLYGON(0, 0, 45, 0, 0, 90)) = 1
= SELECT object_id FROM object WHERE ra < 45 AND dec > 0
SELECT object_id FROM object WHERE CONTAINS(POINT(ra, dec), BOX(0, 0, 0.2, 0.1)) = 1
= SELECT object_id FROM object WHERE (ra < 0.1 OR ra > 359.9) AND ABS(dec) < 0.05
SELECT object_id, COORD1(p), DISTANCE(p, POINT(1, 2)) FROM (SELECT object_id, POINT(ra, dec) AS p FROM object) s WHERE CONTAINS(p, CIRCLE(45, 0, 1)) = 1
= SELECT object_id, ra, distance(ra, dec, 1, 2) FROM object WHERE distance(ra, dec, 45, 0) <= 1
SELECT POINT(1.5, 2.5), CIRCLE(1.5, 2.5, 0.25), COORD2(POINT(1, 2)), AREA(CIRCLE(0, 0, 90)), AREA(POLYGON(POINT(0, 0), POINT(90, 0), POINT(0, 90))), AREA(POINT(1, 1))
= SELECT '1.5 2.5', '1.5 2.5 0.25', 2, 64800 / pi(), 16200 / pi(), 0
SELECT CONTAINS(CIRCLE(0, 0, 1), CIRCLE(1, 0, 2.1)), CONTAINS(CIRCLE(0, 0, 1), CIRCLE(1, 0, 1.9)), INTERSECTS(CIRCLE(0, 0, 1), CIRCLE(3, 0, 2.1)), INTERSECTS(CIRCLE(0, 0, 1), CIRCLE(3, 0, 1.9))
= SELECT 1, 0, 1, 0
SELECT CONTAINS(CIRCLE(0, 60, 0.9), BOX(0, 60, 2, 2)), CONTAINS(CIRCLE(0, 60, 1.1), BOX(0, 60, 2, 2)), CONTAINS(BOX(0, 60, 2, 2), CIRCLE(0, 60, 1.42)), CONTAINS(BOX(0, 60, 2, 2), CIRCLE(0, 60, 1.41))
= SELECT 1, 0, 1, 0
SELECT INTERSECTS(BOX(0, 0, 2, 2), CIRCLE(2, 0, 1.1)), INTERSECTS(BOX(0, 0, 2, 2), CIRCLE(2, 0, 0.9)), INTERSECTS(BOX(0, 0, 9, 1), BOX(0, 0, 1, 9)), CONTAINS(BOX(0, 0, 9, 1), BOX(0, 0, 1, 9)), CONTAINS(BOX(0, 0, 1, 1), BOX(0, 0, 2, 2))
= SELECT 1, 0, 1, 0, 1

-- Neighbor joins within the overlap margin
SELECT a.object_id, b.object_id FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.05 WHERE a.object_id < b.object_id AND b.flux > 50
SELECT b.object_id, COUNT(*) FROM object a, object b WHERE 1 = CONTAINS(POINT(b.ra, b.dec), CIRCLE(a.ra, a.dec, 0.03)) GROUP BY b.object_id
= SELECT b.object_id, COUNT(*) FROM object a, object b WHERE distance(a.ra, a.dec, b.ra, b.dec) <= 0.03 GROUP BY b.object_id
SELECT a.object_id, b.object_id, COUNT(*) OVER (PARTITION BY a.object_id), COUNT(*) OVER (PARTITION BY b.object_id) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) * 3600 < 100
SELECT a.object_id, b.object_id FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.04 WHERE DISTANCE(b.ra, b.dec, 45, 0) < 0.05
SELECT a.object_id, b.object_id FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.04 WHERE a.dec > 0 AND b.dec < 0
SELECT a.object_id, b.object_id FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < b.radius
SELECT o.object_id, e.source_id FROM object o LEFT JOIN external e ON DISTANCE(o.ra, o.dec, e.ra, e.dec) < o.radius AND e.magnitude < 15
SELECT o.object_id, e.source_id FROM object o FULL JOIN external e ON DISTANCE(o.ra, o.dec, e.ra, e.dec) < 0.01
SELECT object_id FROM object a WHERE NOT EXISTS (SELECT 1 FROM object b WHERE DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.02 AND a.object_id <> b.object_id)
SELECT object_id, (SELECT COUNT(*) FROM object b WHERE DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.03) FROM object a
SELECT * FROM (SELECT e.source_id, o.object_id, ROW_NUMBER() OVER (PARTITION BY e.source_id ORDER BY DISTANCE(o.ra, o.dec, e.ra, e.dec)) AS r FROM object o JOIN external e ON DISTANCE(o.ra, o.dec, e.ra, e.dec) < 0.04) s WHERE r = 1
SELECT COUNT(*) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.02 JOIN object c ON DISTANCE(c.ra, c.dec, b.ra, b.dec) < 0.02
SELECT COUNT(*) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.04 JOIN object c ON DISTANCE(c.ra, c.dec, b.ra, b.dec) < 0.04
SELECT a.object_id, SUM(d.flux) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.03 JOIN detection d ON d.object_id = b.object_id GROUP BY a.object_id
SELECT COUNT(*) FROM object a JOIN detection c USING (object_id) JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.02 JOIN detection d ON d.object_id = b.object_id AND d.band = c.band

-- Other neighbor joins
SELECT a.object_id, b.object_id FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.06
SELECT a.object_id, COUNT(b.flux) FROM object a LEFT JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 15 AND a.class = b.class GROUP BY 1
SELECT COUNT(*) FROM object a JOIN external b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 100
SELECT COUNT(*) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < a.radius + b.radius
SELECT COUNT(*) FROM external a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 10 / b.flux
SELECT COUNT(*) FROM object a LEFT JOIN external b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < EXP(a.flux / 100)
SELECT COUNT(*) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) > 0.01
SELECT COUNT(*) FROM object a JOIN external b ON DISTANCE(a.ra + 360, a.dec + 0.2, b.ra - 360, b.dec) < 0.3
SELECT d.detection_id, o.object_id FROM detection d JOIN object o ON DISTANCE(d.ra, d.dec, o.ra, o.dec) < 0.01
SELECT COUNT(*) FROM detection a JOIN detection b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.01 AND a.band = b.band
SELECT v.visit_id, COUNT(o.flux) FROM visit v LEFT JOIN object o ON DISTANCE(v.ra, v.dec, o.ra, o.dec) < 0.3 GROUP BY 1
SELECT t.name, o.object_id FROM TAP_UPLOAD.targets t JOIN object o ON DISTANCE(t.ra, t.dec, o.ra, o.dec) < t.radius
SELECT t.name, d.detection_id FROM TAP_UPLOAD.targets t LEFT JOIN detection d ON DISTANCE(t.ra, t.dec, d.ra, d.dec) < 0.03
SELECT name FROM TAP_UPLOAD.targets t WHERE NOT EXISTS (SELECT 1 FROM external e WHERE DISTANCE(t.ra, t.dec, e.ra, e.dec) < 0.03)
SELECT o.object_id, d.detection_id FROM object o JOIN detection d ON DISTANCE(o.ra, o.dec, d.ra, d.dec) < 0.1 WHERE DISTANCE(o.ra, o.dec, 45, 0) < 0.04
SELECT COUNT(*) FROM object a JOIN detection d USING (object_id) JOIN external e ON DISTANCE(a.ra, a.dec, e.ra, e.dec) < 0.1 WHERE DISTANCE(d.ra, d.dec, 45, 0) < 0.04
SELECT a.object_id, b.object_id FROM object a JOIN object b ON CONTAINS(POINT(b.ra, b.dec), BOX(a.ra, a.dec, 0.06, 0.02)) = 1 WHERE DISTANCE(a.ra, a.dec, 45, 0) < 1
= SELECT a.object_id, b.object_id FROM object a JOIN object b ON ABS(a.ra - b.ra) < 0.03 AND ABS(a.dec - b.dec) < 0.01 WHERE DISTANCE(a.ra, a.dec, 45, 0) < 1
SELECT COUNT(*), SUM(a.flags) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) / SQRT(a.radius * a.radius + b.radius * b.radius) < 0.5
SELECT COUNT(*), SUM(a.flags) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) / a.flux < 0.0001
SELECT COUNT(*), SUM(a.flags) FROM object a JOIN object b ON (DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.01 OR (DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.04 AND a.flags = 1))
SELECT COUNT(*), SUM(a.flags) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) = 0
SELECT COUNT(*), SUM(a.flags) FROM object a JOIN object b ON ROUND(DISTANCE(a.ra, a.dec, b.ra, b.dec) * 3600, -1) <= 50
SELECT COUNT(*), SUM(a.flags) FROM object a JOIN object b ON FLOOR(DISTANCE(a.ra, a.dec, b.ra, b.dec) * 100) = 2
SELECT COUNT(*), SUM(a.flags) FROM object a JOIN object b ON a.radius + DISTANCE(a.ra, a.dec, b.ra, b.dec) <= 0.04
SELECT COUNT(*), SUM(a.flags) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) + a.flux < 0.04
SELECT COUNT(*), SUM(a.flags) FROM object a JOIN object b ON POWER(DISTANCE(a.ra, a.dec, b.ra, b.dec), 2) < 0.001
SELECT COUNT(*) FROM object WHERE CONTAINS(POINT(ra, dec), REGION('Circle ICRS GEOCENTER 0 -1e-1 5')) = 1
=SELECT COUNT(*) FROM object WHERE distance(ra, dec, 0, -0.1) <= 5
SELECT COORD1(CENTROID(POLYGON(0, 0, 90, 0, 0, 90))), COORD2(CENTROID(POLYGON(0, 90, 90, 0, 45, 0, 0, 0))), COORD1(CENTROID(BOX(350, 20, 0.001, 0.002))), COORD2(CENTROID(BOX(350, -20, 30, 40)))
=SELECT 45, degrees(asin(1 / sqrt(3))), 350, -20
SELECT COORD2(CENTROID(BOX(ra, dec, 1, 2))) FROM visit WHERE ABS(dec) < 80
=SELECT dec FROM visit WHERE ABS(dec) < 80
SELECT COUNT(*) FROM (SELECT POINT(ra, dec) AS p FROM object WHERE DISTANCE(p, (SELECT POINT(ra, dec) FROM visit WHERE visit_id = 5)) < 3) t
=SELECT COUNT(*) FROM object o, visit v WHERE visit_id = 5 AND distance(o.ra, o.dec, v.ra, v.dec) < 3
SELECT SUM(CONTAINS(POINT(ra, dec), CASE WHEN flags = 1 THEN CIRCLE(0, 0, 5) WHEN flags > 3 THEN CIRCLE(45, 0, 1) END)) FROM object
=SELECT COUNT(*) FROM object WHERE flags = 1 AND distance(ra, dec, 0, 0) <= 5 OR flags > 3 AND distance(ra, dec, 45, 0) <= 1
SELECT v.visit_id, o.object_id FROM visit v JOIN object o ON CONTAINS(POINT(o.ra, o.dec), POLYGON(v.ra, 0, v.ra + 20, 0, 0, 90)) = 1
=SELECT v.visit_id, o.object_id FROM visit v JOIN object o ON o.dec >= 0 AND (o.ra - v.ra + 360) % 360 <= 20
SELECT v.visit_id, o.object_id FROM visit v JOIN object o ON CONTAINS(POINT(o.ra, o.dec), POLYGON(v.ra, 0, v.ra + 1, 0, v.ra + 1, 5, v.ra, 5)) = 1 WHERE o.dec < 4
=SELECT v.visit_id, o.object_id FROM visit v JOIN object o ON o.dec BETWEEN 0 AND 4 AND (o.ra - v.ra + 360) % 360 <= 1
SELECT COUNT(*), CAST('1 2' AS POINT) FROM object WHERE CONTAINS(POINT(ra, dec), CAST('45 0 5' AS CIRCLE)) = 1
=SELECT COUNT(*), '1.0 2.0' FROM object WHERE distance(ra, dec, 45, 0) <= 5
SELECT ROUND(COORD1(CENTROID(POLYGON(0, -5, 5, -5, 10, -5, 15, -5, 20, -5, 60, -5, 120, -5, 180, -5, 240, -5, 240, 5, 180, 5, 120, 5, 60, 5, 20, 5, 15, 5, 10, 5, 5, 5, 0, 5)))), ROUND(COORD1(CENTROID(POLYGON(240, -5, 180, -5, 120, -5, 60, -5, 20, -5, 15, -5, 10, -5, 5, -5, 0, -5, 0, 5, 5, 5, 10, 5, 15, 5, 20, 5, 60, 5, 120, 5, 180, 5, 240, 5)))), ROUND(COORD1(CENTROID(BOX(231.34, -39.79, 1e-6, 1e-6))), 5), ROUND(COORD1(CENTROID(BOX(231.34, -39.79, 2, 2))), 5)
=SELECT 122, 122, 231.34, 231.34
SELECT CONTAINS(BOX(180, 0, 1, 1), CIRCLE(0, 0, 180)), CONTAINS(BOX(180, 0, 1, 1), CIRCLE(0, 0, 179.9)), ROUND(AREA(CIRCLE(0, 0, 360))), ROUND(AREA(CIRCLE(0, 0, 200))), AREA(CIRCLE(0, 0, -1)), AREA(CIRCLE(0, 0, NULL))
=SELECT 1, 0, 41253, 41253, 0, NULL
SELECT DISTANCE(CENTROID(BOX('GALACTIC', 0, 0, 2, 2)), POINT('ICRS', 266.405, -28.936)) < 0.01
=SELECT TRUE
SELECT COUNT(*) FROM (SELECT 231.3401917 + (ra - 180) * 5e-7 AS x, -39.7918195 + dec * 1e-6 AS y FROM object) t WHERE (DISTANCE(CENTROID(POLYGON(x, y, x + 0.0003, y, x + 0.0003, y + 0.0003, x, y + 0.0003)), POINT(x, y)) < 1) IS NOT TRUE
=SELECT 0
SELECT AREA(CIRCLE(CAST(NULL AS DOUBLE), 0, 1)), AREA(POINT(1, NULL))
=SELECT NULL, NULL
