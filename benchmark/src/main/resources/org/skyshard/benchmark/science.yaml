# Scans for common use cases of survey astronomy and data quality. See object.yaml.
- name: luminous_red_galaxies
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT FLOOR(photo_z * ${int 10 40}) AS bin, COUNT(*) AS n, AVG(MAG(r_model_flux) - MAG(i_model_flux)) AS mean_colour,
    STDDEV_SAMP(MAG(r_model_flux) - MAG(i_model_flux)) AS scatter FROM object WHERE object_class = 'galaxy' AND
    MAG(r_model_flux) - MAG(i_model_flux) - (MAG(g_model_flux) - MAG(r_model_flux)) / 8 > ${real 0.3 0.55} AND
    MAG(i_model_flux) BETWEEN 17.5 AND ${real 24 26} GROUP BY 1
- name: white_dwarf_candidates
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 200 2000} object_id, MAG(g_psf_flux) + 5 * LOG10(parallax / 100) AS absolute_g, MAG(g_psf_flux) -
    MAG(i_psf_flux) AS colour FROM object WHERE parallax > ${real 4 8} * parallax_err AND MAG(g_psf_flux) + 5 *
    LOG10(parallax / 100) > ${real 9 11} + 2.6 * (MAG(g_psf_flux) - MAG(i_psf_flux)) ORDER BY parallax DESC, object_id
- name: stellar_locus_width
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT tract, COUNT(*) AS n, AVG(w) AS locus_offset, STDDEV_POP(w) AS locus_width FROM (SELECT tract, -0.227 *
    MAG(${b1}_psf_flux) + 0.792 * MAG(${b2}_psf_flux) - 0.567 * MAG(${b3}_psf_flux) + 0.05 AS w FROM object WHERE
    extendedness = 0 AND flags = 0 AND ${b2}_psf_flux > ${real 8 25} * ${b2}_psf_flux_err) AS stars GROUP BY tract
- name: tomographic_shear_bins
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT CASE WHEN photo_z < ${real 0.3 0.45} THEN 1 WHEN photo_z < ${real 0.55 0.7} THEN 2 WHEN photo_z < ${real 0.8 1}
    THEN 3 ELSE 4 END AS bin, COUNT(*) AS n, SUM(w * e1) / SUM(w) AS mean_e1, SUM(w * e2) / SUM(w) AS mean_e2, SUM(w * w *
    (e1 * e1 + e2 * e2)) / SUM(w * w) AS shape_noise FROM (SELECT photo_z, (shape_xx - shape_yy) / (shape_xx + shape_yy) AS
    e1, 2 * shape_xy / (shape_xx + shape_yy) AS e2, 1 / (0.07 + POWER(i_model_flux_err / i_model_flux, 2)) AS w FROM object
    WHERE extendedness = 1 AND photo_z IS NOT NULL AND i_model_flux > ${real 5 12} * i_model_flux_err) AS shapes GROUP BY 1
- name: five_sigma_depth_map
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT ivo_healpix_index(${int 5 7}, ra, dec) AS cell, COUNT(*) AS n, AVG(MAG(${band}_psf_flux)) AS depth FROM object
    WHERE ${band}_psf_flux / ${band}_psf_flux_err BETWEEN ${real 3 4.5} AND ${real 5.5 8} GROUP BY 1
- name: brown_dwarf_dropouts
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 100 800} object_id, ra, dec, z_psf_flux / GREATEST(i_psf_flux, 2 * i_psf_flux_err) AS ratio FROM object
    WHERE z_psf_flux > ${real 8 15} * z_psf_flux_err AND y_psf_flux > z_psf_flux AND i_psf_flux IS NOT NULL AND
    COALESCE(g_psf_flux / g_psf_flux_err, 0) < ${real 2 4} AND extendedness = 0 ORDER BY ratio DESC, object_id
