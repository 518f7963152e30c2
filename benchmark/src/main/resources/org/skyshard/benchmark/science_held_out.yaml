# A random half of the science scans, which is kept out of tuning. See science.yaml.
- name: ultraviolet_excess_quasars
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(MAG(i_psf_flux) * ${int 2 6}) AS bin, COUNT(*) AS candidates, SUM(CASE WHEN object_class = 'qso' THEN 1
    ELSE 0 END) AS confirmed FROM object WHERE extendedness < 0.5 AND MAG(u_psf_flux) - MAG(g_psf_flux) - 0.94 * ebv <
    ${real 0.4 0.7} AND MAG(g_psf_flux) - MAG(r_psf_flux) - 1.02 * ebv BETWEEN ${real -0.4 -0.2} AND ${real 0.4 0.7} AND
    MAG(r_psf_flux) - MAG(i_psf_flux) < 0.45 GROUP BY 1
- name: halo_tangential_velocities
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(4.74 * SQRT(pm_ra * pm_ra + pm_dec * pm_dec) / parallax / ${int 5 20}) AS bin, COUNT(*) AS n,
    AVG(MAG(u_psf_flux) - MAG(g_psf_flux)) AS mean_colour FROM object WHERE object_class = 'star' AND parallax /
    parallax_err > ${real 2 6} AND ebv < ${real 0.1 0.6} GROUP BY 1
- name: proper_motion_field
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT ivo_healpix_index(${int 4 6}, ra, dec) AS cell, COUNT(*) AS n, AVG(pm_ra) AS mean_ra, AVG(pm_dec) AS mean_dec,
    STDDEV_POP(pm_ra) AS sigma_ra, STDDEV_POP(pm_dec) AS sigma_dec, COVAR_POP(pm_ra, pm_dec) AS covariance FROM object WHERE
    parallax < ${real 0.3 1.5} AND is_primary GROUP BY 1
- name: quasar_parallax_zero_point
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(SIN(RADIANS(dec)) * ${int 5 20}) AS bin, COUNT(*) AS n, MEDIAN(parallax) AS zero_point, STDDEV_POP(parallax
    / parallax_err) AS unit_weight FROM object WHERE object_class = 'qso' AND ABS(parallax) < ${real 4 8} * parallax_err
    GROUP BY 1
- name: cumulative_galaxy_counts
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT bin, n, SUM(n) OVER (ORDER BY bin) AS cumulative FROM (SELECT FLOOR((MAG(${band}_model_flux) - ${real 1.5 3} *
    ebv) * ${int 5 20}) AS bin, COUNT(*) AS n FROM object WHERE extendedness > 0.5 AND is_primary AND ${band}_model_flux > 0
    GROUP BY 1) AS counts
- name: classifier_confusion
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT object_class, FLOOR(MAG(r_model_flux)) AS bin, COUNT(*) FILTER (WHERE MAG(r_psf_flux) - MAG(r_model_flux) >
    ${real 0.01 0.15}) AS resolved, COUNT(*) FILTER (WHERE extendedness > 0.5) AS extended, COUNT(*) AS n FROM object WHERE
    r_model_flux > ${real 30 100} GROUP BY 1, 2
- name: low_surface_brightness
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(brightness * ${int 2 6}) AS brightness_bin, FLOOR(colour * ${int 4 10}) AS colour_bin, COUNT(*) AS n FROM
    (SELECT MAG(g_model_flux) + 2.5 * LOG10(6.283 * (shape_xx + shape_yy) * 0.04) AS brightness, MAG(g_model_flux) -
    MAG(i_model_flux) AS colour FROM object WHERE object_class = 'galaxy' AND shape_xx + shape_yy > ${real 6 10}) AS
    galaxies WHERE brightness > ${real 24 26} GROUP BY 1, 2
- name: brightest_galaxies_by_tract
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT tract, object_id, r_model_flux FROM (SELECT tract, object_id, r_model_flux, ROW_NUMBER() OVER (PARTITION BY tract
    ORDER BY r_model_flux DESC, object_id) AS brightness_rank FROM object WHERE object_class = 'galaxy' AND photo_z BETWEEN
    ${real 0.1 0.3} AND ${real 0.4 0.6} AND r_model_flux > ${real 500 2000}) AS ranked WHERE brightness_rank <= ${int 1 3}
