"""pyvo and astroquery against the cluster that TapClientsTest starts."""
import io
import os
import unittest

import numpy
import pyarrow.parquet
import pyvo
import requests
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.table import MaskedColumn, Table
from astroquery.utils.tap.core import TapPlus

TAP_URL = os.environ["SKYSHARD_URL"] + "/tap"
MARKUP = "<img src=x>&amp;]]>"
service = pyvo.dal.TAPService(TAP_URL)


def fetch_file(query, response_format):
    response = requests.post(TAP_URL + "/sync", {"LANG": "ADQL", "QUERY": query, "RESPONSEFORMAT": response_format})
    response.raise_for_status()
    return io.BytesIO(response.content)


class ClientTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.objects = service.run_sync("SELECT object_id, ra, dec FROM object").to_table()

    def test_sync_and_async_queries_return_every_row(self):
        self.assertEqual(len(set(self.objects["object_id"])), 20_000)
        query = "SELECT object_id FROM object WHERE dec > 30"
        expected = sorted(self.objects["object_id"][self.objects["dec"] > 30])
        result = service.run_async(query)
        self.assertEqual(result.infos["RELEASE"], "dr1")
        self.assertEqual(sorted(result["object_id"]), expected)
        self.assertEqual(sorted(TapPlus(url=TAP_URL).launch_job_async(query).get_results()["object_id"]), expected)

    def test_astroquery_finds_an_id_above_double_precision(self):
        object_id = int(self.objects["object_id"][7])
        self.assertGreater(object_id, 2**53)
        job = TapPlus(url=TAP_URL).launch_job(f"SELECT object_id FROM object WHERE object_id = {object_id}")
        self.assertEqual(job.get_results()["object_id"].tolist(), [object_id])

    def test_formats_agree_on_values_and_nulls(self):
        query = """SELECT TOP 3000 object_id, ra, parallax, object_class, NULLIF(flags, 0) AS flags
                   FROM object ORDER BY object_id"""
        expected = pyarrow.parquet.read_table(fetch_file(query, "parquet")).to_pydict()
        self.assertIn(None, expected["flags"])
        self.assertIn(None, expected["parallax"])
        readers = {"votable": "votable", "votable/td": "votable", "fits": "fits", "csv": "ascii.csv", "tsv": "ascii.tab"}
        for response_format, reader in readers.items():
            with self.subTest(response_format):
                table = Table.read(fetch_file(query, response_format), format=reader)
                table["parallax"] = table["parallax"].astype(numpy.float32)
                table["object_class"] = table["object_class"].astype(str)
                self.assertEqual({name: table[name].tolist() for name in table.colnames}, expected)

    def test_geometries_are_dali_arrays(self):
        query = """SELECT POINT(RAJ2000, "B-V") AS p, CIRCLE(1, 2, "B-V") AS c, POLYGON(0, 0, 0, 1, "B-V", 1) AS g, id
                   FROM labels.label ORDER BY id"""
        for run_query in (service.run_sync, service.run_async):
            for response_format in ("votable", "votable/td"):
                with self.subTest(run_query=run_query.__name__, response_format=response_format):
                    result = run_query(query, responseformat=response_format)
                    self.assertEqual([result.getdesc(name).xtype for name in "pcg"], ["point", "circle", "polygon"])
                    self.assertEqual(result["p"].tolist(), [[10.5, 0.5], [None, None]])
                    self.assertEqual(result["c"].tolist(), [[1, 2, 0.5], [None, None, None]])
                    self.assertEqual(result["g"][0].tolist(), [0, 0, 0, 1, 0.5, 1])
                    self.assertEqual(result["id"].tolist(), [1, 2])
        self.assertEqual(service.run_sync("SELECT CAST(POINT(1.5, 2.5) AS VARCHAR) AS p")["p"].tolist(), ["1.5 2.5"])

    def test_maxrec_marks_only_truncated_results(self):
        for run_query in (service.run_sync, service.run_async):
            truncated = run_query("SELECT TOP 6 ra FROM object", maxrec=5)
            self.assertEqual((len(truncated), truncated.query_status), (5, "OVERFLOW"))
            self.assertEqual(run_query("SELECT TOP 5 ra FROM object", maxrec=5).query_status, "OK")

    def test_job_can_be_edited_listed_and_deleted(self):
        job = service.submit_job("SELECT 1 FROM absent")
        job.query = "SELECT MAX(id) AS largest FROM labels.label"
        job.execution_duration = 300
        self.assertEqual(job.phase, "PENDING")
        self.assertEqual(job.run().wait().fetch_result()["largest"].tolist(), [2])
        job_id = job.job_id
        self.assertIn(job_id, [summary.jobid for summary in service.get_job_list(phases=["COMPLETED"])])
        job.delete()
        self.assertNotIn(job_id, [summary.jobid for summary in service.get_job_list()])

    def test_errors_name_their_cause(self):
        for run_query in (service.run_sync, service.run_async, TapPlus(url=TAP_URL).launch_job):
            with self.assertRaisesRegex(Exception, "absent_column"):
                run_query("SELECT absent_column FROM object")

    def test_text_stays_text(self):
        result = service.run_sync('SELECT text, "B-V" FROM labels.label ORDER BY id')
        self.assertEqual(result["text"].tolist(), [MARKUP, 'α, "β"'])
        self.assertEqual((result.getdesc("B-V").description, result.getdesc("B-V").unit), (MARKUP, units.mag))
        columns = {column.name: column for column in service.tables["labels.label"].columns}
        self.assertEqual(columns['"B-V"'].description, MARKUP)
        self.assertEqual(len(service.run_sync(f"SELECT {', '.join(columns)} FROM labels.label")), 2)
        self.assertIn("dr1.object", [table.name for table in TapPlus(url=TAP_URL).load_tables()])
        self.assertEqual(len(TapPlus(url=TAP_URL).load_table("labels.label").columns), len(columns))

    def test_uploaded_text_is_char_only_while_it_is_ascii(self):
        upload = Table({"plain": ["a", "bc"], "greek": ["α", "b"]})
        for run_query in (service.run_sync, service.run_async):
            result = run_query("SELECT plain, greek, plain AS mixed FROM TAP_UPLOAD.t UNION ALL SELECT '', 'c', 'β' ORDER BY 1",
                               uploads={"t": upload})
            self.assertEqual([field.datatype for field in result.fielddescs], ["char", "unicodeChar", "unicodeChar"])
            self.assertEqual([tuple(row) for row in result.to_table()], [("", "c", "β"), ("a", "α", "a"), ("bc", "b", "bc")])

    def test_upload_options_declare_a_list_without_a_header(self):
        for run_query in (service.run_sync, service.run_async):
            result = run_query("SELECT name FROM TAP_UPLOAD.t ORDER BY 1", uploads={"t": io.BytesIO(b"Vega\nDeneb\n")},
                               UPLOAD_OPTION=["t,header=false", "t,column_names=name"])
            self.assertEqual(list(result["name"]), ["Deneb", "Vega"])

    def test_upload_by_url_is_refused(self):
        job = service.submit_job("SELECT TOP 1 object_id FROM object").run().wait()
        with self.assertRaisesRegex(Exception, "does not fetch URLs"):
            service.run_sync("SELECT * FROM TAP_UPLOAD.earlier", uploads={"earlier": job.result_uri})

    def test_upload_crossmatch_agrees_with_astropy(self):
        random = numpy.random.default_rng(1)
        catalog = SkyCoord(numpy.array(self.objects["ra"]), numpy.array(self.objects["dec"]), unit="deg")
        query = """SELECT u.target, o.object_id FROM TAP_UPLOAD.targets AS u JOIN object AS o
                   ON 1 = CONTAINS(POINT('ICRS', o.ra, o.dec), CIRCLE('ICRS', u.ra, u.dec, 5.0 / 3600))"""
        for row_count, run_query in ((100, service.run_sync), (30_000, service.run_async)):
            with self.subTest(row_count):
                targets = catalog[random.integers(len(catalog), size=row_count)].directional_offset_by(
                    random.uniform(0, 360, row_count) * units.deg, random.uniform(0, 10, row_count) * units.arcsec)
                target_indexes, object_indexes, _, _ = catalog.search_around_sky(targets, 5 * units.arcsec)
                expected = sorted(zip(target_indexes, self.objects["object_id"][object_indexes]))
                upload = Table({"target": numpy.arange(row_count), "ra": targets.ra.deg, "dec": targets.dec.deg})
                result = run_query(query, uploads={"targets": upload})
                self.assertGreater(len(expected), row_count / 3)
                self.assertEqual(sorted(zip(result["target"], result["object_id"])), expected)

    def test_left_join_and_nearest_match_agree_with_astropy(self):
        random = numpy.random.default_rng(2)
        catalog = SkyCoord(numpy.array(self.objects["ra"]), numpy.array(self.objects["dec"]), unit="deg")
        targets = SkyCoord(random.uniform(0, 360, 3000), random.uniform(-90, 90, 3000), unit="deg")
        upload = Table({"target": numpy.arange(len(targets)), "ra": targets.ra.deg, "dec": targets.dec.deg})
        indexes, separations, _ = targets.match_to_catalog_sky(catalog)
        for radius in (0.5, None):
            with self.subTest(radius):
                distance = "DISTANCE(u.ra, u.dec, o.ra, o.dec)"
                join = f"LEFT JOIN object AS o ON {distance} < {radius}" if radius else "CROSS JOIN object AS o"
                result = service.run_sync(f"""SELECT COALESCE(o.object_id, 0) AS id FROM TAP_UPLOAD.targets AS u {join}
                    QUALIFY ROW_NUMBER() OVER (PARTITION BY u.target ORDER BY {distance}) = 1 ORDER BY u.target""",
                                          uploads={"targets": upload})
                expected = numpy.where(separations.deg < (radius or 180), self.objects["object_id"][indexes], 0)
                self.assertEqual(result["id"].tolist(), expected.tolist())

    def test_upload_joins_by_id_with_nulls_and_quoted_names(self):
        ids = self.objects["object_id"][:3].tolist()
        upload = Table({"Source ID": MaskedColumn(ids, mask=[False, True, False])})
        query = 'SELECT o.object_id FROM TAP_UPLOAD.ids AS u JOIN object AS o ON o.object_id = u."Source ID"'
        expected = sorted([ids[0], ids[2]])
        self.assertEqual(sorted(service.run_sync(query, uploads={"ids": upload})["object_id"]), expected)
        job = TapPlus(url=TAP_URL).launch_job_async(query, upload_resource=upload, upload_table_name="ids")
        self.assertEqual(sorted(job.get_results()["object_id"]), expected)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