- name: photometric_error_model
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT FLOOR(MAG(${band}_psf_flux) * ${int 2 5}) AS bin, MEDIAN(1.0857 * ${band}_psf_flux_err / ${band}_psf_flux) AS
    median_error, PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY ra_err) AS position_error FROM object WHERE ${band}_psf_flux >
    ${real 20 80} AND BIT_AND(flags, ${int 1 255}) = 0 GROUP BY 1
- name: flag_bit_census
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT object_class, COUNT(*) AS n, SUM(CASE WHEN BIT_AND(flags, 1) <> 0 THEN 1 ELSE 0 END) AS edge, SUM(CASE WHEN
    BIT_AND(flags, 2) <> 0 THEN 1 ELSE 0 END) AS saturated, SUM(CASE WHEN BIT_AND(flags, 12) <> 0 THEN 1 ELSE 0 END) AS
    blended, SUM(CASE WHEN BIT_AND(flags, ${int 16 240}) <> 0 THEN 1 ELSE 0 END) AS other_flags, COUNT(u_psf_flux) AS
    with_u, COUNT(y_psf_flux) AS with_y FROM object WHERE detection_count >= ${int 1 20} GROUP BY object_class
- name: photometric_metallicity_map
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT FLOOR(ra / ${size=real 3 8}) AS ra_bin, FLOOR(dec / ${size}) AS dec_bin, COUNT(*) AS n, AVG(-4.37 - 8.56 * ug +
    15.5 * gr - 39 * ug * gr + 23.5 * ug * ug + 20.5 * gr * gr) AS metallicity FROM (SELECT ra, dec, MAG(u_psf_flux) -
    MAG(g_psf_flux) AS ug, MAG(g_psf_flux) - MAG(r_psf_flux) AS gr FROM object WHERE object_class = 'star') AS colours WHERE
    gr BETWEEN ${real 0.15 0.25} AND ${real 0.5 0.7} AND ug BETWEEN 0.2 AND 1.6 GROUP BY 1, 2
- name: stream_matched_filter
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT ivo_healpix_index(${int 5 7}, ra, dec) AS cell, SUM(EXP(-0.5 * POWER((MAG(g_psf_flux) - MAG(r_psf_flux) -
    ${real 0.2 0.5}) / 0.3, 2))) AS weight FROM object WHERE extendedness < 0.5 AND MAG(r_psf_flux) BETWEEN 20 AND
    ${real 25 27} AND POWER(pm_ra - ${real 0 3}, 2) + POWER(pm_dec + ${real 0 3}, 2) < ${real 20 60} GROUP BY 1
- name: red_sequence_slope
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT FLOOR(photo_z / ${real 0.03 0.1}) AS bin, COUNT(*) AS n, REGR_SLOPE(MAG(${b1}_model_flux) -
    MAG(${b2}_model_flux), MAG(${b3}_model_flux)) AS slope, REGR_INTERCEPT(MAG(${b1}_model_flux) - MAG(${b2}_model_flux),
    MAG(${b3}_model_flux)) AS intercept FROM object WHERE object_class = 'galaxy' AND photo_z BETWEEN 0.1 AND 1.2 AND
    photo_z_err / (1 + photo_z) < ${real 0.03 0.08} GROUP BY 1
- name: overdense_cells
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 50 300} cell, n FROM (SELECT ivo_healpix_index(${int 7 8}, ra, dec) AS cell, COUNT(*) AS n FROM object
    WHERE object_class = 'galaxy' AND ABS(photo_z - ${real 0.3 0.9}) < ${real 1 2.5} * photo_z_err GROUP BY 1) AS cells
    ORDER BY n DESC, cell
- name: cosmic_dipole
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT COUNT(*) AS n, AVG(COS(RADIANS(dec)) * COS(RADIANS(ra))) AS dipole_x, AVG(COS(RADIANS(dec)) * SIN(RADIANS(ra)))
    AS dipole_y, AVG(SIN(RADIANS(dec))) AS dipole_z FROM object WHERE object_class IN ('qso', 'galaxy') AND photo_z >
    ${real 0.6 1.2} AND ebv < ${real 0.05 0.2} AND ${band}_model_flux > ${real 60 200}
