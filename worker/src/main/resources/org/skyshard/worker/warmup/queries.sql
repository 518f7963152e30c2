-- Together these use each common operator, function and aggregate, with selective and unselective filters.
SELECT COUNT(*), COUNT(x), SUM(x), AVG(t), MIN(x), MAX(t), SUM(bits), MAX(serial) FROM child;
SELECT COUNT(*), AVG(x), STDDEV(x), CORR(x, y) FROM child WHERE z < 0.1 AND flag;
SELECT COUNT(*) FROM child WHERE (x > y OR t >= 53000) AND NOT (small BETWEEN 5 AND 20) AND serial <> 7;
SELECT COUNT(*) FROM child WHERE x IS NULL OR label IN ('a', 'c') AND reference IN (1, 20, 300) OR small IS NULL;
SELECT label, COUNT(*), AVG(x), VAR_SAMP(y), MIN(y), MAX(x) FROM child WHERE BIT_AND(bits, 5) = 0 GROUP BY label;
SELECT label, small, SUM(x * z) / SUM(z), COUNT(*) FILTER (WHERE x / y > 3) FROM child GROUP BY label, small;
SELECT reference, COUNT(*), AVG(y), MIN(t), MAX(small) FROM child WHERE label = 'b' GROUP BY reference;
SELECT FLOOR(x / 10) AS bin, COUNT(*) FROM child WHERE x BETWEEN 0 AND 900 GROUP BY bin ORDER BY bin;
SELECT ROUND(LOG10(x), 1) AS u, FLOOR(5 * LN(y)) AS v, COUNT(*) FROM child WHERE x > 0 GROUP BY u, v;
SELECT CAST(t AS INTEGER) / 30 AS bin, SUM(CASE WHEN ABS(x - y) > 2 * y THEN 1 ELSE 0 END) FROM child GROUP BY bin;
SELECT ivo_healpix_index(9, ra, dec) AS cell, COUNT(*), AVG(z) FROM child WHERE z > 0.3 GROUP BY cell;
SELECT serial / 700 AS bin, STDDEV(x), STDDEV(x / y), CORR(x, t), COVAR_POP(t, y) FROM child WHERE z < 0.8 GROUP BY bin;
SELECT small, AVG(x / y), STDDEV(z) FROM child WHERE flag GROUP BY small;
SELECT SUM(SQRT(y) + POWER(z, 2) - EXP(-z)), MAX(POWER(y, z)), AVG(COS(RADIANS(dec)) * SIN(ra)) FROM child WHERE z > 0.6;
SELECT SUM(CASE WHEN flag THEN x ELSE -y END), AVG(COALESCE(x, z)), MIN(GREATEST(x, y)), COUNT(NULLIF(bits, 0)) FROM child;
SELECT TOP 100 serial, id, x, label FROM child WHERE bits = 0 ORDER BY x DESC, serial;
SELECT TOP 20 serial, x / y AS ratio FROM child WHERE small < 100 ORDER BY ratio;
SELECT * FROM child WHERE z < 0.02;
SELECT label, MEDIAN(x), PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY y) FROM child WHERE z < 0.3 GROUP BY label;
SELECT label, COUNT(DISTINCT reference) FROM child WHERE z > 0.8 GROUP BY label;
SELECT id, COUNT(*), AVG(x), STDDEV(x), MAX(t) - MIN(t) FROM child GROUP BY id HAVING COUNT(*) > 40;
SELECT TOP 50 id, SUM(x / (y * y)) / SUM(1 / (y * y)) AS mean FROM child WHERE label <> 'a' GROUP BY id ORDER BY mean DESC;
SELECT id, label, MAX(x) - MIN(x), REGR_SLOPE(x, t) FROM child WHERE bits = 0 GROUP BY id, label HAVING COUNT(x) > 9;
SELECT id, MEDIAN(x), COUNT(DISTINCT label) FROM child WHERE flag GROUP BY id HAVING MEDIAN(x) > 900;
SELECT COUNT(*), MAX(step) FROM (SELECT x - LAG(x) OVER (PARTITION BY id ORDER BY t) AS step FROM child) AS w WHERE step > 5;
SELECT AVG(x), AVG(mean) FROM (
  SELECT x, ROW_NUMBER() OVER (PARTITION BY id, label ORDER BY x DESC) AS n, AVG(x) OVER (PARTITION BY id, label) AS mean
  FROM child WHERE z < 0.4) AS w WHERE n = 1;
SELECT MAX(mean) FROM (
  SELECT AVG(x) OVER (PARTITION BY id ORDER BY t ROWS 3 PRECEDING) AS mean FROM child WHERE label = 'c') AS w;
SELECT c.label, COUNT(*), AVG(c.x - p.x), STDDEV(c.y / p.y) FROM parent p JOIN child c USING (id) WHERE p.z < 0.7 GROUP BY c.label;
SELECT FLOOR(LOG10(p.y) * 4) AS bin, COUNT(*), MAX(DISTANCE(p.ra, p.dec, c.ra, c.dec))
  FROM parent p JOIN child c USING (id) WHERE c.z < 0.2 AND p.flag GROUP BY bin;
SELECT p.id, p.x, AVG(c.x) FROM parent p JOIN child c USING (id) WHERE p.z < 0.1 AND c.x > p.x GROUP BY p.id, p.x;
SELECT COUNT(*) FROM parent p WHERE EXISTS (SELECT 1 FROM child c WHERE c.id = p.id AND c.z > 0.9);
SELECT d.label, COUNT(*), AVG(c.x * d.z) FROM child c JOIN dimension d ON c.reference = d.id WHERE d.z < 0.5 GROUP BY d.label;
SELECT FLOOR(d.z * 10) AS bin, c.label, SUM(c.y) FROM child c JOIN dimension d ON c.reference = d.id GROUP BY bin, c.label;
SELECT p.flag, COUNT(*) FROM parent p JOIN child c USING (id) JOIN dimension d ON c.reference = d.id WHERE d.y > p.y GROUP BY p.flag;
SELECT a.id, b.id, DISTANCE(a.ra, a.dec, b.ra, b.dec) FROM parent a JOIN parent b
  ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.003 WHERE a.id < b.id;
SELECT COUNT(*), AVG(ABS(a.x - b.x)) FROM parent a JOIN parent b
  ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.01 WHERE a.id <> b.id AND a.z < 0.5 AND b.flag