- name: dust_colour_excess
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(ebv * ${int 10 40}) AS bin, COUNT(*) AS n, AVG(MAG(u_psf_flux) - MAG(g_psf_flux)) AS ug,
    AVG(MAG(g_psf_flux) - MAG(r_psf_flux)) AS gr, AVG(MAG(r_psf_flux) - MAG(i_psf_flux)) AS ri, AVG(MAG(i_psf_flux) -
    MAG(z_psf_flux)) AS iz, AVG(MAG(z_psf_flux) - MAG(y_psf_flux)) AS zy FROM object WHERE object_class = 'star' AND
    r_psf_flux > ${real 100 400} GROUP BY 1
- name: green_pea_galaxies
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT object_id, ra, dec, photo_z FROM object WHERE MAG(r_model_flux) BETWEEN 18 AND ${real 22 24} AND
    MAG(r_model_flux) - MAG(i_model_flux) <= ${real -0.3 -0.2} AND MAG(r_model_flux) - MAG(z_model_flux) <= 0.5 AND
    MAG(g_model_flux) - MAG(r_model_flux) >= MAG(r_model_flux) - MAG(i_model_flux) + 0.9 AND shape_xx + shape_yy <
    ${real 5 7}
- name: band_coverage_patterns
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT CASE WHEN u_psf_flux > ${k=real 3 7} * u_psf_flux_err THEN 1 ELSE 0 END + CASE WHEN g_psf_flux > ${k} *
    g_psf_flux_err THEN 2 ELSE 0 END + CASE WHEN r_psf_flux > ${k} * r_psf_flux_err THEN 4 ELSE 0 END + CASE WHEN i_psf_flux
    > ${k} * i_psf_flux_err THEN 8 ELSE 0 END + CASE WHEN z_psf_flux > ${k} * z_psf_flux_err THEN 16 ELSE 0 END + CASE WHEN
    y_psf_flux > ${k} * y_psf_flux_err THEN 32 ELSE 0 END AS bands, object_class, COUNT(*) AS n FROM object GROUP BY 1, 2
- name: anomalous_tracts
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    WITH tracts AS (SELECT tract, COUNT(*) AS n, AVG(${band}_psf_flux / ${band}_model_flux) AS ratio FROM object WHERE
    extendedness = 0 AND ${band}_model_flux > ${real 300 900} GROUP BY tract) SELECT tract, n, ratio FROM tracts WHERE n > 2
    AND ABS(ratio - (SELECT AVG(ratio) FROM tracts)) > ${real 0.03 0.08}
- name: blue_horizontal_branch_distances
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(POWER(10, (MAG(g_psf_flux) - 3.3 * ebv - 0.55) / 5 - 2) / ${int 20 60}) AS shell, COUNT(*) AS n,
    COUNT(DISTINCT tract) AS tracts FROM object WHERE object_class = 'star' AND MAG(g_psf_flux) - MAG(r_psf_flux) BETWEEN
    ${real -0.4 -0.25} AND ${real 0 0.2} AND ABS(parallax) < 3 * parallax_err GROUP BY 1
- name: lyman_break_density
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT tract, SUM(CASE WHEN ${b1}_model_flux < ${real 0.2 0.4} * ${b2}_model_flux AND ${b3}_model_flux < ${real 1.5 2.5}
    * ${b2}_model_flux THEN 1 ELSE 0 END) AS dropouts, AVG(ebv) AS mean_ebv, AVG(${b2}_model_flux_err) AS noise FROM object
    WHERE ${b2}_model_flux > 5 * ${b2}_model_flux_err AND object_class <> 'star' GROUP BY tract
- name: position_angle_isotropy
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(DEGREES(ATAN2(2 * shape_xy, shape_xx - shape_yy)) / ${int 4 15}) AS bin, COUNT(*) AS n,
    AVG(SQRT(POWER(shape_xx - shape_yy, 2) + 4 * shape_xy * shape_xy) / (shape_xx + shape_yy)) AS ellipticity FROM object
    WHERE extendedness = 1 AND r_model_flux / r_model_flux_err > ${real 5 20} GROUP BY 1
- name: random_subsample_statistics
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT object_class, COUNT(*) AS n, MIN(${band}_psf_flux) AS faintest, MAX(${band}_psf_flux) AS brightest,
    AVG(${band}_psf_flux) AS mean_flux, STDDEV_SAMP(${band}_psf_flux) AS scatter, MEDIAN(detection_count) AS epochs FROM
    object WHERE MOD(object_id, ${int 5 23}) = ${int 0 4} GROUP BY object_class