- name: size_luminosity_relation
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT FLOOR(photo_z * ${int 2 5}) AS z_bin, FLOOR(MAG(i_model_flux) - 5 * LOG10(4283 * photo_z * (1 + 0.78 * photo_z))
    - 25) AS luminosity_bin, COUNT(*) AS n, AVG(LOG10(SQRT(shape_xx + shape_yy) * photo_z / (1 + photo_z))) AS mean_size
    FROM object WHERE object_class = 'galaxy' AND flags = 0 AND photo_z BETWEEN 0.05 AND ${real 1 2} GROUP BY 1, 2
- name: hypervelocity_stars
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 50 500} object_id, 4.74 * SQRT(POWER(pm_ra, 2) + POWER(pm_dec, 2)) / parallax AS velocity, ra, dec,
    g_psf_flux, r_psf_flux FROM object WHERE parallax > ${real 3 6} * parallax_err AND detection_count > ${int 10 30} AND
    is_primary AND ra_err < ${real 0.08 0.2} ORDER BY velocity DESC, object_id
- name: photo_z_quality_cube
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT object_class, is_primary, COUNT(*) AS n, AVG(photo_z_err / (1 + photo_z)) AS scaled_error, MIN(photo_z) AS
    lowest, MAX(photo_z) AS highest FROM object WHERE photo_z > ${real 0.01 0.2} AND MAG(i_model_flux) < ${real 25 26.5}
    GROUP BY CUBE (object_class, is_primary)
- name: emission_line_targets
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT ivo_healpix_index(${int 3 5}, ra, dec) AS cell, COUNT(*) AS targets, AVG(CASE WHEN photo_z BETWEEN 0.6 AND 1.6
    THEN 1.0 ELSE 0.0 END) AS efficiency FROM object WHERE MAG(g_model_flux) BETWEEN 20 AND ${real 24.5 26} AND
    MAG(r_model_flux) - MAG(z_model_flux) > ${real 0.1 0.3} AND MAG(g_model_flux) - MAG(r_model_flux) < 0.5 *
    (MAG(r_model_flux) - MAG(z_model_flux)) + ${real 0.1 0.3} AND BIT_AND(flags, 7) = 0 GROUP BY 1
- name: colour_outliers
  group: OBJECT
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 100 1000} object_id, object_class, POWER(MAG(g_psf_flux) - MAG(r_psf_flux) - 2 * (MAG(r_psf_flux) -
    MAG(i_psf_flux)), 2) + POWER(MAG(r_psf_flux) - MAG(i_psf_flux) - 1.8 * (MAG(i_psf_flux) - MAG(z_psf_flux)), 2) AS
    deviation FROM object WHERE g_psf_flux > ${f=real 150 500} AND r_psf_flux > ${f} AND i_psf_flux > ${f} AND z_psf_flux >
    ${f} AND flags = 0 ORDER BY deviation DESC, object_id
- name: lensing_source_catalog
  group: OBJECT_EXTRACTION
  set: SCIENCE
  sql: >-
    SELECT object_id, ra, dec, (shape_xx - shape_yy) / (shape_xx + shape_yy) AS e1, 2 * shape_xy / (shape_xx + shape_yy) AS
    e2, photo_z, photo_z_err, tract FROM object WHERE extendedness = 1 AND flags = 0 AND i_model_flux > ${real 60 100} *
    i_model_flux_err AND photo_z BETWEEN 0.3 AND 1.5
- name: spectroscopic_target_rows
  group: OBJECT_EXTRACTION
  set: SCIENCE
  sql: >-
    SELECT * FROM object WHERE object_class = 'qso' AND MAG(r_psf_flux) < ${real 21.5 22.5} AND ebv < 0.1
- name: unclassified_bright_rows
  group: OBJECT_EXTRACTION
  set: SCIENCE
  sql: >-
    SELECT * FROM object WHERE object_class = 'unknown' AND ${band}_psf_flux > ${real 20000 60000} AND flags = 0
