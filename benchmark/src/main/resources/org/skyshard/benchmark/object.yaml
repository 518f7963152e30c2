# Scans of the object table. TemplateRenderer defines the placeholders. In every template of every file, the leading
# columns of the result are an exact key, and an ORDER BY has no ties, so that results can be compared row by row.
- name: colour_cut_count
  group: OBJECT
  sql: >-
    SELECT COUNT(*) AS n, AVG(MAG(${b2}_psf_flux)) AS mean_magnitude FROM object
    WHERE is_primary AND MAG(${b1}_psf_flux) - MAG(${b2}_psf_flux) BETWEEN ${real -0.3 0.3} AND ${real 0.5 1.4}
    AND MAG(${b2}_psf_flux) - MAG(${b3}_psf_flux) < ${real 0.2 1} AND ${b2}_psf_flux / ${b2}_psf_flux_err > ${real 3 10}
- name: magnitude_histogram
  group: OBJECT
  sql: >-
    SELECT object_class, FLOOR(MAG(${band}_model_flux) / ${real 0.05 0.4}) AS bin, COUNT(*) AS n FROM object
    WHERE BIT_AND(flags, ${int 1 255}) = 0 AND ebv < ${real 0.1 1} GROUP BY 1, 2
- name: colour_magnitude_diagram
  group: OBJECT
  sql: >-
    SELECT FLOOR((MAG(${b1}_psf_flux) - MAG(${b2}_psf_flux)) * ${int 8 25}) AS colour_bin,
    FLOOR(MAG(${b2}_psf_flux) * ${int 4 10}) AS magnitude_bin, COUNT(*) AS n FROM object
    WHERE extendedness < 0.5 AND ${b1}_psf_flux > ${real 3 8} * ${b1}_psf_flux_err AND ${b2}_psf_flux > 0 GROUP BY 1, 2
- name: healpix_density_map
  group: OBJECT
  sql: >-
    SELECT ivo_healpix_index(${int 4 7}, ra, dec) AS cell, COUNT(*) AS n, AVG(ebv) AS mean_ebv FROM object
    WHERE object_class = '${choice star galaxy}' AND MAG(${band}_model_flux) < ${real 24.5 26.5} GROUP BY 1
- name: tract_depth
  group: OBJECT
  sql: >-
    SELECT tract, COUNT(*) AS n, AVG(${band}_psf_flux_err) AS mean_error, MIN(${band}_psf_flux_err) AS best_error
    FROM object WHERE is_primary AND detection_count >= ${int 3 30} GROUP BY tract HAVING COUNT(*) > ${int 1 4}
- name: fastest_movers
  group: OBJECT
  sql: >-
    SELECT TOP ${int 50 1000} object_id, ra, dec, SQRT(pm_ra * pm_ra + pm_dec * pm_dec) AS motion FROM object
    WHERE parallax / parallax_err > ${real 1 5} AND flags = 0 ORDER BY motion DESC, object_id
- name: weighted_parallax
  group: OBJECT
  sql: >-
    SELECT FLOOR(MAG(${band}_psf_flux)) AS bin,
    SUM(parallax / (parallax_err * parallax_err)) / SUM(1 / (parallax_err * parallax_err)) AS mean_parallax,
    STDDEV_POP(parallax) AS scatter FROM object WHERE object_class = 'star' AND parallax_err < ${real 0.3 1} GROUP BY 1
- name: median_redshift
  group: OBJECT
  sql: >-
    SELECT FLOOR(MAG(${band}_model_flux) * ${int 1 3}) AS bin, MEDIAN(photo_z) AS median_z, COUNT(*) AS n FROM object
    WHERE object_class = 'galaxy' AND photo_z_err < ${real 0.05 0.2} AND ${band}_model_flux > ${real 50 200} GROUP BY 1
- name: quality_case_sums
  group: OBJECT
  sql: >-
    SELECT object_class, SUM(CASE WHEN ${b1}_psf_flux IS NULL THEN 1 ELSE 0 END) AS missing,
    SUM(CASE WHEN ${b2}_psf_flux > ${real 4 12} * ${b2}_psf_flux_err THEN 1 ELSE 0 END) AS significant,
    SUM(CASE WHEN BIT_AND(flags, ${int 1 255}) <> 0 THEN 0 WHEN is_primary THEN ${b3}_model_flux ELSE 0 END) AS clean_flux
    FROM object GROUP BY object_class
- name: ellipticity_grid
  group: OBJECT
  sql: >-
    SELECT FLOOR(ra / ${size=real 2 6}) AS ra_bin, FLOOR(dec / ${size}) AS dec_bin,
    AVG((shape_xx - shape_yy) / (shape_xx + shape_yy)) AS e1, AVG(2 * shape_xy / (shape_xx + shape_yy)) AS e2
    FROM object WHERE extendedness > 0.5 AND shape_xx + shape_yy > ${real 4 8} GROUP BY 1, 2
- name: colour_redshift_correlation
  group: OBJECT
  sql: >-
    SELECT COUNT(*) AS n, CORR(MAG(${b1}_model_flux) - MAG(${b3}_model_flux), photo_z) AS correlation,
    VAR_SAMP(photo_z) AS z_variance FROM object WHERE photo_z BETWEEN ${real 0.05 0.4} AND ${real 1 3} AND is_primary
- name: dereddened_dropouts
  group: OBJECT
  sql: >-
    SELECT object_id, MAG(${b2}_model_flux) - ${real 1.5 3.5} * ebv AS magnitude, photo_z FROM object
    WHERE object_class IN ('qso', 'unknown', 'galaxy') AND ${b2}_model_flux > ${real 300 900}
    AND (${b1}_model_flux IS NULL OR ${b1}_model_flux < ${real 0.1 0.4} * ${b2}_model_flux)
    ORDER BY magnitude, object_id LIMIT ${int 100 500}
