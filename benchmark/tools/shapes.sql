-- visit_bins
SELECT v.band, FLOOR(v.seeing * 12) b, COUNT(*) n, AVG(d.psf_fwhm) a FROM detection d JOIN visit v ON v.visit_id =
d.visit_id WHERE v.airmass < 1.5 GROUP BY 1, 2;

-- visit_case
SELECT v.band, CASE WHEN v.seeing < 0.7 THEN 'good' WHEN v.seeing < 1.0 THEN 'fair' ELSE 'poor' END q, ROUND(v.airmass,
1) x, COUNT(*) n, AVG(d.psf_flux / d.psf_flux_err) a, STDDEV_SAMP(d.sky_background) s FROM detection d JOIN visit v ON
v.visit_id = d.visit_id GROUP BY 1, 2, 3;

-- visit_keys
SELECT v.visit_id, v.band, v.mjd, v.seeing, COUNT(*) n, AVG(d.psf_fwhm) a FROM detection d JOIN visit v ON v.visit_id =
d.visit_id WHERE d.flags = 0 GROUP BY 1, 2, 3, 4 ORDER BY n DESC, 1 LIMIT 100;

-- visit_max
SELECT d.visit_id, MAX(v.band) b, MAX(v.seeing) s, MIN(v.mjd) m, COUNT(*) n, AVG(d.psf_fwhm) a FROM detection d JOIN
visit v ON v.visit_id = d.visit_id GROUP BY 1 ORDER BY n DESC, 1 LIMIT 100;

-- visit_nights
SELECT FLOOR(v.mjd) night, v.band, COUNT(DISTINCT v.visit_id) nv, COUNT(*) n, AVG(v.seeing) s, MAX(v.airmass) x,
AVG(d.sky_background) k FROM detection d JOIN visit v ON v.visit_id = d.visit_id GROUP BY 1, 2;

-- visit_distinct
SELECT v.band, COUNT(DISTINCT d.visit_id) nv, COUNT(*) n, SUM(v.exposure_time) e FROM detection d JOIN visit v ON
v.visit_id = d.visit_id WHERE d.psf_flux > 3 * d.psf_flux_err GROUP BY 1;

-- visit_ratio
SELECT v.band, d.detector, AVG(d.psf_fwhm / v.seeing) a, COUNT(*) n FROM detection d JOIN visit v ON v.visit_id =
d.visit_id GROUP BY 1, 2;

-- in_top
SELECT detector, COUNT(*) n, AVG(psf_flux) a FROM detection WHERE visit_id IN (SELECT visit_id FROM visit ORDER BY
seeing, visit_id LIMIT 4000) GROUP BY 1;

-- in_correlated
SELECT object_id, COUNT(*) n FROM detection WHERE visit_id IN (SELECT visit_id FROM visit v WHERE seeing < (SELECT
AVG(seeing) FROM visit w WHERE w.band = v.band)) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50;

-- in_case
SELECT band, SUM(CASE WHEN visit_id IN (SELECT visit_id FROM visit WHERE seeing < 0.8) THEN 1 ELSE 0 END) n FROM
detection GROUP BY 1;

-- join_means
SELECT d.band, COUNT(*) n FROM detection d JOIN (SELECT visit_id, AVG(psf_fwhm) m, STDDEV_SAMP(psf_fwhm) s FROM
detection GROUP BY 1) t ON t.visit_id = d.visit_id WHERE d.psf_fwhm > t.m + 2 * t.s GROUP BY 1;

-- join_band
SELECT d.band, COUNT(*) n FROM detection d JOIN (SELECT band, AVG(seeing) m FROM visit GROUP BY 1) t ON t.band = d.band
WHERE d.psf_fwhm > t.m GROUP BY 1;

-- object_keys
SELECT o.object_id, o.object_class, o.ra, o.dec, COUNT(*) n, STDDEV_SAMP(d.psf_flux) s FROM detection d JOIN object o ON
o.object_id = d.object_id GROUP BY 1, 2, 3, 4 HAVING COUNT(*) > 20 ORDER BY n DESC, 1 LIMIT 100;

-- object_band
SELECT c, COUNT(*) n, AVG(s) s, AVG(z) z FROM (SELECT o.object_id, o.object_class c, o.photo_z z, d.band,
STDDEV_SAMP(d.psf_flux) s FROM detection d JOIN object o ON o.object_id = d.object_id GROUP BY 1, 2, 3, 4) t GROUP BY 1;

-- min_string
SELECT detector, MIN(band) a, MAX(band) b FROM detection GROUP BY 1;

