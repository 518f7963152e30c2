"""Arrays in uploads and results, on the cluster that TapClientsTest starts."""
import io
import os
import subprocess
import unittest
from datetime import datetime
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pyvo
import requests
from astropy.io import fits
from astropy.table import Table

URL = os.environ["SKYSHARD_URL"]
SELECT_ALL = "SELECT * FROM TAP_UPLOAD.t ORDER BY id"
ELEMENTS = {
    "flag": pa.array([True, None, False]),
    "short": pa.array([-32768, None, 7], pa.int16()),
    "int": pa.array([2**31 - 1, None, 0], pa.int32()),
    "long": pa.array([2**53 + 1, None, -1], pa.int64()),
    "real": pa.array([1.5, None, -np.inf], pa.float32()),
    "double": pa.array([0.1, None, 1e300]),
    "text": pa.array(["a, \"b\"", None, "null"]),
    "time": pa.array([datetime(2026, 1, 2, 3, 4, 5), None, datetime(1969, 1, 1)], pa.timestamp("us")),
    "decimal": pa.array([Decimal(10**30), None, Decimal(-1)], pa.decimal128(38, 0)),
}
BINARY_NAMES = list(ELEMENTS)[:6]
ARRAYS = pa.table({"id": range(4)} | {
    name: pa.array([values.to_pylist(), values.to_pylist()[:1], [], None], pa.list_(values.type))
    for name, values in ELEMENTS.items()
})


def send_query(sql, result_format, table):
    pyarrow.parquet.write_table(table, "arrays.parquet")
    query = {"QUERY": sql, "RESPONSEFORMAT": result_format, "UPLOAD": "t,param:t"}
    return requests.post(URL + "/tap/sync", data=query, files={"t": Path("arrays.parquet").read_bytes()}, timeout=120)


def download_result(result_format, table=ARRAYS, sql=SELECT_ALL):
    response = send_query(sql, result_format, table)
    assert response.ok, response.text
    path = Path("array_result." + result_format.replace("/", "_"))
    path.write_bytes(response.content)
    return str(path)


def read_arrow(path):
    return pa.ipc.open_stream(pa.OSFile(path)).read_all()