- name: noise_model_fit
  group: DETECTION
  set: SCIENCE
  sql: >-
    SELECT band, REGR_SLOPE(psf_flux_err * psf_flux_err, psf_flux) AS inverse_gain, REGR_INTERCEPT(psf_flux_err *
    psf_flux_err, psf_flux) AS read_noise, CORR(psf_flux_err, SQRT(sky_background) * psf_fwhm) AS sky_correlation FROM
    detection WHERE psf_flux BETWEEN 0 AND ${real 5000 50000} AND mjd > ${real 60800 62000} GROUP BY band
- name: yearly_sky_coverage
  group: DETECTION
  set: SCIENCE
  sql: >-
    SELECT FLOOR((mjd - 60800) / 365.25) AS survey_year, FLOOR(ra / ${size=int 6 12}) AS ra_bin, FLOOR(dec / ${size}) AS
    dec_bin, COUNT(*) AS n, SUM(1 / (psf_flux_err * psf_flux_err)) AS weight FROM detection WHERE band = '${band}' GROUP BY
    1, 2, 3
- name: seeing_quartiles
  group: DETECTION
  set: SCIENCE
  sql: >-
    SELECT band, PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY psf_fwhm) AS lower_quartile, MEDIAN(psf_fwhm) AS median_fwhm
    FROM detection WHERE detector BETWEEN ${first=int 0 170} AND ${first} + ${int 8 18} AND flags = 0 GROUP BY band
- name: hot_pixel_search
  group: DETECTION
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 100 500} detector, FLOOR(x / ${size=int 100 200}) AS x_bin, FLOOR(y / ${size}) AS y_bin, COUNT(*) AS n
    FROM detection WHERE BIT_AND(flags, ${choice 1 2 4 8 16}) <> 0 GROUP BY 1, 2, 3 ORDER BY n DESC, detector, x_bin, y_bin
- name: pull_distribution
  group: DETECTION
  set: SCIENCE
  sql: >-
    SELECT band, ROUND((ap_flux - psf_flux) / SQRT(ap_flux_err * ap_flux_err + psf_flux_err * psf_flux_err) * ${int 4 12})
    AS bin, COUNT(*) AS n FROM detection WHERE psf_flux_err > 0 AND sky_background BETWEEN ${real 100 250} AND
    ${real 600 1500} GROUP BY 1, 2
- name: von_neumann_ratio
  group: LIGHT_CURVE
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 100 1000} object_id, AVG(step * step) / VAR_SAMP(psf_flux) AS eta FROM (SELECT object_id, psf_flux,
    psf_flux - LAG(psf_flux) OVER (PARTITION BY object_id ORDER BY mjd, detection_id) AS step FROM detection WHERE band =
    '${choice r i}' AND flags = 0 AND psf_flux IS NOT NULL) AS steps GROUP BY object_id HAVING COUNT(*) >= ${int 10 20}
    ORDER BY eta, object_id
- name: stetson_kurtosis_index
  group: LIGHT_CURVE
  set: SCIENCE
  sql: >-
    SELECT FLOOR(k * ${int 20 60}) AS bin, COUNT(*) AS objects FROM (SELECT object_id, AVG(ABS(pull)) / SQRT(AVG(pull *
    pull)) AS k FROM (SELECT object_id, (psf_flux - AVG(psf_flux) OVER (PARTITION BY object_id, band)) / psf_flux_err AS
    pull FROM detection WHERE psf_flux_err > 0 AND band IN ('${b2}', '${b3}')) AS pulls GROUP BY object_id HAVING COUNT(*) >
    ${int 8 20}) AS indexes GROUP BY 1
- name: excess_variance
  group: LIGHT_CURVE
  set: SCIENCE
  sql: >-
    SELECT band, COUNT(*) AS curves, AVG(excess) AS mean_excess, SUM(CASE WHEN excess > ${real 0.02 0.1} THEN 1 ELSE 0 END)
    AS variables FROM (SELECT object_id, band, (VAR_SAMP(psf_flux) - AVG(psf_flux_err * psf_flux_err)) /
    POWER(AVG(psf_flux), 2) AS excess FROM detection WHERE flags = 0 GROUP BY object_id, band HAVING COUNT(psf_flux) >=
    ${int 4 10} AND AVG(psf_flux) > ${real 200 600}) AS curves GROUP BY band
