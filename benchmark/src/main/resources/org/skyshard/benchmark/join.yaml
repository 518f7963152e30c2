# Joins of detection with object and visit, and neighbor joins. See object.yaml.
- name: class_variability
  group: OBJECT_JOIN
  sql: >-
    SELECT o.object_id, COUNT(*) AS n, STDDEV_SAMP(d.psf_flux) AS scatter FROM object AS o
    JOIN detection AS d ON d.object_id = o.object_id
    WHERE o.object_class = 'qso' AND d.band = '${band}' AND d.psf_flux > ${real -100 50}
    GROUP BY o.object_id HAVING COUNT(*) > ${int 8 20}
- name: flux_residuals
  group: OBJECT_JOIN
  sql: >-
    SELECT FLOOR(MAG(o.${band}_psf_flux) * ${int 1 4}) AS bin, COUNT(*) AS n,
    AVG((d.psf_flux - o.${band}_psf_flux) / d.psf_flux_err) AS mean_pull,
    STDDEV_POP((d.psf_flux - o.${band}_psf_flux) / d.psf_flux_err) AS pull_scatter
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id WHERE d.band = '${band}' AND o.is_primary GROUP BY 1
- name: flares
  group: OBJECT_JOIN
  sql: >-
    SELECT TOP ${int 100 1000} d.detection_id, o.object_id, d.mjd, d.psf_flux / o.r_psf_flux AS ratio
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id
    WHERE o.object_class = 'star' AND o.r_psf_flux > ${real 300 1500} AND d.flags = 0 AND d.psf_flux > 0
    ORDER BY ratio DESC, d.detection_id
- name: class_band_summary
  group: OBJECT_JOIN
  sql: >-
    SELECT o.object_class, d.band, COUNT(*) AS n,
    SUM(d.psf_flux / (d.psf_flux_err * d.psf_flux_err)) / SUM(1 / (d.psf_flux_err * d.psf_flux_err)) AS mean_flux
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id
    WHERE o.ebv < ${real 0.05 0.5} AND d.psf_fwhm < ${real 0.8 1.3} GROUP BY o.object_class, d.band
- name: astrometric_scatter
  group: OBJECT_JOIN
  sql: >-
    SELECT d.detector, COUNT(*) AS n, AVG(ABS(d.dec - o.dec)) * 3600 AS mean_offset
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id
    WHERE o.extendedness < 0.5 AND o.${band}_psf_flux / o.${band}_psf_flux_err > ${real 15 50} GROUP BY d.detector
- name: coverage_map
  group: OBJECT_JOIN
  sql: >-
    SELECT ivo_healpix_index(${int 3 6}, o.ra, o.dec) AS cell, COUNT(*) AS n, AVG(d.psf_fwhm) AS mean_fwhm
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id
    WHERE d.mjd BETWEEN ${real 60800 62000} AND ${real 62500 64450} AND d.band = '${band}' GROUP BY 1
- name: colour_selected_amplitudes
  group: OBJECT_JOIN
  sql: >-
    SELECT TOP ${int 100 500} o.object_id, (MAX(d.psf_flux) - MIN(d.psf_flux)) / AVG(d.psf_flux_err) AS amplitude
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id
    WHERE MAG(o.${b1}_psf_flux) - MAG(o.${b2}_psf_flux) BETWEEN ${real -0.2 0.1} AND ${real 0.3 0.7}
    AND o.detection_count > ${int 10 40} AND d.psf_flux_err > 0 GROUP BY o.object_id ORDER BY amplitude DESC, o.object_id
- name: flagged_fraction
  group: OBJECT_JOIN
  set: HELD_OUT
  sql: >-
    SELECT o.tract, SUM(CASE WHEN BIT_AND(d.flags, ${int 1 255}) <> 0 THEN 1 ELSE 0 END) AS flagged, COUNT(*) AS n
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id
    WHERE o.flags = 0 AND d.sky_background > ${real 300 600} GROUP BY o.tract
- name: supernova_hosts
  group: OBJECT_JOIN
  set: HELD_OUT
  sql: >-
    SELECT FLOOR(photo_z * ${int 5 20}) AS bin, COUNT(*) AS hosts FROM object
    WHERE object_class = 'galaxy' AND object_id IN (SELECT object_id FROM detection
    WHERE psf_flux > ${real 8 20} * psf_flux_err AND mjd < ${real 61500 63000}) GROUP BY 1
- name: variability_by_colour
  group: OBJECT_JOIN
  set: HELD_OUT
  sql: >-
    SELECT FLOOR((MAG(o.${b1}_model_flux) - MAG(o.${b2}_model_flux)) * ${int 4 10}) AS bin, COUNT(*) AS objects,
    AVG(s.variance) AS mean_variance FROM (SELECT object_id, VAR_POP(ap_flux / ap_flux_err) AS variance FROM detection
    WHERE psf_fwhm < ${real 0.9 1.2} GROUP BY object_id HAVING COUNT(ap_flux) > ${int 5 20}) AS s
    JOIN object AS o ON o.object_id = s.object_id GROUP BY 1
- name: seeing_dependence
  group: VISIT_JOIN
  sql: >-
    SELECT v.band, FLOOR(v.seeing * ${int 5 20}) AS bin, COUNT(*) AS n, AVG(d.psf_fwhm) AS mean_fwhm
    FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id WHERE v.airmass < ${real 1.1 1.6} GROUP BY 1, 2
