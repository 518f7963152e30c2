"""Joins of a release with external catalogs and value-added tables, on the cluster that ExtraTablesTest starts."""
import unittest
from concurrent.futures import ThreadPoolExecutor

from reference_catalogs import DATABASE, ReferenceTestCase, connect_user, list_rows

SERVICE = connect_user("first")
MATCH = "DISTANCE(o.ra, o.dec, s.ra, s.dec) < 0.012"
PHOTOZ_JOIN = "SELECT COUNT(*), MIN(z + flux) FROM object JOIN pz.photoz USING (object_id)"
QUERIES = [
    f"SELECT COUNT(*), MIN(g + flux) FROM object o JOIN gaia.source s ON {MATCH}",
    f"SELECT object_id, source_id FROM object o JOIN gaia.source s ON {MATCH} WHERE DISTANCE(o.ra, o.dec, 0, 0) < 5",
    "SELECT COUNT(*), MIN(g + flux) FROM object JOIN gaia.source ON object_id = source_id",
    "SELECT COUNT(*), COUNT(flux) FROM gaia.source LEFT JOIN detection ON object_id = match_id",
    "SELECT label, COUNT(*) FROM detection JOIN visit USING (visit_id) JOIN gaia.band USING (band_id) GROUP BY label",
    "SELECT COUNT(*), MAX(mag - g) FROM gaia.source JOIN gaia.epoch USING (source_id) JOIN visit USING (band_id)",
    "SELECT * FROM gaia.epoch WHERE source_id = 30",
    f"SELECT lens_id, source_id FROM pz.lens o JOIN gaia.source s ON {MATCH}",
    f"SELECT lens_id, z FROM pz.lens s JOIN object o ON {MATCH} JOIN pz.photoz USING (object_id)",
    "SELECT * FROM pz.lens WHERE lens_id = 7001",
    PHOTOZ_JOIN,
    "SELECT COUNT(*), COUNT(z), COUNT(flux) FROM object FULL JOIN pz.photoz USING (object_id)",
    "SELECT COUNT(*), MIN(object_id) FROM detection JOIN pz.photoz USING (object_id)",
    "SELECT class_id, COUNT(*), MIN(object_id) FROM ml.class JOIN pz.photoz USING (object_id) GROUP BY class_id",
    "SELECT object_id, COUNT(*) FROM pz.photoz GROUP BY object_id HAVING COUNT(*) > 2",
    "SELECT * FROM pz.photoz WHERE object_id IN (14, -3, -70, -500)",
    "SELECT object_id, z, ra FROM pz.photoz LEFT JOIN object USING (object_id) WHERE estimate_id IN (0, 5, 101, 303)",
    "SELECT COUNT(*) FROM pz.photoz WHERE object_id IN (SELECT -4 * visit_id FROM visit)",
    "SELECT COUNT(*) FROM pz.photoz JOIN gaia.source ON object_id = source_id - 70",
    "SELECT object_id, z FROM object JOIN pz.photoz USING (object_id) WHERE DISTANCE(ra, dec, 10, 20) < 3",
    "SELECT object_id FROM ml.image WHERE DISTANCE(ra, dec, 1, 30) < 8",
    "SELECT name, score, ra FROM ml.note LEFT JOIN named USING (name)",
    "SELECT * FROM ml.note WHERE name IN ('N7', 'N8')",
]


class ExternalCatalogTest(ReferenceTestCase):
    def test_answers_equal_the_reference(self):
        for sql in QUERIES:
            self.check_answer(SERVICE, sql)
        self.check_left_join(SERVICE, "gaia.source s", "object o", "source_id", MATCH)
        self.check_left_join(SERVICE, "object o", "gaia.source s", "object_id", MATCH)
        cone = "(SELECT * FROM object WHERE DISTANCE(ra, dec, 0, 0) < 2) o"
        self.check_answer(SERVICE, f"SELECT object_id, source_id FROM {cone} LEFT JOIN gaia.source s ON {MATCH}")

    def test_value_added_join_needs_no_exchange(self):
        self.assertEqual(self.explain_query(SERVICE, PHOTOZ_JOIN).count("each chunk of"), 1)

    def test_cross_match_routes_the_smaller_catalog(self):
        self.assertRegex(self.explain_query(SERVICE, QUERIES[0]), "gaia.source -> .* groups of chunks of object")

    def test_scans_of_different_value_added_tables_run_together(self):
        queries = [f"SELECT COUNT(*), MAX(ra) FROM object JOIN {table} USING (object_id)"
                   for table in ("detection", "pz.photoz", "ml.class")]
        with ThreadPoolExecutor(9) as threads:
            answers = list(threads.map(lambda sql: list_rows(connect_user("first").run_sync(sql)), 3 * queries))
        self.assertEqual(answers, 3 * [DATABASE.sql(sql).fetchall() for sql in queries])

    def test_tables_and_keys_are_published(self):
        self.assertEqual([column.name for column in SERVICE.tables["gaia.band"].columns], ["band_id", "label"])
        keys = list_rows(SERVICE.run_sync("SELECT from_table, target_table FROM TAP_SCHEMA.keys"))
        self.assertLessEqual({("pz.photoz", "dr1.object"), ("gaia.epoch", "gaia.source")}, set(keys))


if __name__ == "__main__":
    unittest.main()