- name: revisit_gap_histogram
  group: LIGHT_CURVE
  set: SCIENCE
  sql: >-
    SELECT FLOOR(LOG10(gap) * ${int 3 9} + 0.123) AS bin, COUNT(*) AS n FROM (SELECT LEAD(mjd) OVER (PARTITION BY object_id
    ORDER BY mjd) - mjd AS gap FROM detection WHERE psf_fwhm < ${real 0.7 0.9}) AS gaps WHERE gap > 0 GROUP BY 1
- name: secular_fading
  group: LIGHT_CURVE
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 100 1000} object_id, COUNT(*) AS n, REGR_SLOPE(MAG(psf_flux), mjd) * 365.25 AS magnitudes_per_year FROM
    detection WHERE psf_flux > ${real 4 8} * psf_flux_err AND flags = 0 GROUP BY object_id HAVING COUNT(*) >= ${int 15 30}
    AND MAX(mjd) - MIN(mjd) > 1000 ORDER BY magnitudes_per_year DESC, object_id
- name: stacked_colours
  group: LIGHT_CURVE
  set: SCIENCE
  sql: >-
    SELECT FLOOR(-2.5 * LOG10(blue / red) * ${int 10 30}) AS bin, COUNT(*) AS objects FROM (SELECT object_id, SUM(psf_flux /
    POWER(psf_flux_err, 2)) FILTER (WHERE band = '${b2}') / SUM(1 / POWER(psf_flux_err, 2)) FILTER (WHERE band = '${b2}') AS
    blue, SUM(psf_flux / POWER(psf_flux_err, 2)) FILTER (WHERE band = '${b3}') / SUM(1 / POWER(psf_flux_err, 2)) FILTER
    (WHERE band = '${b3}') AS red FROM detection WHERE sky_background < ${real 600 1500} GROUP BY object_id) AS stacks WHERE
    blue > 50 AND red > 50 GROUP BY 1
- name: photometric_repeatability
  group: LIGHT_CURVE
  set: SCIENCE
  sql: >-
    SELECT FLOOR(mean_magnitude * ${int 2 5}) AS bin, COUNT(*) AS objects, MEDIAN(scatter) AS repeatability FROM (SELECT
    object_id, AVG(MAG(psf_flux)) AS mean_magnitude, STDDEV_SAMP(MAG(psf_flux)) AS scatter FROM detection WHERE band =
    '${band}' AND psf_flux > ${real 3 6} * psf_flux_err GROUP BY object_id HAVING COUNT(*) >= ${int 3 8}) AS curves GROUP BY
    1
- name: psf_model_extract
  group: DETECTION_EXTRACTION
  set: SCIENCE
  sql: >-
    SELECT detection_id, visit_id, detector, x, y, psf_fwhm, sky_background FROM detection WHERE band = '${band}' AND
    psf_flux > ${real 50 80} * psf_flux_err AND flags = 0
- name: rr_lyrae_candidates
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT o.object_id, o.ra, o.dec, COUNT(*) AS n, STDDEV_SAMP(MAG(d.psf_flux)) AS scatter FROM object AS o JOIN detection
    AS d ON d.object_id = o.object_id WHERE o.object_class = 'star' AND MAG(o.g_psf_flux) - MAG(o.r_psf_flux) BETWEEN -0.15
    AND ${real 0.3 0.5} AND d.psf_flux > 8 * d.psf_flux_err GROUP BY o.object_id, o.ra, o.dec HAVING COUNT(*) > ${int 10 25}
    AND STDDEV_SAMP(MAG(d.psf_flux)) > ${real 0.15 0.3}
