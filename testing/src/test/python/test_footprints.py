"""Geometry columns in loads, uploads, personal tables and exports, on the cluster at SKYSHARD_URL."""

import io
import json
import time
import unittest
from pathlib import Path

import numpy as np
import pandas as pd
import pyvo
import requests
from test_round_trip import URL, send_request

GENERATOR = np.random.default_rng(1)
SERVICE = pyvo.dal.TAPService(f"{URL}/tap")
# Enough for many pages, and for the lookup join of a replicated table.
IMAGE_COUNT = 25_000
EMPTY_COLUMNS = (
    "access_estsize target_name s_fov s_resolution s_xel1 s_xel2 t_min t_max t_exptime t_resolution t_xel em_min"
    " em_max em_res_power em_xel o_ucd pol_states pol_xel facility_name instrument_name access_url access_format"
).split()


def normalize_vectors(vectors):
    return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)


def convert_to_degrees(vectors):
    x, y, z = np.moveaxis(vectors, -1, 0)
    return np.degrees(np.stack([np.arctan2(y, x) % (2 * np.pi), np.arctan2(z, np.hypot(x, y))], axis=-1))


CENTERS = normalize_vectors(GENERATOR.normal(size=(IMAGE_COUNT, 3)))
TRIANGLES = normalize_vectors(CENTERS[:, None] + GENERATOR.uniform(-0.05, 0.05, (IMAGE_COUNT, 3, 3)))
TARGETS = np.concatenate([[[0, 0, 1], [0, 0, -1], [1, 0, 0]], normalize_vectors(GENERATOR.normal(size=(9, 3)))])
TARGET_TABLE = pd.DataFrame(convert_to_degrees(TARGETS), columns=["ra", "dec"]).rename_axis("target_id")
VERTICES = convert_to_degrees(TRIANGLES).reshape(IMAGE_COUNT, 6)


def find_covering_ids(target):
    """A triangle contains the positive combinations of its vertices."""
    weights = np.linalg.inv(TRIANGLES.transpose(0, 2, 1)) @ target
    return np.flatnonzero((weights > 0).all(axis=1)).tolist()


PAIRS = [(index, image_id) for index, target in enumerate(TARGETS) for image_id in find_covering_ids(target)]


def load_manifest(name, manifest):
    """Returns the final state of the load, and publishes it if it succeeded."""
    send_request("POST", "/admin/loads", {"manifest": str(manifest.absolute()), "options": {"replication": 1}})
    while (load := send_request("GET", f"/admin/loads/{name}").json())["state"] == "RUNNING":
        time.sleep(0.1)
    if load["state"] == "STAGED":
        send_request("POST", f"/admin/releases/{name}/publish")
    return load


def load_catalog(name, tables):
    manifest = Path(f"{name}.yaml")
    manifest.write_text(json.dumps({"catalog": name, "tables": tables}))
    return load_manifest(name, manifest)


def fetch_rows(query, **uploads):
    table = SERVICE.run_sync(query, uploads={name: io.BytesIO(data) for name, data in uploads.items()}).to_table()
    return sorted(tuple(row) for row in table)


class FootprintTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        images = pd.DataFrame(convert_to_degrees(CENTERS), columns=["s_ra", "s_dec"]).rename_axis("id")
        images.assign(
            s_region=["Polygon ICRS " + " ".join(map(str, vertices)) for vertices in VERTICES],
            dataproduct_type="image",
            calib_level=2,
            obs_collection="survey",
            obs_id="visit",
            obs_publisher_did=[f"ivo://example.org/image?{index}" for index in images.index],
            **dict.fromkeys(EMPTY_COLUMNS),
        ).to_csv("obscore.csv")
        tiles = {"id": images.index, "s_region": VERTICES.tolist(), "center": images.to_numpy().tolist()}
        pd.DataFrame(tiles).to_parquet("tile.parquet")
        TARGET_TABLE.to_csv("target.csv")
        types = [{"name": "s_region", "type": "POLYGON"}, {"name": "center", "type": "POINT"}]
        tables = [
            {"name": "ObsCore", "files": ["obscore.csv"], "id_column": "id", "ra_column": "s_ra", "dec_column": "s_dec"},
            {"name": "target", "files": ["target.csv"], "id_column": "target_id", "ra_column": "ra", "dec_column": "dec"},
            {"name": "tile", "files": ["tile.parquet"], "kind": "replicated", "columns": types, "indexes": ["id"]},
        ]
        load = load_catalog("ivoa", [{"kind": "partitioned"} | table for table in tables])
        assert load["state"] == "STAGED", load

    def check_join(self, images, targets="ivoa.target", **uploads):
        query = f"SELECT target_id, id FROM {targets} AS t LEFT JOIN {images} AS i"
        rows = fetch_rows(f"{query} ON CONTAINS(POINT(t.ra, t.dec), i.s_region) = 1", **uploads)
        self.assertEqual([row for row in rows if row[1] is not np.ma.masked], PAIRS)

    def test_finds_the_images_that_cover_a_point(self):
        self.assertGreater(len(PAIRS), len(TARGETS))
        for table in ("ivoa.ObsCore", "ivoa.tile"):
            for target, (ra, dec) in zip(TARGETS, convert_to_degrees(TARGETS), strict=True):
                rows = fetch_rows(f"SELECT id FROM {table} WHERE CONTAINS(POINT('ICRS', {ra}, {dec}), s_region) = 1")
                self.assertEqual([row[0] for row in rows], find_covering_ids(target))
            self.check_join(table)
            self.check_join(table, "TAP_UPLOAD.t", t=TARGET_TABLE.to_csv().encode())

    def test_publishes_types_and_hides_the_bounds(self):
        result = SERVICE.run_sync("SELECT * FROM ivoa.tile WHERE id = 7")
        self.assertEqual([field.xtype for field in result.fielddescs], [None, "polygon", "point"])
        self.assertEqual(result[0]["s_region"].tolist(), VERTICES[7].tolist())
        columns = SERVICE.tables["ivoa.tile"].columns
        self.assertEqual([column.name for column in columns], ["id", "s_region", "center"])

    def test_reuses_results_in_another_frame(self):
        image_ids = ", ".join(str(image_id) for _, image_id in PAIRS)
        SERVICE.run_sync(f"CREATE TABLE mydb.images AS SELECT * FROM ivoa.ObsCore WHERE id IN ({image_ids})")
        self.check_join("mydb.images")
        query = "SELECT target_id AS id, CIRCLE('GALACTIC', POINT(ra, dec), 0.1) AS cone FROM ivoa.target"
        for result_format in ("votable", "votable/td", "parquet"):
            result = requests.post(f"{URL}/tap/sync", {"LANG": "ADQL", "QUERY": query, "FORMAT": result_format})
            join = "SELECT target_id, id FROM ivoa.target JOIN TAP_UPLOAD.t ON CONTAINS(POINT(ra, dec), cone) = 1"
            self.assertEqual(fetch_rows(join, t=result.content), [(index, index) for index in range(len(TARGETS))])

    def test_loads_an_exported_file(self):
        Path("exported.parquet").write_bytes(send_request("GET", "/admin/releases/ivoa/export/tile/0").content)
        columns = [{"name": "s_region", "type": "REGION"}]
        load_catalog("copy", [{"name": "tile", "kind": "replicated", "files": ["exported.parquet"], "columns": columns}])
        self.check_join("copy.tile")

    def test_loads_an_export_with_its_manifest(self):
        export = send_request("GET", "/admin/releases/ivoa/export").json()
        for file in export["files"]:
            name = f"{file['table']}/{file['chunk']}"
            Path(file["table"]).mkdir(exist_ok=True)
            Path(f"{name}.parquet").write_bytes(send_request("GET", f"/admin/releases/ivoa/export/{name}").content)
        manifest = Path("reloaded.yaml")
        manifest.write_text(export["manifest"].replace("catalog: ivoa", "catalog: reloaded"))
        load = load_manifest("reloaded", manifest)
        self.assertEqual(load["state"], "STAGED", load)
        self.check_join("reloaded.ObsCore")
        self.check_join("reloaded.tile")

    def test_rejects_an_invalid_footprint_only_if_it_is_declared(self):
        Path("invalid.csv").write_text("id,s_region\n1,CIRCLE ICRS 1 2 3\n2,\n3,POLYGON ICRS 1 2 3 95 5 6\n")
        table = {"name": "image", "kind": "replicated", "files": ["invalid.csv"]}
        load = load_catalog("declared", [table | {"columns": [{"name": "s_region", "type": "REGION"}]}])
        self.assertIn("invalid.csv, row 3, column s_region: invalid REGION 'POLYGON ICRS 1 2 3 95 5 6'", str(load))
        self.assertEqual(load_catalog("undeclared", [table])["state"], "STAGED")
        query = "SELECT id FROM undeclared.image WHERE id < 3 AND CONTAINS(POINT(1, 2), REGION(s_region)) = 1"
        self.assertEqual(fetch_rows(query), [(1,)])


if __name__ == "__main__":
    unittest.main()