- name: hess_diagram_nearby
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT ROUND((MAG(g_psf_flux) - MAG(i_psf_flux) - 1.6 * ebv) * ${int 20 50}) AS colour_bin, ROUND((MAG(g_psf_flux) + 5 *
    LOG10(parallax) - 10) * ${int 5 15}) AS magnitude_bin, COUNT(*) AS n, AVG(SQRT(pm_ra * pm_ra + pm_dec * pm_dec) /
    parallax) AS motion FROM object WHERE parallax > ${real 1.5 4} * parallax_err AND g_psf_flux > 3 * g_psf_flux_err AND
    i_psf_flux > 3 * i_psf_flux_err GROUP BY 1, 2
- name: labelled_populations
  group: OBJECT
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT CASE WHEN object_class = 'star' AND parallax > ${real 1 3} THEN 'nearby star' WHEN object_class = 'star' THEN
    'distant star' WHEN MAG(u_model_flux) - MAG(r_model_flux) > ${real 1.8 2.3} THEN 'red ' || object_class ELSE 'blue ' ||
    object_class END AS population, COUNT(*) AS n, AVG(detection_count) AS epochs, SUM(r_model_flux) AS total_flux FROM
    object WHERE is_primary GROUP BY 1
- name: calibration_stars
  group: OBJECT_EXTRACTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT object_id, ra, dec, pm_ra, pm_dec, g_psf_flux, g_psf_flux_err, r_psf_flux, r_psf_flux_err, i_psf_flux,
    i_psf_flux_err FROM object WHERE object_class = 'star' AND is_primary AND MAG(r_psf_flux) BETWEEN 17 AND
    ${real 22.5 23.5} AND detection_count > 20
- name: training_sample_rows
  group: OBJECT_EXTRACTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT * FROM object WHERE MOD(object_id, ${int 700 1100}) = ${int 0 600} AND is_primary
- name: solar_neighborhood_rows
  group: OBJECT_EXTRACTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT * FROM object WHERE parallax > ${real 15 25} AND parallax > 10 * parallax_err
- name: aperture_correction_by_detector
  group: DETECTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT detector, band, COUNT(*) AS n, AVG(MAG(ap_flux) - MAG(psf_flux)) AS correction, STDDEV_SAMP(MAG(ap_flux) -
    MAG(psf_flux)) AS scatter FROM detection WHERE psf_flux > ${real 10 30} * psf_flux_err AND flags = 0 GROUP BY detector,
    band
- name: lunar_phase_background
  group: DETECTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT band, FLOOR((mjd / 29.5306 - FLOOR(mjd / 29.5306)) * ${int 10 30}) AS phase, COUNT(*) AS n, AVG(sky_background)
    AS mean_sky, MAX(sky_background) AS peak_sky, AVG(psf_flux_err) AS noise FROM detection WHERE BIT_AND(flags,
    ${int 1 63}) = 0 GROUP BY 1, 2
- name: visit_image_quality
  group: DETECTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT visit_id, COUNT(*) AS n, AVG(psf_fwhm) AS mean_fwhm, MIN(psf_fwhm) AS best, MAX(psf_fwhm) AS worst,
    AVG(sky_background) AS mean_sky FROM detection WHERE psf_flux / psf_flux_err > ${real 2 6} GROUP BY visit_id HAVING
    COUNT(*) > ${int 5 20}
- name: edge_artifact_rates
  group: DETECTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(LEAST(x, y, 4000 - x, 4000 - y) / ${int 20 80}) AS bin, COUNT(*) AS n, AVG(CASE WHEN flags <> 0 THEN 1.0
    ELSE 0.0 END) AS flagged, SUM(CASE WHEN psf_flux < ${real -3 -1} * psf_flux_err THEN 1 ELSE 0 END) AS negative FROM
    detection GROUP BY 1
- name: cosmic_ray_candidates
  group: DETECTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT TOP ${int 200 2000} detection_id, visit_id, detector, x, y, (psf_flux - ap_flux) / ap_flux_err AS sharpness FROM
    detection WHERE psf_fwhm < ${real 0.55 0.7} AND ap_flux_err > 0 AND psf_flux > 5 * psf_flux_err ORDER BY sharpness DESC,
    detection_id