- name: concentration_percentiles
  group: OBJECT
  set: HELD_OUT
  sql: >-
    SELECT object_class,
    PERCENTILE_CONT(${real 0.05 0.3}) WITHIN GROUP (ORDER BY ${band}_model_flux / ${band}_psf_flux) AS low,
    PERCENTILE_CONT(${real 0.7 0.95}) WITHIN GROUP (ORDER BY ${band}_model_flux / ${band}_psf_flux) AS high
    FROM object WHERE ${band}_psf_flux > ${real 200 900} GROUP BY object_class
- name: class_rollup
  group: OBJECT
  set: HELD_OUT
  sql: >-
    SELECT object_class, is_primary, COUNT(*) AS n, AVG(ra_err * ra_err + dec_err * dec_err) AS position_variance
    FROM object WHERE detection_count > ${int 0 40} GROUP BY ROLLUP (object_class, is_primary)
- name: reduced_motion_diagram
  group: OBJECT
  set: HELD_OUT
  sql: >-
    SELECT ROUND(MAG(${band}_psf_flux) + 2.5 * LOG10(pm_ra * pm_ra + pm_dec * pm_dec)) AS reduced_motion,
    COUNT(*) AS n, COUNT(DISTINCT tract) AS tracts FROM object WHERE ABS(pm_ra) + ABS(pm_dec) > ${real 8 25} GROUP BY 1
- name: star_fraction_map
  group: OBJECT
  set: HELD_OUT
  sql: >-
    SELECT ivo_healpix_index(${int 3 6}, ra, dec) AS cell, AVG(CASE WHEN object_class = 'star' THEN 1.0 ELSE 0.0 END) AS stars,
    MAX(${band}_psf_flux) AS brightest, COUNT(*) FILTER (WHERE flags <> 0) AS flagged FROM object
    WHERE COALESCE(${band}_psf_flux_err, 1000) < ${real 20 80} GROUP BY 1
- name: ellipse_outliers
  group: OBJECT
  set: HELD_OUT
  sql: >-
    SELECT TOP ${int 20 300} object_id, POWER(shape_xx * shape_yy - shape_xy * shape_xy, 0.25) AS radius,
    DEGREES(ATAN2(2 * shape_xy, shape_xx - shape_yy)) / 2 AS angle FROM object
    WHERE shape_xx * shape_yy > shape_xy * shape_xy AND GREATEST(ra_err, dec_err) < ${real 0.05 0.2}
    ORDER BY radius DESC, object_id
- name: luminosity_function
  group: OBJECT
  set: HELD_OUT
  sql: >-
    SELECT FLOOR(absolute_magnitude * ${int 2 5}) AS bin, COUNT(*) AS n, SUM(1 / (parallax * parallax)) AS weight
    FROM (SELECT MAG(${band}_psf_flux) + 5 * LOG10(parallax) - 10 AS absolute_magnitude, parallax FROM object
    WHERE parallax > ${real 2 5} * parallax_err AND NOT (ebv > ${real 0.2 0.8})) AS nearby GROUP BY 1
- name: galaxy_sample
  group: OBJECT_EXTRACTION
  sql: >-
    SELECT object_id, ra, dec, photo_z, photo_z_err, shape_xx, shape_yy, shape_xy, g_model_flux, r_model_flux,
    i_model_flux, z_model_flux FROM object WHERE object_class = 'galaxy' AND is_primary AND MAG(i_model_flux) < ${real 22.5 23.5}
- name: all_columns_sample
  group: OBJECT_EXTRACTION
  sql: SELECT * FROM object WHERE ${band}_psf_flux / ${band}_psf_flux_err > ${real 150 250} AND flags = 0
- name: stellar_colours
  group: OBJECT_EXTRACTION
  set: HELD_OUT
  sql: >-
    SELECT object_id, ra, dec, MAG(${b2}_psf_flux) AS magnitude, MAG(${b1}_psf_flux) - MAG(${b2}_psf_flux) AS colour,
    pm_ra, pm_dec, object_class FROM object WHERE parallax > ${real 6 9} * parallax_err AND extendedness < 0.5
- name: rare_object_rows
  group: OBJECT_EXTRACTION
  wide_only: true
  sql: >-
    SELECT * FROM object WHERE object_class = 'qso' AND photo_z > ${real 2.2 2.8}
    AND MAG(${band}_model_flux) < ${real 22.5 23.5}
- name: elongated_galaxy_rows
  group: OBJECT_EXTRACTION
  set: HELD_OUT
  wide_only: true
  sql: SELECT * FROM object WHERE shape_xx > ${real 4 5} * shape_yy AND extendedness > 0.5 AND is_primary
- name: nearby_fast_star_rows
  group: OBJECT_EXTRACTION
  set: HELD_OUT
  wide_only: true
  sql: SELECT * FROM object WHERE parallax > ${real 8 12} AND ABS(pm_dec) > ${real 18 24}
# Cones of 1% of the sky.
- name: regional_colours
  group: REGIONAL
  sql: >-
    SELECT FLOOR((MAG(${b1}_psf_flux) - MAG(${b2}_psf_flux)) * ${int 5 20}) AS bin, COUNT(*) AS n FROM object
    WHERE 1 = CONTAINS(POINT(ra, dec), CIRCLE(${real 0 360}, ${real -60 60}, 11.478)) GROUP BY 1
- name: regional_depth
  group: REGIONAL
  sql: >-
    SELECT band, COUNT(*) AS n, AVG(psf_flux_err) AS mean_error FROM detection
    WHERE 1 = CONTAINS(POINT(ra, dec), CIRCLE(${real 0 360}, ${real -60 60}, 11.478)) GROUP BY band
