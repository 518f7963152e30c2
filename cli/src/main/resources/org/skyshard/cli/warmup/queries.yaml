# The grammar of SampleQueries. <name> is one alternative of that rule, and <low..high> a number.
# An alternative applies only if the query's <from> has the aliases o, d and v that it uses.
from: |
  object o
  object o
  object o
  detection d
  detection d
  detection d
  detection d JOIN object o ON o.object_id = d.object_id
  object o JOIN detection d ON d.object_id = o.object_id
  detection d JOIN visit v ON v.visit_id = d.visit_id
  object o JOIN detection d ON d.object_id = o.object_id JOIN visit v ON v.visit_id = d.visit_id

scan: |
  <common_scan>
  <common_scan>
  <other_scan>
common_scan: |
  SELECT <aggregates> FROM <from> WHERE <filter>
  SELECT <key> AS k, <aggregates> FROM <from> WHERE <filter> GROUP BY 1
  SELECT <key> AS k, <aggregates> FROM <from> WHERE <filter> GROUP BY 1 HAVING COUNT(*) > <0..9>
  SELECT <key> AS k, <key> AS l, <aggregates> FROM <from> WHERE <filter> GROUP BY 1, 2
  SELECT TOP <10..900> <id>, <projection> AS p, <expression> AS e FROM <from> WHERE <filter> ORDER BY e <direction>, 1
  SELECT <id>, <projection> AS p, <projection> AS q, <projection> AS r FROM <from> WHERE <filter> AND <selective_predicate>
  SELECT TOP <10..900> <object_key>, <aggregates> FROM <from> WHERE <filter> GROUP BY 1 ORDER BY a <direction>, 1
other_scan: |
  SELECT <key> AS k, <aggregates> FROM <from> GROUP BY 1 ORDER BY 1
  SELECT TOP <10..500> <key> AS k, <key> AS l, <key> AS m, COUNT(*) AS n FROM <from> WHERE <filter> GROUP BY 1, 2, 3 ORDER BY n DESC, 1, 2, 3
  SELECT <key> AS k, <holistic_aggregate> AS a, COUNT(*) AS n FROM <from> WHERE <filter> AND <predicate> GROUP BY 1
  SELECT <object_key>, <aggregates> FROM <from> WHERE <filter> GROUP BY 1 HAVING COUNT(*) > <1..30> AND <aggregate> > <0.1..9.0>
  SELECT d.object_id, d.band, <aggregates> FROM <from> WHERE <filter> GROUP BY 1, 2 HAVING COUNT(*) > <9..30>
  SELECT o.object_id, o.ra, <aggregates>, MAX(d.mjd) FROM <from> WHERE <filter> GROUP BY 1, 2 HAVING COUNT(*) > <9..30>
  SELECT d.object_id, <holistic_aggregate> FROM <from> WHERE <filter> GROUP BY 1 HAVING COUNT(*) > <9..60>
  SELECT n / <1..9> AS k, COUNT(*), AVG(a) FROM (SELECT d.object_id, <aggregates> FROM <from> WHERE <filter> GROUP BY 1) AS g GROUP BY 1
  SELECT TOP <10..500> i, w FROM (SELECT d.detection_id AS i, <window> AS w FROM <from> WHERE <filter>) AS s WHERE w > <0.0..3.0> ORDER BY w DESC, i
  SELECT k, COUNT(*), AVG(w * w) FROM (SELECT d.object_id AS k, <window> AS w FROM <from> WHERE <filter>) AS s GROUP BY k HAVING COUNT(*) > <9..60>
  SELECT k, COUNT(*), MAX(w) FROM (SELECT d.band AS k, <window> AS w FROM <from> WHERE <filter>) AS s WHERE w <comparison> 1 GROUP BY k
  SELECT a.object_id, b.object_id AS other_id FROM <pairs> AND <pair_predicate>
  SELECT FLOOR(DISTANCE(a.ra, a.dec, b.ra, b.dec) * <1000..9000>) AS k, COUNT(*) FROM <pairs> GROUP BY 1
  SELECT o.* FROM <from> WHERE o.object_class = 'qso' AND <selective_predicate>
  SELECT o.object_class, COUNT(*) FROM object o WHERE EXISTS (SELECT 1 FROM detection c WHERE c.object_id = o.object_id AND c.x > <3000..4000>) GROUP BY 1
  SELECT o.tract, COUNT(c.mjd) FROM object o LEFT JOIN detection c ON c.object_id = o.object_id AND c.band = '<band>' GROUP BY 1