- name: eclipse_skewness
  group: LIGHT_CURVE
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT TOP ${int 100 800} object_id, n, (m3 - 3 * m1 * variance - m1 * m1 * m1) / POWER(variance, 1.5) AS skewness FROM
    (SELECT object_id, COUNT(*) AS n, AVG(psf_flux) AS m1, VAR_POP(psf_flux) AS variance, AVG(psf_flux * psf_flux *
    psf_flux) AS m3 FROM detection WHERE psf_flux < ${real 1500 3000} AND BIT_AND(flags, ${int 1 255}) = 0 GROUP BY
    object_id) AS moments WHERE n > ${int 20 40} AND variance > 2000 ORDER BY skewness, object_id
- name: transient_durations
  group: LIGHT_CURVE
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(duration / ${int 20 100}) AS bin, COUNT(*) AS objects, AVG(peak) AS mean_peak FROM (SELECT object_id,
    MAX(mjd) - MIN(mjd) AS duration, MAX(psf_flux) AS peak FROM detection WHERE psf_flux > ${real 4 7} * psf_flux_err GROUP
    BY object_id HAVING COUNT(DISTINCT band) >= ${int 2 4}) AS events GROUP BY 1
- name: changing_look_candidates
  group: LIGHT_CURVE
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT object_id, AVG(CASE WHEN mjd < ${split=real 62200 63000} THEN psf_flux END) AS early_flux, AVG(CASE WHEN mjd >=
    ${split} THEN psf_flux END) AS late_flux FROM detection WHERE flags = 0 GROUP BY object_id HAVING COUNT(*) >
    ${int 20 40} AND ABS(AVG(CASE WHEN mjd < ${split} THEN psf_flux END) - AVG(CASE WHEN mjd >= ${split} THEN psf_flux END))
    > ${real 1.5 3} * AVG(psf_flux_err)
- name: consecutive_flare_points
  group: LIGHT_CURVE
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT object_id, COUNT(*) AS events FROM (SELECT object_id, psf_flux, psf_flux_err, LEAD(psf_flux) OVER (PARTITION BY
    object_id ORDER BY mjd, detection_id) AS next_flux, AVG(psf_flux) OVER (PARTITION BY object_id) AS mean_flux FROM
    detection WHERE band = '${band}') AS points WHERE psf_flux - mean_flux > ${real 2.5 4} * psf_flux_err AND next_flux -
    mean_flux > 2 * psf_flux_err GROUP BY object_id
- name: trial_period_power
  group: LIGHT_CURVE
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT TOP ${int 100 500} object_id, (POWER(COVAR_POP(psf_flux, SIN(mjd * ${omega=real 6 14})), 2) +
    POWER(COVAR_POP(psf_flux, COS(mjd * ${omega})), 2)) / VAR_POP(psf_flux) AS signal_power FROM detection WHERE band =
    '${choice r i}' AND psf_flux IS NOT NULL GROUP BY object_id HAVING COUNT(*) > ${int 12 25} ORDER BY signal_power DESC,
    object_id
- name: fitted_proper_motions
  group: LIGHT_CURVE
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(ABS(slope) * 1314900000 / ${int 2 8}) AS bin, COUNT(*) AS objects, AVG(scatter) * 3600 AS mean_scatter FROM
    (SELECT object_id, REGR_SLOPE(dec, mjd) AS slope, STDDEV_POP(dec) AS scatter FROM detection WHERE psf_fwhm <
    ${real 0.9 1.3} GROUP BY object_id HAVING COUNT(*) > ${int 30 60}) AS fits GROUP BY 1
- name: interquartile_variability
  group: LIGHT_CURVE
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT object_id, COUNT(*) AS n, PERCENTILE_CONT(0.75) WITHIN GROUP (ORDER BY psf_flux) - PERCENTILE_CONT(0.25) WITHIN
    GROUP (ORDER BY psf_flux) AS spread FROM detection WHERE band = '${choice r i z}' AND psf_flux_err > 0 GROUP BY
    object_id HAVING COUNT(*) > ${int 8 15} AND PERCENTILE_CONT(0.75) WITHIN GROUP (ORDER BY psf_flux) -
    PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY psf_flux) > ${real 4 7} * AVG(psf_flux_err)
