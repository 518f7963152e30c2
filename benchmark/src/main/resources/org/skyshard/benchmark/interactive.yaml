# Interactive queries. InteractiveGenerator adds placeholders for a sampled object and a region around it. "check" names
# what the sample implies about the result. See object.yaml.
- name: object_row
  group: ID_ROW
  check: ONE_ROW_PER_ID
  sql: SELECT * FROM object WHERE object_id = ${id}
- name: object_photometry
  group: ID_ROW
  check: ONE_ROW_PER_ID
  sql: SELECT object_id, ra, dec, MAG(${band}_psf_flux) AS magnitude, object_class FROM object WHERE object_id = ${id}
- name: object_list
  group: ID_LIST
  check: ONE_ROW_PER_ID
  sql: SELECT object_id, ra, dec, g_psf_flux, r_psf_flux, i_psf_flux, flags FROM object WHERE object_id IN (${ids})
- name: light_curve
  group: ID_LIGHT_CURVE
  check: ONE_ROW_PER_DETECTION
  sql: >-
    SELECT detection_id, mjd, band, psf_flux, psf_flux_err FROM detection WHERE object_id = ${id} ORDER BY mjd, detection_id
- name: light_curve_with_visits
  group: ID_LIGHT_CURVE
  sql: >-
    SELECT d.detection_id, d.mjd, d.psf_flux, v.seeing, v.airmass FROM detection AS d JOIN visit AS v ON v.visit_id = d.visit_id
    WHERE d.object_id = ${id} AND d.band = '${band}'
- name: cone_search
  group: CONE
  check: INCLUDES_ID
  sql: >-
    SELECT object_id, ra, dec, ${band}_psf_flux, object_class FROM object
    WHERE 1 = CONTAINS(POINT('ICRS', ra, dec), CIRCLE('ICRS', ${ra}, ${dec}, ${radius}))
- name: nearest_objects
  group: CONE
  check: INCLUDES_ID
  sql: >-
    SELECT TOP ${int 1 20} object_id, DISTANCE(ra, dec, ${ra}, ${dec}) AS separation FROM object
    WHERE DISTANCE(ra, dec, ${ra}, ${dec}) < ${radius} ORDER BY separation, object_id
- name: detection_cone
  group: CONE
  sql: >-
    SELECT band, COUNT(*) AS n, AVG(psf_flux) AS mean_flux FROM detection
    WHERE 1 = CONTAINS(POINT(ra, dec), CIRCLE(${ra}, ${dec}, ${radius})) GROUP BY band
- name: polygon_search
  group: POLYGON
  check: INCLUDES_ID
  sql: SELECT object_id, ra, dec, r_model_flux, photo_z FROM object WHERE 1 = CONTAINS(POINT(ra, dec), POLYGON(${polygon}))
- name: box_search
  group: POLYGON
  check: INCLUDES_ID
  sql: >-
    SELECT object_id, ra, dec, extendedness FROM object
    WHERE ra BETWEEN ${minimum_ra} AND ${maximum_ra} AND dec BETWEEN ${minimum_dec} AND ${maximum_dec}
- name: regional_light_curve_summary
  group: REGION_JOIN
  sql: >-
    SELECT o.object_id, COUNT(*) AS n, AVG(d.psf_flux) AS mean_flux FROM object AS o JOIN detection AS d ON d.object_id = o.object_id
    WHERE 1 = CONTAINS(POINT(o.ra, o.dec), CIRCLE(${ra}, ${dec}, ${radius})) GROUP BY o.object_id
- name: regional_epochs
  group: REGION_JOIN
  sql: >-
    SELECT d.detection_id, o.object_id, d.mjd, d.psf_flux FROM object AS o JOIN detection AS d ON d.object_id = o.object_id
    WHERE DISTANCE(o.ra, o.dec, ${ra}, ${dec}) < ${radius} AND o.is_primary AND d.band = '${band}'
- name: night_log
  group: REPLICATED
  sql: SELECT visit_id, band, mjd, seeing FROM visit WHERE mjd BETWEEN ${night=int 60800 64449} AND ${night} + 1
- name: band_conditions
  group: REPLICATED
  sql: SELECT band, COUNT(*) AS n, AVG(seeing) AS mean_seeing FROM visit WHERE airmass < ${real 1.05 2} GROUP BY band
- name: object_list_rows
  group: ID_LIST
  wide_only: true
  check: ONE_ROW_PER_ID
  sql: SELECT * FROM object WHERE object_id IN (${ids})
- name: light_curve_rows
  group: ID_LIGHT_CURVE
  wide_only: true
  check: ONE_ROW_PER_DETECTION
  sql: SELECT * FROM detection WHERE object_id = ${id} ORDER BY mjd, detection_id