class ArrayTest(unittest.TestCase):
    def test_pyarrow_reads_equal_tables(self):
        scalars = pa.table({"id": range(3)} | ELEMENTS)
        for table in (ARRAYS, ARRAYS.slice(0, 0), scalars):
            stream = read_arrow(download_result("arrow", table))
            stream.validate(full=True)
            self.assertEqual(stream, table)
            self.assertEqual(stream.schema.metadata[b"skyshard.query_status"], b"OK")
            self.assertEqual(pyarrow.parquet.read_table(download_result("parquet", table)), table)

    def test_parquet_row_groups_declare_their_uncompressed_size(self):
        path = download_result("parquet", sql="SELECT object_id, ra FROM object")
        row_group = pyarrow.parquet.read_metadata(path).row_group(0)
        sizes = [row_group.column(index).total_uncompressed_size for index in range(row_group.num_columns)]
        self.assertEqual(row_group.total_byte_size, sum(sizes))

    def test_reads_lists_beside_an_empty_row_group(self):
        output = io.BytesIO()
        with pyarrow.parquet.ParquetWriter(output, ARRAYS.schema) as writer:
            for batch in (ARRAYS[:1], ARRAYS[:0], ARRAYS[1:]):
                writer.write_table(batch)
        query = {"QUERY": SELECT_ALL, "RESPONSEFORMAT": "arrow", "UPLOAD": "t,param:t"}
        response = requests.post(URL + "/tap/sync", data=query, files={"t": output.getvalue()}, timeout=120)
        self.assertTrue(response.ok, response.text)
        self.assertEqual(pa.ipc.open_stream(response.content).read_all(), ARRAYS)

    def test_astropy_reads_votables(self):
        for result_format in ("votable", "votable/td"):
            table = Table.read(download_result(result_format), format="votable")
            for name in BINARY_NAMES:
                expected = [values or [] for values in ARRAYS[name].to_pylist()]
                self.assertEqual([cell.tolist() for cell in np.asarray(table[name])], expected, result_format)
            self.assertEqual(table["text"][0], '["a, \\"b\\"", null, "null"]')

    def test_astropy_reads_fits(self):
        data = fits.getdata(download_result("fits"))
        for name in BINARY_NAMES[1:]:
            null_value = data.columns[name].null
            for actual, expected in zip(data[name], ARRAYS[name].to_pylist(), strict=True):
                values = [None if value == null_value or np.isnan(value) else value for value in actual.tolist()]
                self.assertEqual(values, expected or [])

    def test_stilts_reads_arrays(self):
        for result_format in ("votable", "votable/td", "fits"):
            path = download_result(result_format)
            command = ["stilts", "tpipe", "in=" + path, "ifmt=" + result_format.split("/")[0], "ofmt=csv-noheader",
                       "cmd=head 1; addcol x 'join(\"|\", $2[0], $3[2], $5[0], $6[0], size($7))'; keepcols x"]
            self.assertEqual(subprocess.check_output(command, text=True), "true|7|9007199254740993|1.5|3\n")

    def test_results_upload_as_arrays(self):
        service = pyvo.dal.TAPService(URL + "/tap")
        for result_format in ("votable", "votable/td", "fits"):
            upload = io.BytesIO(Path(download_result(result_format)).read_bytes())
            result = service.run_sync(SELECT_ALL, uploads={"t": upload})
            for name in BINARY_NAMES:
                self.assertEqual(result[name][0].tolist(), ELEMENTS[name].to_pylist(), result_format)

    def test_personal_table_keeps_arrays(self):
        download_result("csv", sql="CREATE TABLE mydb.arrays AS " + SELECT_ALL)
        self.addCleanup(download_result, "csv", sql="DROP TABLE mydb.arrays")
        self.assertEqual(read_arrow(download_result("arrow", sql="SELECT * FROM mydb.arrays ORDER BY id")), ARRAYS)

    def test_unnest_and_array_agg_restore_every_type(self):
        names = [f'"{name}"' for name in ELEMENTS]
        sql = f"""SELECT id, {", ".join(f"ARRAY_AGG(u.{name} ORDER BY n) AS {name}" for name in names)}
                  FROM TAP_UPLOAD.t, UNNEST({", ".join(names)}) WITH ORDINALITY AS u({", ".join(names)}, n)
                  GROUP BY id ORDER BY id"""
        self.assertEqual(read_arrow(download_result("arrow", sql=sql)), ARRAYS.slice(0, 2))

    def test_refuses_invalid_uses(self):
        for sql, message in {
            "SELECT id FROM TAP_UPLOAD.t ORDER BY flag": r"ORDER BY needs a scalar value, not BOOLEAN\[]",
            "SELECT MAX(flag) FROM TAP_UPLOAD.t": "MAX needs a scalar value",
            "SELECT flag BETWEEN flag AND flag FROM TAP_UPLOAD.t": "needs a scalar value",
            "SELECT ARRAY[flag] FROM TAP_UPLOAD.t": "ARRAY needs a scalar value",
            "SELECT id[1] FROM TAP_UPLOAD.t": "a subscript needs an array, not BIGINT",
            "SELECT ARRAY[1) FROM TAP_UPLOAD.t": "syntax error",
            "SELECT ARRAY_AGG(id) OVER () FROM TAP_UPLOAD.t": "not a window function",
            "SELECT ARRAY_AGG(ra) FROM object, generate_series(1, 51)": "limit of 1000000 elements",
        }.items():
            self.assertRegex(send_query(sql, "csv", ARRAYS).text, message)

    def test_csv_has_text(self):
        table = pyarrow.csv.read_csv(download_result("csv"))
        self.assertEqual(table["real"].to_pylist(), ["[1.5, null, -Infinity]", "[1.5]", "[]", ""])
        self.assertEqual(table["time"][0].as_py(), "[2026-01-02T03:04:05, null, 1969-01-01T00:00]")

    def test_refuses_a_long_array(self):
        table = pa.table({"id": [1, 2], "flux": [np.zeros(1_000_000), np.zeros(1_000_001)]})
        self.assertRegex(send_query(SELECT_ALL, "csv", table).text, "row 2.*flux.*limit of 1000000 elements")
        self.assertEqual(read_arrow(download_result("arrow", table.slice(0, 1))), table.slice(0, 1))


class FitsNullElementTest(unittest.TestCase):
    """The download is in setUp, whose errors do not count as the expected failure."""

    def setUp(self):
        self.path = download_result("fits", ARRAYS.select(["id", "int"]))

    @unittest.expectedFailure  # FAIL46
    def test_astropy_reads_an_integer_array_with_a_null(self):
        self.assertEqual(len(Table.read(self.path, format="fits")), len(ARRAYS))


if __name__ == "__main__":
    unittest.main()