pairs: |
  object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < <0.0003..0.002> WHERE a.object_id <inequality> b.object_id
pair_predicate: |
  ABS(a.<band>_psf_flux - b.<band>_psf_flux) < <10.0..900.0>
  a.is_primary AND b.object_class = '<class>' AND a.ra_err > b.ra_err

aggregates: |
  COUNT(*) AS n, <aggregate> AS a
  COUNT(*) AS n, <aggregate> AS a, <aggregate> AS b
aggregate: |
  COUNT(*)
  COUNT(<column>)
  AVG(<column>)
  AVG(<expression>)
  AVG(<expression>)
  SUM(<expression>)
  SUM(<integer>)
  SUM(<expression>) / SUM(1 / POWER(<error>, 2))
  MIN(<expression>)
  MAX(<column>) - MIN(<column>)
  MAX(<integer>)
  STDDEV_SAMP(<column>)
  STDDEV_POP(<expression>)
  CORR(<expression>, <column>)
  REGR_SLOPE(<expression>, <column>)
  SUM(CASE WHEN <predicate> THEN 1 ELSE 0 END)
  SUM(CASE WHEN <predicate> THEN 0 WHEN <predicate> THEN <column> ELSE 1 END)
  AVG(<expression>) FILTER (WHERE <predicate>)
holistic_aggregate: |
  MEDIAN(<expression>)
  PERCENTILE_CONT(<0.1..0.9>) WITHIN GROUP (ORDER BY <column>)
  COUNT(DISTINCT <integer>)
window: |
  <column> - LAG(<column>) OVER (PARTITION BY <partition> ORDER BY d.mjd, d.detection_id)
  LEAD(<expression>) OVER (PARTITION BY <partition> ORDER BY d.mjd)
  <column> - AVG(<column>) OVER (PARTITION BY <partition>)
  AVG(<column>) OVER (PARTITION BY <partition> ORDER BY d.mjd ROWS <1..5> PRECEDING)
  ROW_NUMBER() OVER (PARTITION BY <partition> ORDER BY d.psf_flux <direction>, d.detection_id)
partition: |
  d.object_id
  d.object_id, d.band

key: |
  <label>
  <integer>
  FLOOR(<coordinate> / <20..300>)
  FLOOR(<coordinate> / <20.0..300.0>)
  FLOOR(<fraction> * <2..20>)
  FLOOR(<magnitude> * <1..5>)
  ROUND(LOG10(<error>), 1)
  <cell>
cell: |
  ivo_healpix_index(<2..6>, o.ra, o.dec)
  ivo_healpix_index(<2..4>, d.ra, d.dec)
object_key: |
  o.object_id
  d.object_id

filter: |
  <predicate>
  <predicate> AND <predicate>
  <predicate> AND <predicate>
  <predicate> AND <predicate> AND <predicate>
predicate: |
  <fraction> <comparison> <0.1..1.5>
  <flux> <comparison> <0.0..3000.0>
  <column> > 0
  <flux> > <1.0..20.0> * <error>
  <flux> / <error> <comparison> <1.0..20.0>
  <label_predicate>
  <label_predicate>
  <integer_predicate>
  <integer_predicate>
  <other_predicate>
  <other_predicate>
label_predicate: |
  o.object_class = '<class>'
  o.object_class IN ('<class>', '<class>')
  o.is_primary
  d.band = '<band>'
  d.band = '<band>'
  d.band IN ('<band>', '<band>')
  v.band <inequality> '<band>'
  v.band = '<band>'
integer_predicate: |
  <flags> = 0
  BIT_AND(<flags>, <1..255>) = 0
  BIT_AND(<flags>, <1..255>) != 0
  <integer> <comparison> <1..100>
