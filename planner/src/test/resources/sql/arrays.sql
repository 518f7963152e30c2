SELECT ARRAY[1, 2][2], ARRAY[1, 2][0], ARRAY[1, 2][-1], ARRAY[1, 2.5][1] + 1, ARRAY['a', NULL][2], -ARRAY[3][1], CARDINALITY(ARRAY[]), CARDINALITY(NULL)
= SELECT 2, NULL, NULL, 2.0::DOUBLE, NULL, -3, 0, NULL
SELECT CAST(ARRAY[1.5, NULL] AS VARCHAR), CAST(ARRAY['a,b', 'null', NULL, ''] AS VARCHAR), CAST(CAST('[1, null, 3]' AS REAL[]) AS VARCHAR), '[1. 2.5]'::DOUBLE PRECISION[]::VARCHAR
= SELECT '[1.5, null]', '["a,b", "null", null, ""]', '[1.0, null, 3.0]', '[1.0, 2.5]'
SELECT CAST('["a,b", c d, null]' AS VARCHAR[]) = ARRAY['a,b', 'c d', NULL], ARRAY[0.0] = ARRAY[-0.0], ARRAY[1] = ARRAY[1.0], ARRAY[1] <> ARRAY[1, 1], CAST(ARRAY[2.5] AS SMALLINT[])[1]
= SELECT TRUE, TRUE, TRUE, TRUE, 2
SELECT ARRAY_SUM(ARRAY[1e300, 1, -1e300]), ARRAY_AVG(ARRAY[TRUE, FALSE]), ARRAY_MIN(ARRAY[]), ARRAY_CONTAINS(ARRAY[1, NULL], 1.5), ARRAY_CONTAINS(ARRAY[1], NULL)
= SELECT 1.0::DOUBLE, 0.5::DOUBLE, NULL, FALSE, NULL
SELECT object_id, ARRAY[flux, ra, flags][MOD(ABS(object_id), 5)], ARRAY_MAX(ARRAY[flux, ra]), ARRAY_MIN(ARRAY[class, 'm']), ARRAY[flags > 1, flags < 3][flags & 1 + 2], CAST(ARRAY[ra, flags] AS BIGINT[])[2] FROM object
= SELECT object_id, [flux, ra, flags][MOD(ABS(object_id), 5)], GREATEST(flux, ra), LEAST(class, 'm'), [flags > 1, flags < 3][flags & 3], flags FROM object
SELECT * FROM UNNEST(ARRAY[1, 2, 3], ARRAY['a'], NULL) WITH ORDINALITY AS u(x, y, z, n)
= VALUES (1, 'a', NULL, 1), (2, NULL, NULL, 2), (3, NULL, NULL, 3)
SELECT x FROM UNNEST((SELECT ARRAY_AGG(DISTINCT class) FROM object)) AS x
= SELECT DISTINCT class FROM object
SELECT object_id, t, f FROM (SELECT object_id, ARRAY_AGG(mjd) AS times, ARRAY_AGG(flux) AS fluxes FROM detection GROUP BY object_id) AS c CROSS JOIN UNNEST(times, fluxes) AS u(t, f)
= SELECT object_id, mjd, flux FROM detection
SELECT band, ARRAY_AGG(flux ORDER BY mjd DESC, flux)[1], CARDINALITY(ARRAY_AGG(flux) FILTER (WHERE flux > 0)) FROM detection GROUP BY ROLLUP (band)
= SELECT band, ARRAY_AGG(flux ORDER BY mjd DESC, flux)[1], LEN(ARRAY_AGG(flux) FILTER (WHERE flux > 0)) FROM detection GROUP BY ROLLUP (band)
SELECT ARRAY_AGG(flux) IS NULL FROM object WHERE FALSE
SELECT COUNT(*), SUM(x), SUM(y) FROM object, UNNEST(ARRAY[flags, tract]) AS u(x), LATERAL UNNEST(ARRAY[x, 1]) AS v(y) WHERE flags > 1 AND y > 0
SELECT o.object_id, COUNT(*), SUM(x) FROM object AS o CROSS JOIN UNNEST(ARRAY[1, o.flags]) AS u(x) JOIN detection AS d ON d.object_id = o.object_id GROUP BY 1
SELECT object_id, x, ROW_NUMBER() OVER (PARTITION BY object_id ORDER BY x) FROM object, UNNEST(ARRAY[ra, ra - 1]) AS u(x)
SELECT object_id, x FROM object LEFT JOIN UNNEST(ARRAY[flags, 0]) AS u(x) ON x > 2
= SELECT object_id, CASE WHEN flags > 2 THEN flags END FROM object
SELECT object_id FROM object WHERE EXISTS (SELECT * FROM UNNEST(ARRAY[flags, tract]) AS u(x) WHERE x = 3)
SELECT COUNT(*) FROM (SELECT DISTINCT ARRAY[flux * 0] FROM object) AS s
= SELECT COUNT(*) FROM (SELECT DISTINCT flux * 0 FROM object) AS s
SELECT a[1] IS NULL, COUNT(*), COUNT(DISTINCT a) FROM (SELECT ARRAY[flux * 0] AS a FROM object) AS s GROUP BY a
= SELECT flux IS NULL, COUNT(*), 1 FROM object GROUP BY 1
SELECT COUNT(*) FROM (SELECT ARRAY[0.0] UNION SELECT ARRAY[-0.0] UNION SELECT ARRAY[0]) AS s
= SELECT 1
SELECT array, unnest, ordinality FROM (SELECT 1 AS array, 2 AS unnest, 3 AS ordinality) AS s
= SELECT 1, 2, 3
SELECT CARDINALITY(COALESCE(ARRAY_AGG(class) FILTER (WHERE FALSE), ARRAY[]) || ARRAY[NULL]), CARDINALITY(ARRAY[]::TIMESTAMP[]) FROM object
= SELECT 1, 0
SELECT k, x, y, n FROM (VALUES (1, ARRAY[5, NULL], ARRAY[7]), (2, ARRAY[], NULL), (3, NULL, NULL), (4, NULL, ARRAY[8])) AS v(k, a, b) LEFT JOIN UNNEST(a, b) WITH ORDINALITY AS u(x, y, n) ON TRUE
= VALUES (1, 5, 7, 1), (1, NULL, NULL, 2), (2, NULL, NULL, NULL), (3, NULL, NULL, NULL), (4, NULL, 8, 1)