- name: alert_replay_extract
  group: DETECTION_EXTRACTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT detection_id, object_id, visit_id, band, mjd, ra, dec, psf_flux, psf_flux_err FROM detection WHERE mjd BETWEEN
    ${start=real 60800 64300} AND ${start} + ${real 20 30} AND psf_flux > 5 * psf_flux_err
- name: variable_fraction_by_class
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT object_class, COUNT(*) AS objects, SUM(CASE WHEN chi_squared > ${real 2 4} THEN 1 ELSE 0 END) AS variables FROM
    (SELECT o.object_id, o.object_class, VAR_SAMP(d.psf_flux) / AVG(d.psf_flux_err * d.psf_flux_err) AS chi_squared FROM
    object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.is_primary AND d.flags = 0 GROUP BY o.object_id,
    o.object_class HAVING COUNT(*) >= ${int 5 15}) AS curves GROUP BY object_class
- name: detector_colour_terms
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT d.detector, COUNT(*) AS n, REGR_SLOPE(MAG(d.psf_flux) - MAG(o.${b2}_psf_flux), MAG(o.${b1}_psf_flux) -
    MAG(o.${b3}_psf_flux)) AS colour_term FROM detection AS d JOIN object AS o ON o.object_id = d.object_id WHERE d.band =
    '${b2}' AND o.object_class = 'star' AND o.${b2}_psf_flux > ${real 300 1000} GROUP BY d.detector
- name: single_epoch_completeness
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(MAG(o.${band}_model_flux) * ${int 2 6}) AS bin, o.object_class, COUNT(*) AS epochs, AVG(CASE WHEN
    d.psf_flux > ${real 4 6} * d.psf_flux_err THEN 1.0 ELSE 0.0 END) AS recovered FROM object AS o JOIN detection AS d ON
    d.object_id = o.object_id WHERE o.is_primary AND d.band = '${band}' GROUP BY 1, 2
- name: never_significant_objects
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT o.object_class, COUNT(*) AS n, AVG(o.r_model_flux) AS mean_flux FROM object AS o WHERE o.flags = 0 AND NOT EXISTS
    (SELECT 1 FROM detection AS d WHERE d.object_id = o.object_id AND d.psf_flux > ${real 4 7} * d.psf_flux_err) GROUP BY
    o.object_class
- name: m_dwarf_flare_rate
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR((MAG(o.r_psf_flux) - MAG(o.z_psf_flux)) * ${int 3 8}) AS bin, COUNT(*) AS epochs, COUNT(DISTINCT
    o.object_id) AS stars, SUM(CASE WHEN d.psf_flux - o.r_psf_flux > ${real 3 5} * d.psf_flux_err THEN 1 ELSE 0 END) AS
    flares FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.object_class = 'star' AND
    MAG(o.r_psf_flux) - MAG(o.i_psf_flux) > ${real 0.3 0.6} AND d.band IN ('u', 'g', 'r') GROUP BY 1
- name: microlensing_amplification
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT TOP ${int 100 500} o.object_id, o.object_class, o.tract, MAX(d.psf_flux) / AVG(d.psf_flux) AS amplification,
    COUNT(*) AS n FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.ebv > ${real 0.05 0.3} AND
    o.i_psf_flux > ${real 300 800} AND d.flags = 0 AND d.psf_flux > 0 GROUP BY o.object_id, o.object_class, o.tract HAVING
    COUNT(*) > ${int 15 30} ORDER BY amplification DESC, o.object_id
- name: matched_band_residuals
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT d.band, FLOOR((d.mjd - 60800) / ${int 30 120}) AS epoch_bin, COUNT(*) AS n, AVG((d.psf_flux - CASE d.band WHEN
    'g' THEN o.g_psf_flux WHEN 'r' THEN o.r_psf_flux WHEN 'i' THEN o.i_psf_flux ELSE o.z_psf_flux END) / d.psf_flux_err) AS
    mean_pull FROM detection AS d JOIN object AS o ON o.object_id = d.object_id WHERE d.band IN ('g', 'r', 'i', 'z') AND
    o.extendedness = 0 AND o.ra_err < ${real 0.05 0.15} GROUP BY 1, 2
