"""Personal tables through pyvo, on the cluster that ExtraTablesTest starts."""
import os
import unittest

import pyvo
from astropy.table import Table
from reference_catalogs import DATABASE, ReferenceTestCase, connect_user, list_rows

OWNER = connect_user("first")
OWNER_ELSEWHERE = connect_user("first", "SECOND_URL")
OTHER = connect_user("second")
MATCH = "DISTANCE(o.ra, o.dec, m.ra, m.dec) < 0.02"
LISTING = "SELECT table_name FROM TAP_SCHEMA.tables WHERE schema_name = 'mydb'"
JOINS = [
    "SELECT COUNT(*), MIN(m.ra + d.flux) FROM mydb.x m JOIN detection d USING (object_id)",
    f"SELECT COUNT(*), MIN(m.ra + o.flux) FROM mydb.x m JOIN object o ON {MATCH}",
    "SELECT COUNT(*), COUNT(d.flux) FROM mydb.x m LEFT JOIN detection d USING (object_id)",
]
QUERIES = [
    *JOINS,
    "SELECT COUNT(*) FROM mydb.x m WHERE NOT EXISTS (SELECT * FROM detection d WHERE d.object_id = m.object_id)",
    "SELECT COUNT(*), MAX(z) FROM mydb.x JOIN pz.photoz USING (object_id) JOIN gaia.source ON match_id = object_id",
    "SELECT label, COUNT(*), MAX(dec) FROM MyDB.X GROUP BY label",
    "SELECT COUNT(*) FROM mydb.x a JOIN mydb.x b USING (object_id)",
    "SELECT * FROM mydb.x ORDER BY ra LIMIT 5",
]


class PersonalTableTest(ReferenceTestCase):
    def tearDown(self):
        for (name,) in list_rows(OWNER.run_sync(LISTING)):
            OWNER.run_sync("DROP TABLE " + name)
        DATABASE.sql("DROP TABLE IF EXISTS mydb.x")

    def check_error(self, service, sql, message):
        with self.assertRaisesRegex(pyvo.dal.DALAccessError, message):
            service.run_sync(sql)

    def create_selection(self, run_statement, maximum_flux):
        sql = f"""CREATE TABLE mydb.x AS SELECT object_id, ra + 0.01 AS ra, dec,
                  CASE WHEN dec > 0 THEN 'north' ELSE 'south' END AS label FROM object WHERE flux < {maximum_flux}"""
        (row_count,) = DATABASE.execute(sql).fetchone()
        self.assertEqual(list_rows(run_statement(sql, maxrec=10))[0][:2], ("mydb.x", row_count))
        for query in QUERIES:
            self.check_answer(OWNER_ELSEWHERE, query)
        self.check_left_join(OWNER, "object o", "mydb.x m", "o.object_id", MATCH)

    def test_small_table_is_interactive(self):
        self.create_selection(OWNER.run_sync, 0.1)
        for sql in JOINS:
            self.assertIn("Class: interactive", self.explain_query(OWNER, sql))

    def test_large_table_is_routed_to_the_chunks(self):
        self.create_selection(OWNER.run_async, 52)
        for sql in JOINS:
            self.assertIn("groups of chunks of", self.explain_query(OWNER, sql))
        self.assertEqual(len(OWNER.run_sync("SELECT TOP 7 * FROM mydb.x")), 7)

    def test_table_from_an_upload_keeps_values_and_units(self):
        upload = Table({"name": ["α Cen", "Vega"], "ra": [219.9, 279.2]}, units={"ra": "deg"})
        OWNER.run_sync("CREATE TABLE mydb.Stars AS SELECT * FROM TAP_UPLOAD.u", uploads={"u": upload})
        self.assertEqual(list_rows(OWNER_ELSEWHERE.run_sync("SELECT * FROM mydb.stars ORDER BY ra")),
                         [("α Cen", 219.9), ("Vega", 279.2)])
        self.assertEqual(connect_user("first").tables["mydb.Stars"].columns[1].unit, "deg")

    def test_table_from_a_job_outlasts_it(self):
        job = OWNER.submit_job("SELECT object_id FROM object", maxrec=12).run().wait()
        sql = f'CREATE TABLE mydb.x AS SELECT * FROM myjobs."{job.job_id}"'
        self.check_error(OTHER, sql, "has no job")
        OWNER_ELSEWHERE.run_sync(sql)
        expected = list_rows(job.fetch_result())
        job.delete()
        self.assertCountEqual(list_rows(OWNER.run_sync("SELECT * FROM mydb.x")), expected)

    def test_tables_are_private(self):
        OWNER.run_sync("CREATE TABLE mydb.x AS SELECT * FROM visit")
        self.assertEqual(list_rows(OWNER_ELSEWHERE.run_sync(LISTING)), [("mydb.x",)])
        self.assertEqual(list_rows(OTHER.run_sync(LISTING)), [])
        self.assertNotIn("mydb.x", list(OTHER.tables.keys()))
        for sql in ("SELECT * FROM mydb.x", "DROP TABLE mydb.x"):
            self.check_error(OTHER, sql, "unknown table mydb.x; available: none")
            self.check_error(connect_user("admin"), sql, "unknown table mydb.x")
        self.check_error(pyvo.dal.TAPService(os.environ["SKYSHARD_URL"] + "/tap"),
                         "CREATE TABLE mydb.x AS SELECT * FROM visit", "anonymous users have no personal tables|401")

    def test_name_is_free_only_after_a_drop(self):
        OWNER.run_sync("CREATE TABLE mydb.x AS SELECT * FROM visit")
        self.assertEqual(len(OWNER_ELSEWHERE.run_sync("SELECT * FROM mydb.x")), 20)
        self.check_error(OWNER_ELSEWHERE, "CREATE TABLE mydb.X AS SELECT * FROM visit", "already exists")
        OWNER.run_async("DROP TABLE mydb.x")
        OWNER.run_sync("DROP TABLE IF EXISTS mydb.x")
        OWNER.run_sync("CREATE TABLE mydb.x AS SELECT * FROM visit WHERE visit_id < 0")
        self.assertEqual(len(OWNER_ELSEWHERE.run_sync("SELECT * FROM mydb.x")), 0)

    def test_one_of_concurrent_creations_succeeds(self):
        jobs = [service.submit_job(f"CREATE TABLE mydb.x AS SELECT {index} AS n, MAX(ra) FROM object").run()
                for index, service in enumerate(2 * [OWNER, OWNER_ELSEWHERE])]
        phases = [job.wait().phase for job in jobs]
        self.assertCountEqual(phases, ["COMPLETED", "ERROR", "ERROR", "ERROR"])
        self.assertEqual(list_rows(OWNER.run_sync("SELECT n FROM mydb.x")), [(phases.index("COMPLETED"),)])

    def test_quota_counts_all_tables(self):
        sql = "CREATE TABLE mydb.{} AS SELECT ra FROM object WHERE flux < {}"
        self.check_error(OTHER, sql.format("a", 100), "max_table_bytes=100000")
        OTHER.run_sync(sql.format("a", 4))
        self.check_error(OTHER, sql.format("b", 4), "max_table_bytes=100000")
        for statement in ("DROP TABLE mydb.a", sql.format("b", 4), "DROP TABLE mydb.b"):
            OTHER.run_sync(statement)


if __name__ == "__main__":
    unittest.main()