- name: quasar_structure_function
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT FLOOR(LOG10(time_lag / (1 + photo_z)) * ${int 3 8}) AS bin, COUNT(*) AS pairs, AVG(change * change) AS
    mean_square FROM (SELECT o.photo_z, d.mjd - LAG(d.mjd) OVER (PARTITION BY d.object_id, d.band ORDER BY d.mjd,
    d.detection_id) AS time_lag, MAG(d.psf_flux) - LAG(MAG(d.psf_flux)) OVER (PARTITION BY d.object_id, d.band ORDER BY
    d.mjd, d.detection_id) AS change FROM detection AS d JOIN object AS o ON o.object_id = d.object_id WHERE o.object_class
    = 'qso' AND d.psf_flux > ${real 50 200}) AS lags WHERE time_lag > 0 GROUP BY 1
- name: nuclear_transients
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 100 1000} d.detection_id, o.object_id, o.photo_z, d.mjd, (d.psf_flux - o.${band}_psf_flux) /
    d.psf_flux_err AS significance FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.object_class =
    'galaxy' AND o.photo_z < ${real 0.4 0.9} AND d.band = '${band}' AND d.psf_flux > 2 * o.${band}_psf_flux AND
    DISTANCE(o.ra, o.dec, d.ra, d.dec) < ${arcsec 0.2 0.5} ORDER BY significance DESC, d.detection_id
- name: astrometric_error_by_magnitude
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT d.band, FLOOR(MAG(o.r_psf_flux) * ${int 1 3}) AS bin, COUNT(*) AS n, AVG(DISTANCE(o.ra, o.dec, d.ra, d.dec)) *
    3600 AS mean_offset FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.extendedness = 0 AND
    o.r_psf_flux > ${real 200 800} AND d.flags = 0 GROUP BY 1, 2
- name: illumination_correction
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT FLOOR(d.x / ${size=int 100 250}) AS x_bin, FLOOR(d.y / ${size}) AS y_bin, COUNT(*) AS n, AVG(d.ap_flux /
    o.r_psf_flux) AS response, STDDEV_POP(d.ap_flux / o.r_psf_flux) AS scatter FROM detection AS d JOIN object AS o ON
    o.object_id = d.object_id WHERE o.extendedness < 0.5 AND o.flags = 0 AND o.r_psf_flux > ${real 200 700} GROUP BY 1, 2
- name: clean_epoch_counts
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT epochs, COUNT(*) AS objects FROM (SELECT o.object_id, COUNT(d.detection_id) AS epochs FROM object AS o LEFT JOIN
    detection AS d ON d.object_id = o.object_id AND d.band = '${band}' AND d.psf_fwhm < ${real 0.7 1} WHERE o.object_class =
    'galaxy' AND o.photo_z > ${real 0.2 0.8} GROUP BY o.object_id) AS counts GROUP BY epochs
- name: seeing_bias_of_galaxies
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT FLOOR(d.psf_fwhm * ${int 5 12}) AS seeing_bin, FLOOR(SQRT(o.shape_xx + o.shape_yy) * 2) AS size_bin, COUNT(*) AS
    n, SUM(d.psf_flux) / SUM(d.ap_flux) AS concentration FROM detection AS d JOIN object AS o ON o.object_id = d.object_id
    WHERE o.extendedness = 1 AND o.r_model_flux > ${real 300 900} GROUP BY 1, 2
- name: supernova_rate_by_redshift
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT FLOOR(o.photo_z * ${int 4 12}) AS bin, FLOOR((d.mjd - 60800) / 365.25) AS survey_year, COUNT(DISTINCT
    o.object_id) AS hosts FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.object_class = 'galaxy'
    AND d.psf_flux - o.r_psf_flux > ${real 3 4} * d.psf_flux_err AND d.flags = 0 GROUP BY 1, 2
- name: tract_zero_point_offsets
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT o.tract, d.band, COUNT(*) AS n, SUM((d.psf_flux - o.r_psf_flux) * o.r_psf_flux / POWER(d.psf_flux_err, 2)) /
    SUM(POWER(o.r_psf_flux / d.psf_flux_err, 2)) AS flux_offset FROM object AS o JOIN detection AS d ON d.object_id =
    o.object_id WHERE o.object_class = 'star' AND o.r_psf_flux > ${real 150 600} AND BIT_AND(d.flags, ${int 1 255}) = 0
    GROUP BY o.tract, d.band