- name: variability_across_hess_diagram
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR((MAG(o.g_psf_flux) - MAG(o.i_psf_flux)) * ${int 3 8}) AS colour_bin, FLOOR(MAG(o.g_psf_flux) + 5 *
    LOG10(o.parallax) - 10) AS magnitude_bin, COUNT(*) AS stars, AVG(s.amplitude) AS mean_amplitude FROM object AS o JOIN
    (SELECT object_id, STDDEV_POP(psf_flux) / AVG(psf_flux_err) AS amplitude FROM detection WHERE flags = 0 GROUP BY
    object_id HAVING COUNT(*) > ${int 5 20}) AS s ON s.object_id = o.object_id WHERE o.parallax > ${real 2 5} *
    o.parallax_err GROUP BY 1, 2
- name: parallax_factor_check
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(o.parallax * ${int 1 3}) AS bin, COUNT(*) AS n, COVAR_POP((d.dec - o.dec) * 3600000 - o.pm_dec * (d.mjd -
    62625) / 365.25, SIN(0.017202 * d.mjd)) AS signal FROM object AS o JOIN detection AS d ON d.object_id = o.object_id
    WHERE o.parallax BETWEEN ${real 0.8 2} AND 20 AND d.flags = 0 GROUP BY 1
- name: deep_dips_of_white_dwarfs
  group: OBJECT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT o.object_id, o.parallax, COUNT(*) AS dips, MIN(d.mjd) AS first_dip, MIN(d.psf_flux / o.r_psf_flux) AS depth FROM
    object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.parallax > ${real 0.5 2} AND o.g_psf_flux > 0.5 *
    o.r_psf_flux AND o.r_psf_flux > 100 AND d.psf_flux < o.r_psf_flux - ${real 3 5} * d.psf_flux_err GROUP BY o.object_id,
    o.parallax HAVING COUNT(*) >= ${int 2 4}
- name: limiting_magnitude_model
  group: VISIT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT v.band, FLOOR(v.sky_brightness * ${int 2 5}) AS sky_bin, FLOOR(v.seeing * ${int 3 8}) AS seeing_bin, COUNT(*) AS
    n, AVG(31.4 - 2.5 * LOG10(5 * d.psf_flux_err)) AS depth FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id
    WHERE d.psf_flux < ${real 300 1000} GROUP BY 1, 2, 3
- name: nightly_efficiency
  group: VISIT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(v.mjd) AS night, COUNT(*) AS detections, COUNT(DISTINCT v.visit_id) AS visits, AVG(d.psf_fwhm / v.seeing)
    AS degradation FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id WHERE d.psf_flux > ${real 3 8} *
    d.psf_flux_err GROUP BY 1
- name: photometric_night_counts
  group: VISIT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT band, FLOOR(MAG(psf_flux) * ${int 2 6}) AS bin, COUNT(*) AS n FROM detection WHERE flags = 0 AND visit_id IN
    (SELECT visit_id FROM visit WHERE seeing < ${real 0.7 1} AND airmass < ${real 1.2 1.5}) GROUP BY 1, 2
- name: chromatic_refraction
  group: VISIT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR((MAG(o.g_psf_flux) - MAG(o.i_psf_flux)) * ${int 2 5}) AS bin, COUNT(*) AS n, COVAR_POP((d.dec - o.dec) *
    3600, SQRT(ABS(v.airmass * v.airmass - 1))) AS refraction FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id
    JOIN object AS o ON o.object_id = d.object_id WHERE v.band IN ('u', 'g') AND o.extendedness = 0 AND o.g_psf_flux >
    ${real 100 400} GROUP BY 1
- name: effective_exposure_per_object
  group: VISIT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(LOG10(exposure) * ${int 5 15} + 0.123) AS bin, COUNT(*) AS objects, AVG(best_seeing) AS mean_best FROM
    (SELECT d.object_id, SUM(v.exposure_time / (v.seeing * v.seeing)) AS exposure, MIN(v.seeing) AS best_seeing FROM
    detection AS d JOIN visit AS v ON v.visit_id = d.visit_id WHERE v.sky_brightness > ${real 19 21} GROUP BY d.object_id)
    AS totals GROUP BY 1
- name: observing_condition_classes
  group: VISIT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT CASE WHEN v.sky_brightness > ${real 20.8 21.4} THEN 'dark' WHEN v.sky_brightness > ${real 19.5 20.3} THEN 'grey'
    ELSE 'bright' END AS moon, v.band, COUNT(*) AS n, AVG(d.psf_flux / d.psf_flux_err) AS mean_signal, SUM(CASE WHEN d.flags
    <> 0 THEN 1 ELSE 0 END) AS flagged, STDDEV_POP(d.sky_background) AS sky_scatter FROM detection AS d JOIN visit AS v ON
    v.visit_id = d.visit_id GROUP BY 1, 2