other_predicate: |
  <magnitude> <comparison> <21.0..26.0>
  <magnitude> - <magnitude> BETWEEN <0.0..0.2> AND <0.3..2.0>
  <expression> <comparison> <expression>
  <fraction> BETWEEN <0.0..0.8> AND <0.9..2.0>
  <flux> IS NOT NULL
  (<flux> IS NULL OR NOT (<predicate>))
  d.mjd <comparison> <61000.0..64000.0>
  d.mjd BETWEEN <61000.0..62000.0> AND <62000.0..64000.0>
  o.extendedness = <0..1>
selective_predicate: |
  o.object_class = '<class>' AND <magnitude> < <21.0..25.0>
  d.mjd - <61000.0..64000.0> BETWEEN 0 AND <20.0..400.0>
  d.band = '<band>' AND <flux> > <0.0..3000.0>
comparison: |
  <
  >
  <=
  >=
inequality: |
  <
  !=
direction: |
  ASC
  DESC
  DESC

expression: |
  <column>
  <magnitude>
  <flux> / <error>
  (<flux> - <flux>) / <error>
  <flux> / (<error> * <error>)
  <other_expression>
  <other_expression>
other_expression: |
  <magnitude> - <magnitude>
  ABS(<column> - <column>)
  <0.1..9.0> * <column> + <expression>
  SQRT(<error> * <error> + POWER(<column>, 2))
  <column> / (1 + <fraction>)
  POWER(10, -0.4 * <fraction>) + POWER(<error>, <0.1..0.9>)
  LN(<error>) - EXP(-<fraction>)
  COS(RADIANS(<coordinate>)) * SIN(RADIANS(<coordinate>))
  COALESCE(<column>, 0) - GREATEST(<flux>, <error>)
  DISTANCE(o.ra, o.dec, d.ra, d.dec)
magnitude: |
  (<31.0..32.0> - 2.5 * LOG10(<flux>))
projection: |
  <column>
  <column>
  <expression>
  <integer>
  <label>
  <object_key>

id: |
  o.object_id
  d.detection_id
column: |
  <flux>
  <flux>
  <error>
  <fraction>
  <coordinate>
flux: |
  o.<band>_psf_flux
  o.<band>_model_flux
  d.psf_flux
  d.psf_flux
  d.ap_flux
error: |
  o.<band>_psf_flux_err
  o.parallax_err
  d.psf_flux_err
  d.ap_flux_err
  d.sky_background
fraction: |
  o.ebv
  o.photo_z
  o.extendedness
  d.psf_fwhm
  v.airmass
  v.seeing
coordinate: |
  o.ra
  o.dec
  d.mjd
  d.dec
  d.x
  v.mjd
integer: |
  o.tract
  o.detection_count
  d.detector
  d.visit_id
  v.visit_id
flags: |
  o.flags
  d.flags
label: |
  o.object_class
  d.band
  v.band
band: |
  u
  g
  r
  i
  z
  y
class: |
  star
  galaxy
  qso

# <object_id>, <ra> and <dec> are those of an existing object.
lookup: |
  SELECT * FROM object WHERE object_id = <object_id>
  SELECT object_id, ra, dec, <band>_psf_flux FROM object WHERE object_id = <object_id>
  SELECT object_id, object_class FROM object WHERE object_id IN (<object_id>, <1..1000000>, <1..1000000>)
  SELECT mjd, band, psf_flux, psf_flux_err FROM detection WHERE object_id = <object_id> ORDER BY mjd
  SELECT * FROM detection WHERE object_id = <object_id> AND band = '<band>'
  SELECT c.mjd, c.psf_flux, e.airmass FROM detection c JOIN visit e ON e.visit_id = c.visit_id WHERE c.object_id = <object_id>
  SELECT object_id, ra, dec, <band>_psf_flux FROM object p WHERE <region>
  SELECT TOP 10 object_id, DISTANCE(ra, dec, <ra>, <dec>) AS separation FROM object p WHERE <region> ORDER BY separation
  SELECT p.object_id, COUNT(*), AVG(c.psf_flux) FROM object p JOIN detection c ON c.object_id = p.object_id WHERE <region> GROUP BY 1
region: |
  1 = CONTAINS(POINT('ICRS', p.ra, p.dec), CIRCLE('ICRS', <ra>, <dec>, <0.001..0.02>))
  p.ra BETWEEN <ra> - 0.01 AND <ra> + 0.01 AND p.dec BETWEEN <dec> - 0.01 AND <dec> + 0.01
