# Scans of the detection table. See object.yaml.
- name: detector_statistics
  group: DETECTION
  sql: >-
    SELECT detector, COUNT(*) AS n, AVG(sky_background) AS mean_sky, STDDEV_POP(psf_fwhm) AS fwhm_scatter FROM detection
    WHERE band = '${band}' AND BIT_AND(flags, ${int 1 255}) = 0 GROUP BY detector
- name: nightly_counts
  group: DETECTION
  sql: >-
    SELECT FLOOR(mjd / ${int 1 10}) AS night, band, COUNT(*) AS n, AVG(psf_fwhm) AS mean_fwhm FROM detection
    WHERE psf_flux / psf_flux_err > ${real 3 10} GROUP BY 1, 2
- name: brightest_detections
  group: DETECTION
  sql: >-
    SELECT TOP ${int 50 1000} detection_id, object_id, mjd, psf_flux FROM detection
    WHERE flags = 0 AND psf_fwhm < ${real 0.7 1.1} AND mjd > ${real 61000 63000} AND psf_flux > 0
    ORDER BY psf_flux DESC, detection_id
- name: focal_plane_map
  group: DETECTION
  sql: >-
    SELECT FLOOR(x / ${size=int 100 400}) AS x_bin, FLOOR(y / ${size}) AS y_bin, COUNT(*) AS n,
    AVG(ap_flux / psf_flux) AS aperture_ratio FROM detection WHERE psf_flux > ${real 10 30} * psf_flux_err GROUP BY 1, 2
- name: signal_histogram
  group: DETECTION
  sql: >-
    SELECT band, FLOOR(MAG(psf_flux) * ${int 2 8}) AS bin, COUNT(*) AS n,
    SUM(CASE WHEN flags <> 0 THEN 1 ELSE 0 END) AS flagged FROM detection WHERE sky_background < ${real 400 1200} GROUP BY 1, 2
- name: worst_visits
  group: DETECTION
  set: HELD_OUT
  sql: >-
    SELECT visit_id, COUNT(*) AS n, AVG(ABS(ap_flux - psf_flux) / psf_flux_err) AS residual FROM detection
    WHERE detector BETWEEN ${int 0 60} AND ${int 120 188} AND psf_flux_err > 0 GROUP BY visit_id
    ORDER BY n DESC, visit_id LIMIT ${int 50 300}
- name: declination_bands
  group: DETECTION
  set: HELD_OUT
  sql: >-
    SELECT FLOOR(dec / ${real 1 5}) AS stripe, COUNT(psf_flux) AS measured, MAX(sky_background) AS brightest_sky,
    COVAR_POP(psf_fwhm, sky_background) AS covariance FROM detection
    WHERE band IN ('${b1}', '${b3}') AND mjd BETWEEN ${real 60800 62000} AND ${real 63000 64450} GROUP BY 1
- name: variable_candidates
  group: LIGHT_CURVE
  sql: >-
    SELECT object_id, COUNT(*) AS n, AVG(psf_flux) AS mean_flux, STDDEV_SAMP(psf_flux) AS scatter FROM detection
    WHERE flags = 0 AND psf_flux IS NOT NULL GROUP BY object_id
    HAVING COUNT(*) >= ${int 15 40} AND STDDEV_SAMP(psf_flux) > ${real 3 6} * AVG(psf_flux_err)
- name: chi_squared_ranking
  group: LIGHT_CURVE
  sql: >-
    SELECT TOP ${int 100 1000} object_id, n, (weighted_square - weighted_flux * weighted_flux / weight) / (n - 1) AS chi_squared
    FROM (SELECT object_id, COUNT(*) AS n, SUM(1 / (psf_flux_err * psf_flux_err)) AS weight,
    SUM(psf_flux / (psf_flux_err * psf_flux_err)) AS weighted_flux,
    SUM(psf_flux * psf_flux / (psf_flux_err * psf_flux_err)) AS weighted_square FROM detection
    WHERE psf_flux_err > 0 AND psf_fwhm < ${real 0.9 1.4} GROUP BY object_id) AS sums
    WHERE n > ${int 5 20} ORDER BY chi_squared DESC, object_id