- name: calibrated_histogram
  group: VISIT_JOIN
  sql: >-
    SELECT FLOOR((v.zero_point - 2.5 * LOG10(d.ap_flux)) * ${int 2 8}) AS bin, COUNT(*) AS n
    FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id
    WHERE v.band = '${band}' AND v.exposure_time > 20 AND d.ap_flux > ${real 2 6} * d.ap_flux_err GROUP BY 1
- name: busiest_dark_visits
  group: VISIT_JOIN
  sql: >-
    SELECT TOP ${int 50 500} v.visit_id, COUNT(*) AS n, AVG(d.sky_background) AS mean_sky
    FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id
    WHERE v.sky_brightness > ${real 20 21.5} AND d.flags = 0 GROUP BY v.visit_id ORDER BY n DESC, v.visit_id
- name: stellar_extinction
  group: VISIT_JOIN
  sql: >-
    SELECT FLOOR(v.airmass * ${int 5 15}) AS bin, COUNT(*) AS n, AVG(d.psf_flux / o.${band}_psf_flux) AS throughput
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id JOIN visit AS v ON v.visit_id = d.visit_id
    WHERE o.object_class = 'star' AND o.${band}_psf_flux > ${real 500 3000} AND v.band = '${band}' GROUP BY 1
- name: good_seeing_curves
  group: VISIT_JOIN
  set: HELD_OUT
  sql: >-
    SELECT TOP ${int 100 500} d.object_id, COUNT(*) AS n, SUM(v.exposure_time) AS exposure
    FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id
    WHERE v.seeing < ${real 0.65 0.85} AND d.psf_flux > ${real 1 4} * d.psf_flux_err
    GROUP BY d.object_id ORDER BY n DESC, d.object_id
- name: sky_model_check
  group: VISIT_JOIN
  set: HELD_OUT
  sql: >-
    SELECT d.band, CORR(d.sky_background, v.sky_brightness) AS correlation,
    SUM(CASE WHEN d.psf_fwhm > ${real 1 1.5} * v.seeing THEN 1 ELSE 0 END) AS broadened
    FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id WHERE v.mjd > ${real 61000 63000} GROUP BY d.band
- name: quasar_light_curves
  group: JOIN_EXTRACTION
  sql: >-
    SELECT d.detection_id, o.object_id, o.photo_z, d.mjd, d.band, d.psf_flux, d.psf_flux_err
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id
    WHERE o.object_class = 'qso' AND MAG(o.i_psf_flux) < ${real 23.5 24.2}
- name: nearby_star_epochs
  group: JOIN_EXTRACTION
  set: HELD_OUT
  sql: >-
    SELECT d.detection_id, o.object_id, d.ra, d.dec, d.mjd, v.airmass, o.parallax
    FROM detection AS d JOIN object AS o ON d.object_id = o.object_id JOIN visit AS v ON v.visit_id = d.visit_id
    WHERE o.parallax > ${real 6 9} AND v.seeing < ${real 0.8 1}
- name: pair_separation_histogram
  group: NEIGHBOR
  sql: >-
    SELECT FLOOR(DISTANCE(a.ra, a.dec, b.ra, b.dec) * 3600 * ${int 2 5}) AS bin, COUNT(*) AS pairs
    FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 5 10}
    WHERE a.object_id < b.object_id GROUP BY 1
- name: common_motion_pairs
  group: NEIGHBOR
  sql: >-
    SELECT a.object_id, b.object_id AS neighbor_id, a.parallax
    FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 3 10}
    WHERE a.object_id < b.object_id AND ABS(a.pm_ra - b.pm_ra) < ${limit=real 1 4} AND ABS(a.pm_dec - b.pm_dec) < ${limit}
- name: lens_candidates
  group: NEIGHBOR
  sql: >-
    SELECT TOP ${int 100 1000} a.object_id, b.object_id AS neighbor_id, b.photo_z - a.photo_z AS redshift_gap
    FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 2 8}
    WHERE a.object_class = 'galaxy' AND b.object_class IN ('qso', 'galaxy') AND b.photo_z > a.photo_z + ${real 0.1 0.5}
    ORDER BY redshift_gap DESC, a.object_id, neighbor_id
- name: crowding_histogram
  group: NEIGHBOR
  sql: >-
    SELECT neighbors, COUNT(*) AS objects FROM (SELECT a.object_id, COUNT(*) - 1 AS neighbors
    FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 4 10}
    WHERE a.${band}_psf_flux > ${real 200 800} GROUP BY a.object_id) AS counts GROUP BY neighbors
- name: blend_contamination
  group: NEIGHBOR
  set: HELD_OUT
  sql: >-
    SELECT a.object_class, b.object_class AS neighbor_class, COUNT(*) AS pairs,
    AVG(MAG(a.${band}_model_flux) - MAG(b.${band}_model_flux)) AS mean_contrast
    FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 1 5}
    WHERE a.object_id <> b.object_id AND a.is_primary GROUP BY 1, 2
- name: nearest_neighbor_distances
  group: NEIGHBOR
  set: HELD_OUT
  sql: >-
    SELECT FLOOR(separation * 3600) AS bin, COUNT(*) AS objects FROM (SELECT DISTANCE(a.ra, a.dec, b.ra, b.dec) AS separation,
    ROW_NUMBER() OVER (PARTITION BY a.object_id ORDER BY DISTANCE(a.ra, a.dec, b.ra, b.dec), b.object_id) AS neighbor_rank
    FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 5 10}
    WHERE a.object_id <> b.object_id AND b.flags = 0) AS ranked WHERE neighbor_rank = 1 GROUP BY 1