- name: peak_epochs_of_hosts
  group: OBJECT_JOIN
  set: SCIENCE
  sql: >-
    SELECT band, FLOOR(photo_z * ${int 2 6}) AS bin, COUNT(*) AS n, AVG(mjd) AS mean_date FROM (SELECT d.band, d.mjd,
    o.photo_z, ROW_NUMBER() OVER (PARTITION BY d.object_id ORDER BY d.psf_flux DESC, d.detection_id) AS flux_rank FROM
    detection AS d JOIN object AS o ON o.object_id = d.object_id WHERE o.photo_z < ${real 0.3 0.6} AND d.psf_flux > 0) AS
    ranked WHERE flux_rank = 1 GROUP BY 1, 2
- name: cloudy_visits
  group: VISIT_JOIN
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 50 400} v.visit_id, v.band, v.mjd, v.zero_point, COUNT(*) AS n, AVG(d.psf_flux_err) AS noise FROM visit
    AS v JOIN detection AS d ON d.visit_id = v.visit_id WHERE v.airmass < ${real 1.3 2} AND d.flags = 0 GROUP BY v.visit_id,
    v.band, v.mjd, v.zero_point HAVING COUNT(d.psf_flux_err) > 10 ORDER BY noise DESC, v.visit_id
- name: optical_psf_floor
  group: VISIT_JOIN
  set: SCIENCE
  sql: >-
    SELECT d.detector, v.band, COUNT(*) AS n, AVG(d.psf_fwhm * d.psf_fwhm - POWER(v.seeing * POWER(v.airmass, 0.6), 2)) AS
    excess FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id WHERE v.mjd BETWEEN ${real 60800 61800} AND
    ${real 63000 64450} GROUP BY d.detector, v.band
- name: recalibrated_variables
  group: VISIT_JOIN
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 100 600} d.object_id, COUNT(*) AS n, STDDEV_SAMP(d.psf_flux * POWER(10, 0.04 * (v.zero_point - 31.4)))
    / AVG(d.psf_flux_err) AS variability FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id WHERE v.airmass <
    ${real 1.2 1.6} AND v.seeing < ${real 0.9 1.3} AND d.psf_flux_err > 0 GROUP BY d.object_id HAVING COUNT(*) >
    ${int 10 25} ORDER BY variability DESC, d.object_id
- name: satellite_trail_detectors
  group: VISIT_JOIN
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 100 500} v.visit_id, d.detector, COUNT(*) AS n FROM detection AS d JOIN visit AS v ON v.visit_id =
    d.visit_id WHERE v.mjd - FLOOR(v.mjd) < ${real 0.1 0.3} AND BIT_AND(d.flags, ${int 16 240}) <> 0 GROUP BY v.visit_id,
    d.detector ORDER BY n DESC, v.visit_id, d.detector
- name: better_than_typical_seeing
  group: VISIT_JOIN
  set: SCIENCE
  sql: >-
    SELECT d.band, COUNT(*) AS n, AVG(d.ap_flux - d.psf_flux) AS aperture_loss, VAR_POP(d.psf_fwhm) AS variance FROM
    detection AS d JOIN visit AS v ON v.visit_id = d.visit_id JOIN (SELECT band, AVG(seeing) AS typical FROM visit GROUP BY
    band) AS t ON t.band = v.band WHERE v.seeing < ${real 0.8 1.1} * t.typical GROUP BY d.band
- name: mirror_degradation
  group: VISIT_JOIN
  set: SCIENCE
  sql: >-
    SELECT v.band, FLOOR((v.mjd - 60800) / ${int 60 180}) AS epoch_bin, COUNT(*) AS n, REGR_SLOPE(MAG(d.psf_flux) -
    MAG(o.r_psf_flux), v.airmass) AS extinction, AVG(v.zero_point) AS mean_zero_point FROM detection AS d JOIN object AS o
    ON o.object_id = d.object_id JOIN visit AS v ON v.visit_id = d.visit_id WHERE o.object_class = 'star' AND o.r_psf_flux >
    ${real 500 1500} AND v.mjd < 64300 GROUP BY 1, 2 HAVING MAX(v.airmass) - MIN(v.airmass) > 0.1
