-- Coordinate frames. Converted coordinates and separations are from astropy 8.0.1.
SELECT DISTANCE(POINT('GALACTIC', 120, -35), POINT('GALACTIC', 121, -34)), DISTANCE(POINT('GALACTIC', 120, -35), POINT('ECLIPTIC', 121, -34)), DISTANCE(POINT('GALACTIC', 120, -35), POINT('FK5', 121, -34)), DISTANCE(POINT('GALACTIC', 120, -35), POINT('ICRS', 121, -34))
=SELECT 1.295815098763, 110.061242234047, 121.462852682689, 121.462859653460
SELECT DISTANCE(POINT('ECLIPTIC', 120, -35), POINT('GALACTIC', 121, -34)), DISTANCE(POINT('ECLIPTIC', 120, -35), POINT('ECLIPTIC', 121, -34)), DISTANCE(POINT('ECLIPTIC', 120, -35), POINT('FK5', 121, -34)), DISTANCE(POINT('ECLIPTIC', 120, -35), POINT('ICRS', 121, -34))
=SELECT 108.817185181678, 1.295815098763, 20.607231522982, 20.607238938721
SELECT DISTANCE(POINT('FK5', 120, -35), POINT('GALACTIC', 121, -34)), DISTANCE(POINT('FK5', 120, -35), POINT('ECLIPTIC', 121, -34)), DISTANCE(POINT('FK5', 120, -35), POINT('FK5', 121, -34)), DISTANCE(POINT('FK5', 120, -35), POINT('ICRS', 121, -34))
=SELECT 120.660257681346, 21.975806422747, 1.295815098763, 1.295813993051
SELECT DISTANCE(POINT('ICRS', 120, -35), POINT('GALACTIC', 121, -34)), DISTANCE(POINT('ICRS', 120, -35), POINT('ECLIPTIC', 121, -34)), DISTANCE(POINT('ICRS', 120, -35), POINT('FK5', 121, -34)), DISTANCE(POINT('ICRS', 120, -35), POINT('ICRS', 121, -34))
=SELECT 120.660264647752, 21.975813373098, 1.295816204525, 1.295815098763
SELECT GALACTIC_L(200, -30), GALACTIC_B(200, -30), ECLIPTIC_LONGITUDE(200, -30), ECLIPTIC_LATITUDE(200, -30)
=SELECT 310.262239267068, 32.464885622439, 210.042156619397, -19.932946159832
SELECT CONTAINS(POINT(266.405, -28.936), CIRCLE('GALACTIC', 0, 0, 1)), CONTAINS(POINT(0, 0), CIRCLE('GALACTIC', 0, 0, 1))
=SELECT 1, 0
SELECT object_id FROM object WHERE CONTAINS(POINT(ra, dec), CIRCLE('GALACTIC', 310.262239267068, 32.464885622439, 0.1)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 200, -30) <= 0.1
SELECT object_id FROM object WHERE INTERSECTS(CIRCLE(POINT('ecliptic J2000.0 BARYCENTER', 210.042156619397, -19.932946159832), 0.1), POINT('ICRS', ra, dec)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 200, -30) <= 0.1
SELECT object_id FROM object WHERE CONTAINS(POINT('', ra + 0, dec), REGION('Circle Galactic 310.262239267068 32.464885622439 0.1')) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 200, -30) <= 0.1
SELECT object_id FROM object WHERE CONTAINS(POINT(NULL, ra, dec), CAST(CIRCLE('GALACTIC', POINT(310.262239267068, 32.464885622439), 0.1) AS CIRCLE)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 200, -30) <= 0.1
SELECT object_id FROM object WHERE CONTAINS(POINT('ECLIPTIC', 210.042156619397, -19.932946159832), CIRCLE('GALACTIC', POINT(ra, dec), 0.1)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 200, -30) <= 0.1
SELECT object_id FROM object WHERE DISTANCE(POINT(GALACTIC_L(ra, dec), GALACTIC_B(ra, dec)), POINT(310.262239267068, 32.464885622439)) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 200, -30) <= 0.1
SELECT object_id FROM object WHERE DISTANCE(POINT(GALACTIC_L(ra, dec), GALACTIC_B(ra, dec)), (SELECT POINT('ECLIPTIC', 210.042156619397, -19.932946159832))) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 200, -30) <= 0.1
SELECT object_id FROM object WHERE DISTANCE(POINT(ra, dec), CASE WHEN flags < 3 THEN POINT('ECLIPTIC', 210.042156619397, -19.932946159832) WHEN flags < 5 THEN POINT(200, -30) ELSE POINT('GALACTIC', 310.262239267068, 32.464885622439) END) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 200, -30) <= 0.1
SELECT object_id FROM (SELECT object_id, GALACTIC_L(ra, dec) AS l, GALACTIC_B(ra, dec) AS b FROM object) t WHERE CONTAINS(POINT(l, b), CIRCLE('GALACTIC', 310.262239267068, 32.464885622439, 0.1)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 200, -30) <= 0.1
SELECT object_id FROM object WHERE CONTAINS(POINT(ra, dec), POLYGON('GALACTIC', 96.337283369690, -60.188551946914, 176.961291255641, -48.902644338462, 122.931925255417, 27.128252414968)) = 1
=SELECT object_id FROM object WHERE ra <= 45 AND dec >= 0
SELECT object_id FROM object WHERE CONTAINS(POINT(ra, dec), POLYGON(POINT('GALACTIC', 96.337283369690, -60.188551946914), POINT('ECLIPTIC', 42.535828697314, -16.336069793631), POINT(0, 90))) = 1
=SELECT object_id FROM object WHERE ra <= 45 AND dec >= 0
SELECT CONTAINS(POINT(271.052080921993, -19.937642302723), BOX('GALACTIC', 0, 0, 20, 2)), CONTAINS(POINT(260.877852714059, -37.744839072933), BOX('GALACTIC', 0, 0, 20, 2)), CONTAINS(POINT(271.992224280315, -20.202634335478), BOX('GALACTIC', 0, 0, 20, 2)), CONTAINS(POINT(265.338056770753, -28.358841239790), BOX('GALACTIC', 0, 0, 20, 2))
=SELECT 1, 1, 0, 0
SELECT CONTAINS(CIRCLE(45, 0, 0.9), BOX('GALACTIC', 176.961291255641, -48.902644338462, 4, 2)), CONTAINS(CIRCLE(45, 0, 1.1), BOX('GALACTIC', 176.961291255641, -48.902644338462, 4, 2)), CONTAINS(BOX('ECLIPTIC', 42.535828697314, -16.336069793631, 1, 1), BOX('GALACTIC', 176.961291255641, -48.902644338462, 2, 2)), CONTAINS(BOX('ECLIPTIC', 42.535828697314, -16.336069793631, 1, 1), CIRCLE(45, 0, 1)), INTERSECTS(BOX('GALACTIC', 45, 0, 2, 2), BOX(45, 0, 2, 2)), INTERSECTS(CIRCLE('GALACTIC', 176.961291255641, -48.902644338462, 1), CIRCLE(46.9, 0, 1))
=SELECT 1, 0, 1, 1, 0, 1
SELECT COORD1(POINT('GALACTIC', 1, 2)), COORDSYS(CENTROID(CIRCLE('ECLIPTIC', 1, 2, 3))), COORD1(CENTROID(CIRCLE('ICRS', POINT('GALACTIC', 310.262239267068, 32.464885622439), 1))), IVO_HEALPIX_INDEX(9, POINT('GALACTIC', 311.103195688566, 31.354577417086)) - IVO_HEALPIX_INDEX(9, 201, -31)
=SELECT 1, 'ECLIPTIC', 200, 0
SELECT id, object_id FROM (VALUES (0, 310.262239267068, 32.464885622439), (1, 176.961291255641, -48.902644338462), (2, 49.886026185000, -10.318991989819)) t (id, x, y) JOIN object ON CONTAINS(POINT(ra, dec), CIRCLE('GALACTIC', x, y, 0.1)) = 1
=SELECT id, object_id FROM (VALUES (0, 200, -30), (1, 45, 0), (2, 300, 10)) t (id, x, y) JOIN object ON distance(ra, dec, x, y) <= 0.1
SELECT id, object_id FROM (VALUES (0, 210.042156619397, -19.932946159832), (1, 42.535828697314, -16.336069793631), (2, 304.613578949991, 29.905472347236)) t (id, ecl_lon, ecl_lat) LEFT JOIN object ON DISTANCE(POINT(ecl_lon, ecl_lat), POINT(ra, dec)) <= 0.1
=SELECT id, object_id FROM (VALUES (0, 200, -30), (1, 45, 0), (2, 300, 10)) t (id, x, y) LEFT JOIN object ON distance(ra, dec, x, y) <= 0.1
SELECT id, object_id FROM (VALUES (0, 310.262239267068, 32.464885622439), (1, 176.961291255641, -48.902644338462), (2, 49.886026185000, -10.318991989819)) t (id, x, y) JOIN object ON CONTAINS(POINT(ra, dec), BOX('GALACTIC', x, y, 0.21, 0.21)) = 1 WHERE LEAST(DISTANCE(ra, dec, 200, -30), DISTANCE(ra, dec, 45, 0)) <= 0.1
=SELECT id, object_id FROM (VALUES (0, 200, -30), (1, 45, 0), (2, 300, 10)) t (id, x, y) JOIN object ON distance(ra, dec, x, y) <= 0.1
-- Propagated positions are from ERFA's starpm.
SELECT ROUND(COORD1(p), 6), ROUND(COORD2(p), 6) FROM (SELECT ivo_epoch_prop_pos(269.45, 4.69, 547, -801.6, 10362.4, -110.5, 2000, 2000 + 20) AS p) t
=SELECT 269.445526, 4.747640
SELECT ROUND(COORD1(p), 6), ROUND(COORD2(p), 6) FROM (SELECT ivo_epoch_prop_pos(359.9999, 89.99, 300, 900, 3000, 0, 2000, 2000 + 24) AS p) t
=SELECT 149.036143, 89.988338
SELECT ROUND(COORD1(p), 6), ROUND(COORD2(p), 6) FROM (SELECT ivo_epoch_prop_pos(0.001, -40, 100, -700, -20, 30, 2000, 2000 + 16) AS p) t
=SELECT 359.996939, -40.000089
SELECT ROUND(COORD1(p), 6), ROUND(COORD2(p), 6) FROM (SELECT EPOCH_PROP_POS(10, 60, 500, -300, 2016, 2000) AS p) t
=SELECT 9.995555, 60.001333
SELECT COORD2(EPOCH_PROP_POS(ra, dec, NULL, NULL, NULL, NULL, 2016, 2000)), COORD1(EPOCH_PROP_POS(ra, dec, 1, 1, NULL, 2000)) FROM object
=SELECT dec, NULL FROM object
SELECT object_id FROM (SELECT object_id, GALACTIC_LONGITUDE(ra, dec) AS x, GALACTIC_LATITUDE(ra, dec) AS y FROM object) t WHERE CONTAINS(POINT(x, y), CIRCLE('GALACTIC', 176.961291255641, -48.902644338462, 0.1)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
WITH t (object_id, x, y) AS (SELECT object_id, ECLIPTIC_LONGITUDE(ra, dec), ECLIPTIC_LATITUDE(ra, dec) FROM object) SELECT object_id FROM t WHERE CONTAINS(POINT(x, y), CIRCLE('GALACTIC', 176.961291255641, -48.902644338462, 0.1)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM (SELECT object_id, NULL AS x, NULL AS y FROM object WHERE FALSE UNION ALL SELECT object_id, GALACTIC_LONGITUDE(ra, dec) AS x, GALACTIC_LATITUDE(ra, dec) AS y FROM object) t WHERE CONTAINS(POINT(x, y), CIRCLE('GALACTIC', 176.961291255641, -48.902644338462, 0.1)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462)) v (glon, glat) WHERE DISTANCE(ra, dec, glon, glat) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT glon AS x, glat AS y FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t WHERE DISTANCE(POINT(ra, dec), POINT(x, y)) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT * FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object WHERE DISTANCE(ra, dec, (SELECT glon FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)), (SELECT glat FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat))) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT COORD1(p) AS x, COORD2(p) AS y FROM (SELECT POINT(glon, glat) AS p FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) s) t WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object WHERE DISTANCE(GALACTIC_LONGITUDE(ra, dec), GALACTIC_LATITUDE(ra, dec), 176.961291255641, -48.902644338462) <= 0.1 AND DISTANCE(GALACTIC_LONGITUDE(ra, dec), GALACTIC_LATITUDE(ra, dec), ra, dec) < 1e-6
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT glon, glat AS y FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t WHERE DISTANCE(ra, dec, glon, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462)) v (glon, glat) WHERE DISTANCE(ra, dec, CAST(glon AS REAL), CAST(glat AS DOUBLE)) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM (SELECT object_id, IN_UNIT(GALACTIC_LONGITUDE(ra, dec), 'rad') AS x, IN_UNIT(GALACTIC_LATITUDE(ra, dec), 'rad') AS y FROM object) t WHERE CONTAINS(POINT(IN_UNIT(x, 'deg'), IN_UNIT(y, 'deg')), CIRCLE('GALACTIC', 176.961291255641, -48.902644338462, 0.1)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
-- A coordinate keeps its frame through set operations, conditionals, aggregates, windows and arithmetic.
SELECT object_id FROM object, (SELECT x, y FROM (VALUES (176.961291255641, -48.902644338462)) u (x, y) INTERSECT SELECT glon, glat FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT x, y FROM (VALUES (176.961291255641, -48.902644338462)) u (x, y) EXCEPT SELECT glon, glat FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat) WHERE glon < 0) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT CASE WHEN glon > 0 THEN glon END, CASE WHEN glon < 0 THEN 0 ELSE glat END FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT COALESCE(glon, 0), NULLIF(glat, 0) FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT AVG(glon), MAX(glat) FILTER (WHERE glon > 0) FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT ARG_MIN(glon, glat), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY glat DESC) FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT FIRST_VALUE(glon) IGNORE NULLS OVER (), LAG(glat, 0) OVER (ORDER BY glon) FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT MOD(glon + 360, 360), ROUND((glat + glat) / 2, 11) FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT (SELECT glon FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) AS p, (SELECT glat FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) AS q) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (GALACTIC_L(45, 0), GALACTIC_B(45, 0)), (NULL, NULL)) t (x, y) WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462)) v (glon, glat) WHERE DISTANCE(ra + 0 / COS(RADIANS(dec)), dec + 0, glon, glat) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462)) v (glon, glat) WHERE CONTAINS(POINT(ra, dec), CIRCLE(glon, -48.902644338462, 0.1)) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT ROUND(IN_UNIT(d, 'arcmin')) FROM (SELECT 1.0 AS d UNION SELECT 2.0 UNION ALL SELECT DISTANCE(0, 0, 0, 3)) t
=VALUES (60), (120), (180)
SELECT IN_UNIT(CASE WHEN flags > 2 THEN ra ELSE 0 END, 'arcmin'), IN_UNIT(LAG(ra, 0) OVER (ORDER BY object_id), 'arcmin') FROM object
=SELECT CASE WHEN flags > 2 THEN ra * 60 ELSE 0 END, ra * 60 FROM object
-- An uncertainty, the b of a table without l, and a radius imply no frame.
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462)) v (l, b), (VALUES (45, 0, 0)) g (x, y, b) WHERE DISTANCE(ra, dec, x, y + g.b / 3600.0) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462, 0, 0)) v (glon, glat, ra_err, dec_err) WHERE DISTANCE(ra, dec, glon + ra_err / 3600.0, glat + dec_err / 3600.0) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (45, 0, 0, 0)) v (x, y, glon_error, glat_error) WHERE DISTANCE(ra, dec, x + glon_error, y + glat_error) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (0.1, 0)) v (l, b) WHERE CONTAINS(POINT(ra, dec), CIRCLE(POINT('ICRS', 45, 0), GREATEST(l, -ra))) = 1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
-- A coordinate keeps its frame in a LATERAL subquery, in USING, and in a select list without the other coordinate.
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462)) v (glon, glat), LATERAL (SELECT glon AS x, glat AS y) t WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462)) v (glon, glat), LATERAL (SELECT glon AS x) s, LATERAL (SELECT glat AS y) t WHERE DISTANCE(ra, dec, x, y) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462)) v (glon, glat) JOIN (VALUES (176.961291255641)) w (glon) USING (glon) WHERE DISTANCE(ra, dec, glon, -48.902644338462) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (SELECT 1 AS id, glon FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) s JOIN (SELECT 1 AS id, glat FROM (VALUES (176.961291255641, -48.902644338462)) v (glon, glat)) t USING (id) WHERE DISTANCE(ra, dec, glon + 0, glat + 0) <= 0.1
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
SELECT object_id FROM object, (VALUES (176.961291255641, -48.902644338462)) v (glon, glat), (VALUES (45, 0)) t (ra_icrs, dec_icrs) WHERE DISTANCE(ra, dec, 45, 0) <= 0.1 AND DISTANCE(glon, glat, ra_icrs + 0, dec_icrs + 0) < 1e-6
=SELECT object_id FROM object WHERE distance(ra, dec, 45, 0) <= 0.1
-- A derived unit passes through a subquery. Inside an aggregate, a name denotes the column and not an alias.
SELECT IN_UNIT(x, 'arcmin'), IN_UNIT(y, 'arcmin') FROM (SELECT MAX(ra) AS x, MAX(ra) - MIN(ra) AS y FROM object) t
=SELECT MAX(ra) * 60, (MAX(ra) - MIN(ra)) * 60 FROM object
SELECT IN_UNIT((SELECT MAX(ra) FROM object), 'arcmin')
=SELECT MAX(ra) * 60 FROM object
SELECT IN_UNIT(MAX(ra), 'rad') AS ra FROM object HAVING IN_UNIT(MAX(ra), 'deg') < 361
=SELECT RADIANS(MAX(ra)) FROM object
-- A coordinate keeps its frame through an alias of an alias, and when it is parsed from text.
SELECT COORDSYS(POINT(x, y)) FROM (SELECT l AS p, b AS q, p AS x, q AS y FROM (VALUES (1, 2)) v (l, b)) t
=SELECT 'GALACTIC'
SELECT COORDSYS(POINT(CAST(NULLIF(TRIM(l), '') AS DOUBLE), CAST(REPLACE(b, ',', '.') AS DOUBLE))) FROM (VALUES (' 1', '2,5')) v (l, b)
=SELECT 'GALACTIC'
SELECT COORDSYS(POINT(PERCENTILE_CONT(l, 0.5), PERCENTILE_DISC(b, 0.5))), COORDSYS(POINT(REGR_AVGY(l, ra), REGR_AVGX(ra, b))) FROM (VALUES (1, 2, 3)) v (l, b, ra)
=SELECT 'GALACTIC', 'GALACTIC'
-- A coordinate in another unit is converted to degrees exactly once.
SELECT COORD1(POINT(x, y)), COORD1(POINT(DEGREES(x), DEGREES(y))), COORD1(POINT(x * 180 / PI(), y)), COORD2(POINT(x, COALESCE(y, 0) + 0)), GALACTIC_B(x, y) FROM (SELECT IN_UNIT(ra, 'rad') AS x, RADIANS(dec) AS y FROM (SELECT COORD1(POINT('ICRS', 200, -30)) AS ra, -30 AS dec) s) t
=SELECT 200, 200, 200, -30, 32.464885622439
SELECT ROUND(COORD1(p), 7), ROUND(COORD2(p), 7), COORDSYS(p) FROM (SELECT CENTROID(CIRCLE('FK4 B1950.0', POINT('ICRS', 150.25, 12.5), 1)) AS p) t
=SELECT 149.5781525, 12.7408693, 'FK4'
SELECT COORDSYS(EPOCH_PROP_POS(glon, glat, 1, 1, 2000, 2016)) FROM (VALUES (1, 2)) v (glon, glat)
=SELECT 'GALACTIC'
-- A geometry's text is within the ranges of DALI.
SELECT POINT(-10, 20), CIRCLE(370, 20, 200), POLYGON(-1, 0, 1, 0, 0, 1), POINT(x, y), POINT(x, -y) FROM (VALUES (350, 100)) v (x, y)
=SELECT '350.0 20.0', '10.0 20.0 180.0', '359.0 0.0 1.0 0.0 0.0 1.0', '170.0 80.0', '170.0 -80.0'
