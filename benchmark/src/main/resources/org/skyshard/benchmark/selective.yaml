# Queries that need few rows, or one pass. They run beside the scan list. SelectiveGenerator adds placeholders for a color that a
# few dozen objects exceed, and for the visit and time of a sampled detection. See object.yaml.
- name: selected_light_curves
  group: SELECTIVE_JOIN
  sql: >-
    SELECT d.object_id, d.mjd, d.band, d.psf_flux, d.psf_flux_err FROM object AS o JOIN detection AS d ON d.object_id = o.object_id
    WHERE o.g_psf_flux / NULLIF(o.i_psf_flux, 0) > ${color} * ${real 1 2}
- name: visit_detections
  group: ONE_VISIT
  sql: SELECT object_id, mjd, ra, dec, psf_flux, psf_flux_err FROM detection WHERE visit_id = ${visit_id}
- name: night_detections
  group: ONE_NIGHT
  sql: >-
    SELECT object_id, mjd, ra, dec, psf_flux, psf_flux_err FROM detection WHERE mjd >= ${night} AND mjd < ${night} + 1
- name: bright_flux_deviation
  group: ROBUST_STATISTICS
  sql: >-
    WITH bright AS (SELECT psf_flux AS flux FROM detection WHERE band = '${band}' AND psf_flux > ${int 300 600} * psf_flux_err)
    SELECT COUNT(*) AS n, MEDIAN(ABS(flux - (SELECT MEDIAN(flux) FROM bright))) AS deviation FROM bright
- name: clipped_bright_flux
  group: ROBUST_STATISTICS
  sql: >-
    WITH bright AS (SELECT psf_flux AS flux FROM detection WHERE band = '${band}' AND psf_flux > ${int 300 600} * psf_flux_err),
    once AS (SELECT flux FROM bright WHERE ABS(flux - (SELECT AVG(flux) FROM bright)) < 3 * (SELECT STDDEV_POP(flux) FROM bright))
    SELECT COUNT(*) AS n, AVG(flux) AS mean_flux FROM once
    WHERE ABS(flux - (SELECT AVG(flux) FROM once)) < 3 * (SELECT STDDEV_POP(flux) FROM once)
- name: uploaded_objects
  group: UPLOADED_IDS
  sql: >-
    SELECT o.object_id, o.ra, o.dec, o.${b1}_psf_flux, o.${b2}_psf_flux FROM TAP_UPLOAD.ids AS u JOIN object AS o ON o.object_id = u.id
