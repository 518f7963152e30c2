"""Random tables from each writer must come back equal from the cluster at SKYSHARD_URL, by upload and by load."""

import json
import math
import os
import re
import time
import unittest
import warnings
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path
from random import Random

import numpy as np
import pyarrow.parquet
import pyvo
import requests
from astropy.table import Table
from astroquery.utils.tap.core import TapPlus
from random_tables import FLOAT_TYPES, INTEGER_TYPES, create_table
from table_writers import create_writers

URL = os.environ["SKYSHARD_URL"]
SEED = int(os.environ.get("ROUND_TRIP_SEED", "1"))


def normalize_value(value, value_type):
    """NaN is NULL. A text file does not declare the width of a float."""
    if value is None or isinstance(value, float) and math.isnan(value):
        return None
    if value_type in FLOAT_TYPES and not isinstance(value, str):
        return float(np.dtype(value_type).type(value))
    return value


def parse_array(text, value_type):
    parsers = {"bool": {"true": True, "false": False}.get, "word": lambda word: word.strip('"')}
    parse_element = int if value_type in INTEGER_TYPES else parsers.get(value_type, float)
    return [None if word == "null" else parse_element(word) for word in re.findall(r"[^][, ]+", text)]


def is_equal(column, expected, actual):
    if column.shape == "scalar":
        return normalize_value(actual, column.type) == normalize_value(expected, column.type)
    expected_values = [normalize_value(value, column.type) for value in expected]
    if actual is None:
        # VOTable writers store an array without values as NULL.
        return all(value is None for value in expected_values)
    actual_values = parse_array(actual, column.type) if isinstance(actual, str) else actual
    return [normalize_value(value, column.type) for value in actual_values] == expected_values


def find_differences(writer, columns, table_name, **request):
    query = {"QUERY": f"SELECT * FROM {table_name} ORDER BY row_id", "FORMAT": "parquet"}
    response = requests.post(URL + "/tap/sync", params=query, timeout=120, **request)
    if not response.ok:
        return [response.text]
    # Threads of pyarrow that hold a Python buffer can abort the interpreter at its exit.
    result = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(response.content), pre_buffer=False)
    actual_columns = result.read(use_threads=False).to_pydict()
    actual_columns.pop("col1", None)
    if list(actual_columns) != [column.name for column in columns]:
        return [f"column names differ: {set(actual_columns) ^ {column.name for column in columns}}"]
    differences = []
    for column in columns:
        for expected, actual in zip(column.values, actual_columns[column.name], strict=True):
            if actual is not None and re.search(writer.declared_text, column.name):
                actual = (
                    {"True": True, "False": False}[actual] if column.type == "bool" else datetime.fromisoformat(actual)
                )
            if not is_equal(column, expected, actual):
                differences.append(f"{column.name}: expected {expected!r}, got {actual!r}")
                break
    return differences


def send_request(method, path, body=None):
    response = requests.request(method, URL + path, json=body, timeout=120)
    assert response.ok, response.text
    return response


def load_release(release, tables):
    manifest = Path(f"{release}.yaml").absolute()
    manifest.write_text(json.dumps({"release": release, "tables": tables}))
    send_request("POST", "/admin/loads", {"manifest": str(manifest), "options": {"replication": 1}})
    while (load := send_request("GET", f"/admin/loads/{release}").json())["state"] == "RUNNING":
        time.sleep(0.2)
    assert load["state"] == "STAGED", load
    send_request("POST", f"/admin/releases/{release}/publish")


def write_file(writer, row_count):
    warnings.simplefilter("ignore")
    table = create_table(Random(f"{SEED} {writer.name} {row_count}"), row_count)
    columns = [column for column in table if not re.search(writer.unsupported, column.name)]
    if row_count <= 1:
        # Astropy derives the type and shape of an array column from its rows, and a lone 1e5 is a number.
        columns = [column for column in columns if column.shape == "scalar" and column.type != "ascii"]
    path = Path(f"{writer.name}_{row_count}")
    writer.write_file(columns, path)
    return writer, columns, path


class RoundTripTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        # Each STILTS file costs the start of a JVM.
        cases = [
            (writer, row_count)
            for writer in create_writers()
            for row_count in ([40] if writer.name.startswith("stilts") else [0, 1, 40])
        ]
        with ProcessPoolExecutor(2) as executor:
            cls.files = list(executor.map(write_file, *zip(*cases, strict=True)))

    def test_uploads(self):
        for writer, columns, path in self.files:
            with self.subTest(file=path.name, seed=SEED):
                upload = {"data": {"UPLOAD": "t,param:t"}, "files": {"t": path.read_bytes()}}
                self.assertEqual(find_differences(writer, columns, "TAP_UPLOAD.t", **upload), [])

    def test_loads(self):
        release = f"round_trip_{SEED}"
        keys = {"kind": "partitioned", "id_column": "row_id", "ra_column": "ra", "dec_column": "dec"}
        tables = [{"name": path.name, "files": [path.name], **keys} for _, _, path in self.files]
        load_release(release, tables)
        for writer, columns, path in self.files:
            with self.subTest(file=path.name, seed=SEED):
                self.assertEqual(find_differences(writer, columns, f"{release}.{path.name}"), [])

    def test_empty_upload_from_pyvo(self):
        table = Table(names=["id", "name", "flag"], dtype=[int, str, bool])
        result = pyvo.dal.TAPService(URL + "/tap").run_sync("SELECT * FROM TAP_UPLOAD.t", uploads={"t": table})
        self.assertEqual((list(result.fieldnames), len(result)), (table.colnames, 0))

    def test_astroquery_upload_with_a_csv_result(self):
        service = TapPlus(url=URL + "/tap")
        for launch_job in (service.launch_job, service.launch_job_async):
            upload = {"upload_resource": Table({"id": [20, 22]}), "upload_table_name": "t"}
            job = launch_job("SELECT id FROM TAP_UPLOAD.t ORDER BY id", output_format="csv", **upload)
            self.assertEqual(list(job.get_results()["id"]), [20, 22])


if __name__ == "__main__":
    unittest.main()