- name: largest_steps
  group: LIGHT_CURVE
  sql: >-
    SELECT TOP ${int 100 500} detection_id, object_id, step FROM (SELECT detection_id, object_id,
    ABS(psf_flux - LAG(psf_flux) OVER (PARTITION BY object_id ORDER BY mjd, detection_id)) / psf_flux_err AS step
    FROM detection WHERE band = '${band}' AND psf_flux_err > 0 AND sky_background < ${real 800 2000}) AS steps
    WHERE step > ${real 2 4} ORDER BY step DESC, detection_id
- name: amplitude_histogram
  group: LIGHT_CURVE
  sql: >-
    SELECT FLOOR(LOG10(amplitude) * ${int 5 20}) AS bin, COUNT(*) AS objects, AVG(baseline) AS mean_baseline
    FROM (SELECT object_id, MAX(psf_flux) - MIN(psf_flux) AS amplitude, MAX(mjd) - MIN(mjd) AS baseline FROM detection
    WHERE BIT_AND(flags, ${int 1 255}) = 0 GROUP BY object_id HAVING COUNT(*) > ${int 3 15}) AS curves GROUP BY 1
- name: median_flux_outbursts
  group: LIGHT_CURVE
  sql: >-
    SELECT object_id, MEDIAN(psf_flux) AS median_flux, MAX(psf_flux) AS peak FROM detection
    WHERE band IN ('${b2}', '${b3}') AND psf_flux IS NOT NULL GROUP BY object_id
    HAVING COUNT(*) > ${int 8 20} AND MAX(psf_flux) - MEDIAN(psf_flux) > ${real 600 2000}
- name: outlier_counts
  group: LIGHT_CURVE
  set: HELD_OUT
  sql: >-
    SELECT band, COUNT(*) AS outliers FROM (SELECT band, psf_flux_err,
    psf_flux - AVG(psf_flux) OVER (PARTITION BY object_id) AS residual FROM detection WHERE mjd < ${real 62000 63500}) AS residuals
    WHERE ABS(residual) > ${real 3 5} * psf_flux_err GROUP BY band
- name: moving_average_peaks
  group: LIGHT_CURVE
  set: HELD_OUT
  sql: >-
    SELECT TOP ${int 50 300} object_id, MAX(smoothed) AS peak FROM (SELECT object_id, AVG(psf_flux / psf_flux_err)
    OVER (PARTITION BY object_id ORDER BY mjd, detection_id ROWS BETWEEN ${int 2 5} PRECEDING AND CURRENT ROW) AS smoothed
    FROM detection WHERE band = '${band}' AND flags = 0 AND psf_flux_err > 0) AS curves
    GROUP BY object_id ORDER BY peak DESC, object_id
- name: band_colours
  group: LIGHT_CURVE
  set: HELD_OUT
  sql: >-
    SELECT object_id, band, COUNT(*) AS n, CORR(psf_flux, mjd) AS trend FROM detection WHERE psf_flux > ${real 100 400}
    GROUP BY object_id, band HAVING COUNT(*) >= ${int 10 16} AND ABS(CORR(psf_flux, mjd)) > ${real 0.7 0.85}
- name: season_extract
  group: DETECTION_EXTRACTION
  sql: >-
    SELECT detection_id, object_id, mjd, ra, dec, psf_flux, psf_flux_err FROM detection
    WHERE band = '${band}' AND mjd - ${start=real 60800 64300} BETWEEN 0 AND ${real 60 100} AND flags = 0
- name: detector_extract
  group: DETECTION_EXTRACTION
  set: HELD_OUT
  sql: SELECT * FROM detection WHERE detector = ${int 0 188} AND psf_fwhm < ${real 0.75 0.85}