- name: survey_property_map
  group: VISIT_JOIN
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT ivo_healpix_index(${int 4 6}, o.ra, o.dec) AS cell, COUNT(*) AS n, AVG(v.airmass) AS mean_airmass, SUM(v.seeing *
    v.exposure_time) / SUM(v.exposure_time) AS mean_seeing, MIN(v.mjd) AS first_date FROM object AS o JOIN detection AS d ON
    d.object_id = o.object_id JOIN visit AS v ON v.visit_id = d.visit_id WHERE v.band = '${band}' AND o.detection_count >
    ${int 3 20} GROUP BY 1
- name: calibration_epochs
  group: JOIN_EXTRACTION
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT d.detection_id, o.object_id, v.visit_id, v.airmass, v.zero_point, d.detector, d.ap_flux, d.ap_flux_err FROM
    object AS o JOIN detection AS d ON d.object_id = o.object_id JOIN visit AS v ON v.visit_id = d.visit_id WHERE
    o.extendedness = 0 AND o.r_psf_flux > ${real 5000 9000} AND v.band = '${band}'
- name: wide_binaries
  group: NEIGHBOR
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT a.object_id, b.object_id AS neighbor_id, DISTANCE(a.ra, a.dec, b.ra, b.dec) * 3600000 / a.parallax AS
    separation_au FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 6 10} WHERE a.object_id
    < b.object_id AND a.parallax > ${real 0.5 1.5} AND ABS(a.parallax - b.parallax) < 3 * SQRT(a.parallax_err *
    a.parallax_err + b.parallax_err * b.parallax_err) AND POWER(a.pm_ra - b.pm_ra, 2) + POWER(a.pm_dec - b.pm_dec, 2) <
    ${real 10 40}
- name: merger_fraction
  group: NEIGHBOR
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(a.photo_z * ${int 3 10}) AS bin, COUNT(*) AS pairs, AVG(b.i_model_flux / a.i_model_flux) AS flux_ratio FROM
    object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 4 9} WHERE a.object_class = 'galaxy' AND
    b.object_class = 'galaxy' AND b.i_model_flux < a.i_model_flux AND b.i_model_flux > 0.25 * a.i_model_flux AND
    ABS(a.photo_z - b.photo_z) < ${real 1 3} * (a.photo_z_err + b.photo_z_err) GROUP BY 1
- name: shape_correlation
  group: NEIGHBOR
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(DISTANCE(a.ra, a.dec, b.ra, b.dec) * 3600 / ${real 0.5 1.5}) AS bin, COUNT(*) AS pairs, AVG(((a.shape_xx -
    a.shape_yy) * (b.shape_xx - b.shape_yy) + 4 * a.shape_xy * b.shape_xy) / ((a.shape_xx + a.shape_yy) * (b.shape_xx +
    b.shape_yy))) AS xi_plus FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 7 10} WHERE
    a.object_id < b.object_id AND a.extendedness = 1 AND b.extendedness = 1 GROUP BY 1
- name: transit_dilution
  group: NEIGHBOR
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT FLOOR(LOG10(dilution) * ${int 3 8}) AS bin, COUNT(*) AS stars FROM (SELECT a.object_id, SUM(b.i_psf_flux) /
    a.i_psf_flux AS dilution FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 5 10} WHERE
    a.object_id <> b.object_id AND a.object_class = 'star' AND a.i_psf_flux > ${real 200 1000} GROUP BY a.object_id,
    a.i_psf_flux) AS targets GROUP BY 1
- name: compact_groups
  group: NEIGHBOR
  set: SCIENCE_HELD_OUT
  sql: >-
    SELECT TOP ${int 100 500} a.object_id, a.ra, a.dec, COUNT(*) AS members, SUM(b.r_model_flux) AS total_flux FROM object
    AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 7 10} WHERE a.object_class = 'galaxy' AND
    a.r_model_flux > ${real 500 2000} AND b.r_model_flux BETWEEN a.r_model_flux / 16 AND a.r_model_flux GROUP BY
    a.object_id, a.ra, a.dec HAVING COUNT(*) > 1 ORDER BY members DESC, a.object_id
