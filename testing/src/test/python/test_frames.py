"""Positions in each declared frame and unit must match astropy's ICRS positions on the cluster at SKYSHARD_URL."""

import io
import unittest
from pathlib import Path

import numpy as np
import requests
from astropy.coordinates import FK4, FK5, BarycentricMeanEcliptic, SkyCoord
from astropy.io import fits
from astropy.table import Table
from test_round_trip import URL, load_release

GENERATOR = np.random.default_rng(1)
STAR_COUNT = 50
STARS = SkyCoord(
    GENERATOR.uniform(0, 2 * np.pi, STAR_COUNT), np.arcsin(GENERATOR.uniform(-1, 1, STAR_COUNT)), unit="rad"
)
TOLERANCE_ARCSEC = 0.001
FRAMES = [
    "galactic",
    "supergalactic",
    "barycentricmeanecliptic",
    "fk4",
    "fk4noeterms",
    FK4(equinox="B1875", obstime="J1983.5"),
    FK5(equinox="J1975"),
    FK5(equinox="B1950"),
    BarycentricMeanEcliptic(equinox="J2100"),
]


def create_table(columns):
    return Table({"id": np.arange(STAR_COUNT), "x0": STARS.ra.deg, "y0": STARS.dec.deg, **columns})


def create_plain_table(frame, names=("ra", "dec"), units=("deg", "deg")):
    position = STARS.transform_to(frame).spherical
    table = create_table({names[0]: position.lon.to_value(units[0]), names[1]: position.lat.to_value(units[1])})
    for name, unit in zip(names, units, strict=True):
        table[name].unit = unit
    return table


def write_votable(name, table, system, has_references=True):
    output = io.BytesIO()
    table.write(output, format="votable")
    text = output.getvalue().decode().replace("<TABLE>", f'<COOSYS ID="system" {system}/><TABLE>')
    Path(name).write_text(text.replace(' unit="deg"', ' unit="deg" ref="system"') if has_references else text)
    return name, table.colnames[-2:]


def write_fits(name, table, keywords, extension_type=fits.BinTableHDU, header_index=1):
    hdu_list = fits.HDUList([fits.PrimaryHDU(), extension_type.from_columns(table.as_array())])
    hdu_list[header_index].header.update(keywords)
    hdu_list.writeto(name)
    return name, table.colnames[-2:]


def write_sky_coordinates(name, frame, file_format):
    position = STARS.transform_to(frame)
    create_table({"position": position}).write(name, format=file_format)
    return name, [f"position.{axis}" for axis in list(position.representation_component_names)[:2]]


def write_files():
    """Returns the name and the coordinate columns of each file."""
    files = [
        write_sky_coordinates(f"sky_{index}_{file_format[-4:]}", frame, file_format)
        for index, frame in enumerate(FRAMES)
        for file_format in ("ascii.ecsv", "fits", "parquet")
    ]
    fk4, galactic = (create_plain_table("fk4"), create_plain_table("galactic", ("l", "b")))
    files += [
        write_votable("coosys", create_plain_table(FK4(equinox="B1900")), 'system="eq_FK4" equinox="B1900"'),
        write_votable("coosys_unreferenced", fk4, 'system="eq_FK4"', has_references=False),
        write_votable("coosys_galactic", galactic, 'system="galactic"'),
        write_votable("coosys_other_names", create_plain_table("fk4", ("alpha", "delta")), 'system="eq_FK4"'),
        write_fits("radesys", fk4, {"RADESYS": "FK4"}),
        write_fits("equinox", create_plain_table(FK5(equinox="J1990")), {"EQUINOX": 1990.0}),
        write_fits("ascii_equinox", fk4, {"EQUINOX": 1950}, fits.TableHDU),
        write_fits("primary_header", fk4, {"RADECSYS": "FK4"}, header_index=0),
    ]
    for name, frame, units in [("radians", "fk4", ("rad", "rad")), ("hours", "icrs", ("hourangle", "arcsec"))]:
        table = create_plain_table(frame, units=units)
        files.append(write_votable(name, table, f'system="{frame.upper()}"', has_references=False))
    return files


