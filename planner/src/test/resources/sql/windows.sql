SELECT detection_id, ROW_NUMBER() OVER w, flux - LAG(flux) OVER w, LEAD(flux, 2, 0) OVER w, AVG(flux) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM detection WINDOW w AS (PARTITION BY object_id ORDER BY mjd)
SELECT object_id, MAX(step) FROM (SELECT object_id, mjd - LAG(mjd) OVER (PARTITION BY object_id, band ORDER BY mjd) AS step FROM detection) s GROUP BY object_id
SELECT MEDIAN(step), COUNT(DISTINCT FLOOR(step)) FROM (SELECT mjd - LAG(mjd) OVER (PARTITION BY object_id ORDER BY mjd) AS step FROM detection) s
SELECT * FROM (SELECT object_id, band, RANK() OVER (PARTITION BY object_id ORDER BY flux DESC) AS r FROM detection) s WHERE r = 1 AND band = 'g' AND object_id > 1152921504606847100
SELECT object_id, DENSE_RANK() OVER (PARTITION BY class ORDER BY tract DESC NULLS FIRST), PERCENT_RANK() OVER (ORDER BY flux), CUME_DIST() OVER (ORDER BY flux), NTILE(7) OVER (ORDER BY object_id), SUM(flux) OVER () FROM object
SELECT object_id, COUNT(*) OVER (ORDER BY tract RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING), SUM(flags) OVER (ORDER BY flux DESC RANGE 10 PRECEDING), COUNT(*) OVER (ORDER BY tract RANGE BETWEEN 1.5 PRECEDING AND CURRENT ROW) FROM object
= SELECT object_id, COUNT(*) OVER (ORDER BY tract RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING), SUM(flags) OVER (ORDER BY flux DESC RANGE 10 PRECEDING), COUNT(*) OVER (ORDER BY tract RANGE 1 PRECEDING) FROM object
SELECT object_id, COUNT(*) OVER (ORDER BY tract GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES), MIN(flux) OVER (ORDER BY object_id ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW) FROM object
SELECT detection_id, FIRST_VALUE(flux) OVER w, LAST_VALUE(band) OVER w, NTH_VALUE(mjd, 2) OVER w, LAG(flux, -1) OVER w, LAG(flux) IGNORE NULLS OVER w FROM detection WINDOW w AS (PARTITION BY visit_id ORDER BY mjd)
= SELECT detection_id, FIRST_VALUE(flux) OVER w, LAST_VALUE(band) OVER w, NTH_VALUE(mjd, 2) OVER w, LEAD(flux) OVER w, LAG(flux IGNORE NULLS) OVER w FROM detection WINDOW w AS (PARTITION BY visit_id ORDER BY mjd)
SELECT detection_id, MEDIAN(flux) OVER (PARTITION BY object_id), COUNT(DISTINCT band) OVER (PARTITION BY object_id), SUM(flux) FILTER (WHERE band = 'g') OVER (PARTITION BY visit_id % 3) FROM detection
SELECT class, tract, SUM(COUNT(*)) OVER (PARTITION BY class ORDER BY tract), RANK() OVER (ORDER BY COUNT(*) DESC) FROM object GROUP BY class, tract HAVING COUNT(*) > 2
SELECT object_id FROM object QUALIFY ROW_NUMBER() OVER (PARTITION BY tract ORDER BY flux, object_id) <= 2 ORDER BY RANK() OVER (ORDER BY object_id DESC) LIMIT 5
SELECT d.detection_id, d.flux - AVG(d.flux) OVER (PARTITION BY o.object_id), v.band FROM object o JOIN detection d USING (object_id) JOIN visit v USING (visit_id)
SELECT DISTINCT band, MAX(airmass) OVER (PARTITION BY band) - (SELECT MIN(airmass) FROM visit) FROM visit
SELECT object_id, LAST_VALUE(flux IGNORE NULLS) OVER (ORDER BY object_id), SUM(flags) OVER (ORDER BY object_id ROWS (1 + 1) PRECEDING) FROM object
-- Frames wide enough for the sliding algorithm.
SELECT object_id, MEDIAN(flux) OVER w, COUNT(DISTINCT tract) FILTER (WHERE flags = 1) OVER w, QUANTILE_DISC(class, 0.4) OVER w, MEDIAN(DISTINCT tract) OVER w FROM object WINDOW w AS (ORDER BY object_id ROWS BETWEEN 60 PRECEDING AND 20 FOLLOWING)
SELECT object_id, MEDIAN(flags) OVER w, COUNT(DISTINCT FLOOR(flux)) OVER w FROM object WINDOW w AS (PARTITION BY is_primary ORDER BY tract RANGE BETWEEN 3 PRECEDING AND 1 FOLLOWING EXCLUDE TIES)
SELECT object_id, MEDIAN(flux) OVER (ORDER BY object_id ROWS BETWEEN 5 FOLLOWING AND UNBOUNDED FOLLOWING), COUNT(DISTINCT dec * 0) OVER (ORDER BY tract) FROM object
-- Rank limits, which units apply before the exchange.
SELECT * FROM (SELECT object_id, RANK() OVER w AS r, DENSE_RANK() OVER w FROM object WINDOW w AS (PARTITION BY class ORDER BY tract DESC)) t WHERE r < 20
SELECT * FROM (SELECT detection_id, ROW_NUMBER() OVER (ORDER BY flux, detection_id) AS r FROM detection) t WHERE r = 4
SELECT * FROM (SELECT object_id, RANK() OVER w AS r, CUME_DIST() OVER w FROM object WINDOW w AS (ORDER BY flux)) t WHERE r <= 3
WITH t AS (SELECT object_id, DENSE_RANK() OVER (ORDER BY tract) AS r FROM object) SELECT * FROM t WHERE r <= 2 UNION ALL SELECT * FROM t
SELECT object_id, LAG(flux, flags - 3) OVER w, LEAD(class, flags, 'none') OVER w, LAG(flags, tract) OVER w FROM object WINDOW w AS (PARTITION BY is_primary ORDER BY object_id)
-- Ranks over several ranges, rank limits with ties, and aggregates of whole partitions.
SELECT detection_id, NTILE(7) OVER w, NTILE(5000) OVER w, ROW_NUMBER() OVER w FROM detection WINDOW w AS (ORDER BY flux DESC, detection_id)
SELECT object_id, RANK() OVER w, PERCENT_RANK() OVER w, CUME_DIST() OVER w FROM object WINDOW w AS (PARTITION BY class ORDER BY tract NULLS FIRST)
SELECT object_id FROM object QUALIFY DENSE_RANK() OVER (PARTITION BY class ORDER BY tract DESC, flags) <= 9
SELECT detection_id FROM detection QUALIFY RANK() OVER (PARTITION BY visit_id ORDER BY band, flux) <= 2
SELECT object_id, flux - AVG(flux) OVER w, COUNT(DISTINCT tract) OVER w FROM object WINDOW w AS (PARTITION BY class)
SELECT detection_id, LAG(flux, 3) OVER w, SUM(flux) OVER w, DENSE_RANK() OVER (ORDER BY visit_id) FROM detection WINDOW w AS (ORDER BY mjd DESC)
SELECT object_id, LAG(ra) OVER (ORDER BY object_id, object_id DESC) FROM object
SELECT detection_id, BIT_XOR(visit_id) OVER w, BIT_AND(visit_id) OVER w, ARG_MIN(band, SIN(detection_id)) OVER w FROM detection WINDOW w AS (PARTITION BY object_id ORDER BY detection_id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW)
SELECT detection_id, BIT_XOR(visit_id) OVER (ORDER BY detection_id), BIT_XOR(detection_id) OVER w, ARG_MAX(flux, SIN(detection_id)) OVER w, BIT_OR(visit_id) OVER (PARTITION BY band) FROM detection WINDOW w AS (ORDER BY detection_id ROWS 300 PRECEDING)
-- Running aggregates, bounded frames and mixed calls over several ranges.
SELECT detection_id, SUM(flux) OVER w, AVG(flux) OVER w, COUNT(*) FILTER (WHERE band = 'r') OVER w, MAX(band) OVER w, VAR_SAMP(mjd * 2) OVER w FROM detection WINDOW w AS (ORDER BY visit_id DESC)
SELECT object_id, SUM(COALESCE(flags, 1)) OVER w, MIN(flux) OVER w, SUM(1) OVER w FROM object WINDOW w AS (PARTITION BY class ORDER BY tract NULLS FIRST, object_id ROWS UNBOUNDED PRECEDING)
SELECT object_id, LAG(flux, 40) OVER w, LEAD(class, 2, 'none') OVER w, SUM(flux) OVER (w ROWS BETWEEN 3 FOLLOWING AND 70 FOLLOWING) FROM object WINDOW w AS (PARTITION BY is_primary ORDER BY tract DESC, object_id)
SELECT COUNT(DISTINCT previous), COUNT(previous) FROM (SELECT LAG(detection_id) OVER (ORDER BY visit_id) previous FROM detection) t
SELECT object_id, RANK() OVER w, DENSE_RANK() OVER w, SUM(flux) OVER w, LAG(ra) OVER w FROM object WINDOW w AS (ORDER BY tract, object_id)
SELECT object_id, ROW_NUMBER() OVER (), LAG(ra) OVER (), NTILE(7) OVER (), FIRST_VALUE(ra) OVER (), LAST_VALUE(ra) OVER (), SUM(flags) OVER (), RANK() OVER (), SUM(flags) OVER (ROWS 2 PRECEDING), LEAD(ra) OVER (PARTITION BY class) FROM (SELECT * FROM object ORDER BY ra DESC) t WHERE flags > 0
=SELECT object_id, ROW_NUMBER() OVER w, LAG(ra) OVER w, NTILE(7) OVER w, MAX(ra) OVER (), MIN(ra) OVER (), SUM(flags) OVER (), 1, SUM(flags) OVER (ORDER BY ra DESC ROWS 2 PRECEDING), LEAD(ra) OVER (PARTITION BY class ORDER BY ra DESC) FROM object WHERE flags > 0 WINDOW w AS (ORDER BY ra DESC)
SELECT 1 AS one, class, SUM(1) OVER () FROM object GROUP BY ROLLUP (class, one)
=SELECT one, class, COUNT(*) OVER () FROM (SELECT 1 AS one, class FROM object) GROUP BY ROLLUP (class, one)
-- A key of PARTITION BY may start with a subquery.
SELECT visit_id, SUM(visit_id) OVER (PARTITION BY (SELECT MAX(flags) FROM object WHERE flags < visit_id) + 1), COUNT(*) OVER (PARTITION BY band, NOT EXISTS (SELECT 1 FROM object WHERE flags = visit_id), ((SELECT 1)) ORDER BY visit_id) FROM visit
-- A RANGE frame on a duration has the rows at its boundary.
SELECT id, COUNT(*) OVER (ORDER BY TIMESTAMP_TO_MJD(t) RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND INTERVAL '1' HOUR FOLLOWING), COUNT(*) OVER (ORDER BY t - DATE '2024-01-01' DESC RANGE INTERVAL '2' HOUR PRECEDING), COUNT(*) OVER (ORDER BY TIMESTAMP_TO_MJD(t) RANGE 0.125 PRECEDING) FROM (SELECT visit_id AS id, TIMESTAMP '2024-01-01 01:10:00' + visit_id * INTERVAL '1' HOUR AS t FROM visit)
= SELECT visit_id, COUNT(*) OVER (ORDER BY visit_id RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), COUNT(*) OVER (ORDER BY visit_id DESC RANGE 2 PRECEDING), COUNT(*) OVER (ORDER BY visit_id RANGE 3 PRECEDING) FROM visit
SELECT MIN(id), SUM(COUNT(*)) OVER (ORDER BY TIMESTAMP_TO_MJD(t) RANGE 0.125 PRECEDING) FROM (SELECT visit_id AS id, TIMESTAMP '2024-01-01 01:10:00' + visit_id * INTERVAL '1' HOUR AS t FROM visit) GROUP BY TIMESTAMP_TO_MJD(t)
= SELECT visit_id, COUNT(*) OVER (ORDER BY visit_id RANGE 3 PRECEDING) FROM visit
SELECT id, COUNT(*) OVER (ORDER BY jd RANGE INTERVAL '10' MINUTE PRECEDING) = COUNT(*) OVER (ORDER BY jd RANGE (10 / 1440.0) PRECEDING) FROM (SELECT visit_id AS id, 2460310.5 + visit_id * 10 / 1440.0 AS jd FROM visit)
= SELECT visit_id, TRUE FROM visit
-- A duration in seconds is an ordinary number.
SELECT id, COUNT(*) OVER (ORDER BY (t - DATE '2000-01-01') * 86400 RANGE 5400 PRECEDING), COUNT(*) OVER (ORDER BY TIMESTAMP_TO_MJD(t) RANGE 1e30 PRECEDING) FROM (SELECT visit_id AS id, TIMESTAMP '2024-01-01 01:10:00' + visit_id * INTERVAL '1' HOUR AS t FROM visit)
= SELECT visit_id, COUNT(*) OVER (ORDER BY visit_id RANGE 1 PRECEDING), COUNT(*) OVER (ORDER BY visit_id) FROM visit
SELECT object_id, MAD(ra) OVER (PARTITION BY class), MAD(ra) OVER (ORDER BY object_id ROWS 50 PRECEDING), MAD(ra) OVER (ORDER BY object_id), SKEWNESS(flux) OVER (ORDER BY object_id ROWS BETWEEN 40 PRECEDING AND 40 FOLLOWING) FROM object
SELECT object_id, INVERSE_VARIANCE_AVG(flux, 2) OVER (ORDER BY object_id), REDUCED_CHI2(flux, 1) OVER (ORDER BY object_id) FROM object
= SELECT object_id, AVG(flux) OVER (ORDER BY object_id), VAR_SAMP(flux) OVER (ORDER BY object_id) FROM object