- name: sky_flux_consistency
  group: VISIT_JOIN
  set: SCIENCE
  sql: >-
    SELECT FLOOR(LOG10(d.sky_background / (v.exposure_time * POWER(10, -0.4 * (v.sky_brightness - 22)))) * ${int 5 20}) AS
    bin, COUNT(*) AS n, MAX(v.airmass) AS highest_airmass FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id
    WHERE d.detector < ${int 60 188} AND v.band <> '${band}' GROUP BY 1
- name: blue_star_light_curves
  group: JOIN_EXTRACTION
  set: SCIENCE
  sql: >-
    SELECT d.detection_id, o.object_id, o.ra, o.dec, d.band, d.mjd, MAG(d.psf_flux) AS magnitude, d.psf_flux_err FROM object
    AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.object_class = 'star' AND o.g_psf_flux > ${real 1.1 1.3} *
    o.r_psf_flux AND o.r_psf_flux > ${real 2000 4000}
- name: lensed_quasar_pairs
  group: NEIGHBOR
  set: SCIENCE
  sql: >-
    SELECT TOP ${int 100 500} a.object_id, b.object_id AS neighbor_id, ABS(MAG(a.g_psf_flux) - MAG(a.i_psf_flux) -
    MAG(b.g_psf_flux) + MAG(b.i_psf_flux)) AS colour_difference FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec,
    b.ra, b.dec) < ${arcsec 2 6} WHERE a.object_class = 'qso' AND b.extendedness = 0 AND a.object_id <> b.object_id ORDER BY
    colour_difference, a.object_id, neighbor_id
- name: bright_star_halo_artifacts
  group: NEIGHBOR
  set: SCIENCE
  sql: >-
    SELECT FLOOR(MAG(a.r_psf_flux)) AS bin, COUNT(*) AS neighbors, AVG(CASE WHEN b.flags <> 0 THEN 1.0 ELSE 0.0 END) AS
    flagged FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 6 10} WHERE a.object_class =
    'star' AND a.r_psf_flux > ${real 3 10} * b.r_psf_flux AND a.r_psf_flux > 500 GROUP BY 1
- name: duplicate_sources_by_tract
  group: NEIGHBOR
  set: SCIENCE
  sql: >-
    SELECT a.tract, COUNT(*) AS duplicates FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) <
    ${arcsec 0.7 2} WHERE a.object_id < b.object_id AND a.is_primary AND b.is_primary GROUP BY a.tract
- name: astrometric_lensing_events
  group: NEIGHBOR
  set: SCIENCE
  sql: >-
    SELECT a.object_id, b.object_id AS neighbor_id, a.pm_ra, a.pm_dec FROM object AS a JOIN object AS b ON DISTANCE(a.ra,
    a.dec, b.ra, b.dec) < ${arcsec 2 5} WHERE a.object_id <> b.object_id AND SQRT(a.pm_ra * a.pm_ra + a.pm_dec * a.pm_dec) >
    ${real 15 30} AND (b.dec - a.dec) * a.pm_dec > 0 AND COALESCE(b.parallax, 0) < a.parallax
- name: background_reddening
  group: NEIGHBOR
  set: SCIENCE
  sql: >-
    SELECT FLOOR(a.photo_z * ${int 2 5}) AS bin, COUNT(*) AS pairs, AVG(MAG(b.${b1}_model_flux) - MAG(b.${b3}_model_flux))
    AS mean_colour, STDDEV_POP(MAG(b.${b1}_model_flux) - MAG(b.${b3}_model_flux)) AS scatter FROM object AS a JOIN object AS
    b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < ${arcsec 5 10} WHERE a.object_class = 'galaxy' AND b.photo_z > a.photo_z +
    ${real 0.2 0.5} GROUP BY 1