def send_query(sql, upload=None, result_format="csv"):
    request = {"data": {"UPLOAD": "t,param:t"}, "files": {"t": upload}} if upload else {}
    return requests.post(URL + "/tap/sync", params={"QUERY": sql, "FORMAT": result_format}, timeout=120, **request)


def describe_table(name, columns):
    keys = {"id_column": "id", "ra_column": columns[0], "dec_column": columns[1]}
    return {"name": name, "kind": "partitioned", "files": [name], **keys}


class FrameTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.files = write_files()

    def check_positions(self, table, columns, upload=None):
        distance = 'DISTANCE(POINT("{}", "{}"), POINT(\'ICRS\', x0, y0)) * 3600'.format(*columns)
        response = send_query(
            f"SELECT COUNT(*), MAX({distance}) FROM {table} WHERE {distance} < {TOLERANCE_ARCSEC}", upload
        )
        self.assertTrue(response.ok, response.text)
        row_count, maximum_arcsec = response.text.splitlines()[1].split(",")
        self.assertEqual(int(row_count), STAR_COUNT)
        self.assertLess(float(maximum_arcsec), TOLERANCE_ARCSEC)

    def test_uploads_and_their_results(self):
        for name, columns in self.files:
            upload = Path(name).read_bytes()
            with self.subTest(file=name):
                self.check_positions("TAP_UPLOAD.t", columns, upload)
            sql = 'SELECT x0, y0, "{}" AS p, "{}" AS q FROM TAP_UPLOAD.t'.format(*columns)
            for result_format in ("votable", "fits", "parquet"):
                with self.subTest(file=name, result_format=result_format):
                    self.check_positions("TAP_UPLOAD.t", "pq", send_query(sql, upload, result_format).content)

    def test_geometry_results_keep_their_frame(self):
        upload = Path("coosys_galactic").read_bytes()
        sql = "SELECT x0, y0, POINT(l, b) AS point_value, COALESCE(POINT(l, b), NULL) AS text_value FROM TAP_UPLOAD.t"
        for result_format in ("votable", "fits", "parquet"):
            result = send_query(sql, upload, result_format).content
            for column in ("point_value", "text_value"):
                with self.subTest(result_format=result_format, column=column):
                    point = f"CAST({column} AS POINT)"
                    table = f"(SELECT x0, y0, COORD1({point}) AS p, COORD2({point}) AS q FROM TAP_UPLOAD.t) AS s"
                    self.check_positions(table, "pq", result)

    def test_result_without_coosys_is_not_read_as_icrs(self):
        upload = Path("coosys_galactic").read_bytes()
        result = send_query("SELECT x0, y0, POINT(l, b) AS g FROM TAP_UPLOAD.t", upload, "votable").content
        output = io.BytesIO()
        Table.read(io.BytesIO(result), format="votable").write(output, format="votable")
        response = send_query("SELECT DISTANCE(g, POINT('ICRS', x0, y0)) FROM TAP_UPLOAD.t", output.getvalue())
        self.assertIn("its columns suggest GALACTIC", response.text)

    def test_results_that_astropy_rewrites_keep_their_frame(self):
        for name, columns in self.files:
            sql = 'SELECT x0, y0, "{}" AS p, "{}" AS q FROM TAP_UPLOAD.t'.format(*columns)
            result = send_query(sql, Path(name).read_bytes(), "votable").content
            output = io.BytesIO()
            Table.read(io.BytesIO(result), format="votable").write(output, format="votable")
            with self.subTest(file=name):
                self.check_positions("TAP_UPLOAD.t", "pq", output.getvalue())

    def test_parquet_result_keeps_a_unit(self):
        output = io.BytesIO()
        Table({"error": [1.0]}, units={"error": "arcsec"}).write(output, format="votable")
        result = send_query("SELECT * FROM TAP_UPLOAD.t", output.getvalue(), "parquet").content
        self.assertIn('unit="arcsec"', send_query("SELECT * FROM TAP_UPLOAD.t", result, "votable").text)
        result = send_query("SELECT error / 2 AS r FROM TAP_UPLOAD.t", output.getvalue(), "parquet").content
        self.assertIn("must be in degrees", send_query("SELECT CIRCLE(10, 20, r) FROM TAP_UPLOAD.t", result, "votable").text)

    def test_result_keeps_a_frame_that_is_only_suggested(self):
        upload = Path("radesys").read_bytes()
        for result_format in ("votable", "fits", "parquet"):
            result = send_query("SELECT ARRAY[ra] || ARRAY[dec] AS a FROM TAP_UPLOAD.t", upload, result_format).content
            response = send_query("SELECT DISTANCE(POINT(a[1], a[2]), POINT('ICRS', 1, 2)) FROM TAP_UPLOAD.t", result)
            self.assertIn("its columns suggest FK4", response.text, result_format)

    def test_array_results_keep_their_position(self):
        size = "IN_UNIT(DISTANCE(0, 0, 0, 1), 'arcsec')"
        table = "(SELECT x0, y0, a[1] AS p, a[2] AS q FROM TAP_UPLOAD.t) AS s"
        arrays = {
            "radesys": "ra, dec",
            "radians": "ra, dec, id",
            "coosys_galactic": "l, b",
            "coosys": f"ra, dec, {size}",
            "sky_0_ecsv": f"x0, y0, {size} / 2",
        }
        for name, elements in arrays.items():
            for result_format in ("votable", "fits", "parquet"):
                sql = f"SELECT x0, y0, ARRAY[{elements}] AS a FROM TAP_UPLOAD.t"
                with self.subTest(file=name, result_format=result_format):
                    self.check_positions(table, "pq", send_query(sql, Path(name).read_bytes(), result_format).content)

    def test_table_frame_does_not_apply_to_a_j2000_position(self):
        name, columns = write_fits("j2000", create_plain_table("icrs", ("RAJ2000", "DEJ2000")), {"EQUINOX": 1950.0})
        self.check_positions("TAP_UPLOAD.t", columns, Path(name).read_bytes())

    def test_loads(self):
        create_plain_table("galactic", ("l", "b")).write("manifest_frame", format="csv")
        declared_table = describe_table("manifest_frame", "lb")
        declared_table["columns"] = [{"name": name, "frame": "galactic"} for name in "lb"]
        child_table = {
            "name": "child",
            "kind": "child",
            "parent": "hours",
            "parent_id_column": "id",
            "files": ["radians"],
            "ra_column": "ra",
            "dec_column": "dec",
        }
        tables = [describe_table(*file) for file in self.files]
        load_release("frames", [*tables, declared_table, child_table])
        for name, columns in [*self.files, ("manifest_frame", "lb"), ("child", ("ra", "dec"))]:
            with self.subTest(file=name):
                self.check_positions(f'frames."{name}"', columns)
                self.check_positions(f'frames."{name}"', ("icrs_ra", "icrs_dec"))
        cone = "EXPLAIN SELECT id FROM frames.manifest_frame WHERE CONTAINS(POINT({}), CIRCLE('GALACTIC', 0, 0, 1)) = 1"
        plan = send_query(cone.format("l, b"))
        self.assertTrue(plan.ok, plan.text)
        self.assertEqual(plan.text, send_query(cone.format("icrs_ra, icrs_dec")).text)

    def test_unsupported_frame_is_named(self):
        name, columns = write_sky_coordinates("true_ecliptic", "barycentrictrueecliptic", "ascii.ecsv")
        message = "frame BARYCENTRICTRUEECLIPTIC, which cannot be converted"
        sql = 'SELECT POINT("{}", "{}") FROM TAP_UPLOAD.t'.format(*columns)
        self.assertIn(message, send_query(sql, Path(name).read_bytes()).text)
        with self.assertRaisesRegex(AssertionError, message):
            load_release("unsupported", [describe_table(name, columns)])

    def test_load_rejects_undeclared_and_differing_frames(self):
        create_plain_table("fk4", ("RA1950", "DE1950")).write("undeclared", format="csv")
        with self.assertRaisesRegex(AssertionError, "may be in the frame FK4"):
            load_release("undeclared", [describe_table("undeclared", ("RA1950", "DE1950"))])
        with self.assertRaisesRegex(AssertionError, "has the frame FK5 J1990, but FK4"):
            load_release("differing", [describe_table("t", ("ra", "dec")) | {"files": ["radesys", "equinox"]}])


if __name__ == "__main__":
    unittest.main()