-- visit_detector
SELECT visit_id, detector, COUNT(*) n, AVG(psf_fwhm) a, STDDEV_SAMP(sky_background) s FROM detection GROUP BY 1, 2 ORDER
BY n DESC, 1, 2 LIMIT 100;

-- count_distinct
SELECT COUNT(DISTINCT detection_id) n FROM detection;

-- visit_median
SELECT visit_id, MEDIAN(psf_fwhm) a FROM detection GROUP BY 1 ORDER BY a DESC, 1 LIMIT 100;

-- distinct_objects
SELECT visit_id, COUNT(DISTINCT object_id) n FROM detection GROUP BY 1 ORDER BY n DESC, 1 LIMIT 100;

-- distinct_visits
SELECT detector, COUNT(DISTINCT visit_id) n, COUNT(*) c FROM detection GROUP BY 1;

-- over_visit
SELECT COUNT(*) n FROM (SELECT psf_fwhm - AVG(psf_fwhm) OVER (PARTITION BY visit_id) r FROM detection) t WHERE r > 0.05;

-- over_all
SELECT COUNT(*) n FROM (SELECT psf_fwhm / AVG(psf_fwhm) OVER () r FROM detection WHERE band = 'r') t WHERE r > 1.2;

-- rank_limit
SELECT COUNT(*) n, AVG(psf_flux) a FROM (SELECT psf_flux, ROW_NUMBER() OVER (PARTITION BY visit_id ORDER BY psf_flux
DESC) r FROM detection) t WHERE r <= 3;

-- lag_visit
SELECT AVG(g) a FROM (SELECT x - LAG(x) OVER (PARTITION BY visit_id ORDER BY x) g FROM detection WHERE band = 'r') t;

-- ntile
SELECT q, COUNT(*) n, AVG(psf_flux) a FROM (SELECT psf_flux, NTILE(10) OVER (ORDER BY psf_flux) q FROM detection WHERE
band = 'r') t GROUP BY 1;

-- percent_rank
SELECT band, COUNT(*) n FROM (SELECT band, PERCENT_RANK() OVER (PARTITION BY band ORDER BY psf_flux) p FROM detection
WHERE detector < 40) t WHERE p > 0.9 GROUP BY 1;

-- running_sum
SELECT MAX(s) m FROM (SELECT SUM(psf_fwhm) OVER (ORDER BY detection_id) s FROM detection WHERE band = 'g') t;

-- lag_all
SELECT MAX(g) m FROM (SELECT ra - LAG(ra) OVER (ORDER BY ra) g FROM detection WHERE band = 'g') t;

-- lag_band
SELECT AVG(g) FROM (SELECT ra - LAG(ra) OVER (PARTITION BY object_class ORDER BY ra) g FROM object) t;

-- tract_rank
SELECT AVG(r*ebv) FROM (SELECT ebv, RANK() OVER (PARTITION BY tract ORDER BY r_psf_flux) r FROM object) t;

-- best_class
SELECT * FROM (SELECT object_id, ROW_NUMBER() OVER (PARTITION BY tract ORDER BY r_psf_flux DESC) r FROM object) t WHERE
r=1;

-- median_tract
SELECT tract, MEDIAN(r_psf_flux) FROM object GROUP BY 1;

-- dense_rank
SELECT MAX(r) FROM (SELECT DENSE_RANK() OVER (ORDER BY psf_flux) r FROM detection WHERE band='r') t;

-- name_group
SELECT band || CAST(visit_id AS VARCHAR) k, COUNT(*) n FROM detection GROUP BY 1;

-- name_join
SELECT COUNT(*) FROM object a JOIN object b ON CAST(a.object_id AS VARCHAR) = CAST(b.object_id + 0 AS VARCHAR) WHERE
a.flags <> 0;

-- id_like
SELECT COUNT(*) FROM detection WHERE CAST(detection_id AS VARCHAR) LIKE '%777%';

-- sort_all
SELECT object_id, r_psf_flux FROM object ORDER BY r_psf_flux;

-- top_small
SELECT * FROM detection ORDER BY psf_flux DESC LIMIT 20;

-- top_obj
SELECT * FROM object ORDER BY r_psf_flux DESC LIMIT 20;

-- cube_det
SELECT band, detector, flags, COUNT(*), AVG(psf_flux) FROM detection GROUP BY CUBE(band, detector, flags);

-- in_other
SELECT COUNT(*) FROM detection WHERE detection_id + 1 IN (SELECT detection_id FROM detection WHERE flags<>0);
