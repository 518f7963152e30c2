"""Personal functions, CREATE OR REPLACE, and LEAST_SQUARES against SciPy."""
import unittest
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from astropy.table import Table
from scipy.optimize import curve_fit
from statement_client import SECOND_SERVICE, SERVICE, StatementTestCase, fetch_rows, fetch_table, stack_arrays


def compute_magnification(t, flux, peak, duration, impact):
    square = impact**2 + ((t - peak) / duration) ** 2
    return flux * (square + 2) / np.sqrt(square * (square + 4))


CURVES = [
    ("p[1] * EXP(-(t - p[2]) / p[3]) / (1 + EXP(-(t - p[2]) / p[4]))",
     lambda t, a, peak, fall, rise: a * np.exp(-(t - peak) / fall) / (1 + np.exp(-(t - peak) / rise)), [500, 60_100, 30, 4], [400, 60_105, 20, 3]),
    ("p[1] * mydb.g(POWER(p[4], 2) + POWER((t - p[2]) / p[3], 2))", compute_magnification, [200, 60_150, 25, 0.3], [180, 60_145, 20, 0.5]),
    ("p[1] + p[2] * SIN(2 * PI() * (t - 60000) / p[3] + p[4])",
     lambda t, mean, a, period, phase: mean + a * np.sin(2 * np.pi * (t - 60_000) / period + phase), [100, 40, 17, 1], [90, 30, 17.05, 1.3]),
]


class FunctionTest(StatementTestCase):
    def tearDown(self):
        for name in "fg":
            SERVICE.run_sync("DROP FUNCTION IF EXISTS mydb." + name)

    def test_fits_reach_scipys_minimum(self):
        SERVICE.run_sync("CREATE FUNCTION mydb.g(square DOUBLE) AS (square + 2) / SQRT(square * (square + 4))")
        random = np.random.default_rng(1)
        for sql, function, truth, initial in CURVES:
            times = [random.uniform(60_000, 60_300, count) for count in (60, 100, 256, 257, 700)]
            curves = [(t, random.normal(function(t, *truth), 5), random.uniform(4, 6, len(t))) for t in times]
            upload = Table(np.hstack([(np.full(len(curve[0]), index), *curve) for index, curve in enumerate(curves)]).T, names=["i", "t", "y", "e"])
            query = f"SELECT LEAST_SQUARES(y, e, p -> {sql}, ARRAY{initial}) AS fit FROM TAP_UPLOAD.curves GROUP BY i ORDER BY i"
            fits = stack_arrays(fetch_table(query, uploads={"curves": upload})["fit"])
            shuffled = upload[random.permutation(len(upload))]
            np.testing.assert_array_equal(stack_arrays(fetch_table(query, uploads={"curves": shuffled})["fit"]), fits)
            for fit, (t, y, e) in zip(fits, curves, strict=True):
                expected, covariance = curve_fit(function, t, y, initial, e, absolute_sigma=True)
                errors = np.sqrt(np.diag(covariance))
                np.testing.assert_allclose((fit[:4] - expected) / errors, 0, atol=0.01)
                np.testing.assert_allclose(fit[4:8], errors, rtol=0.01)
                np.testing.assert_allclose(fit[8], np.sum(((y - function(t, *expected)) / e) ** 2), rtol=1e-6)

    def test_life_cycle(self):
        self.assertEqual(fetch_rows("CREATE FUNCTION mydb.f(a DOUBLE, b DOUBLE) AS a / b"), [("mydb.f",)])
        self.assertEqual(fetch_table("SELECT mydb.F(1, 2)", SECOND_SERVICE)["f_value"].tolist(), [0.5])
        self.check_error("CREATE FUNCTION mydb.F() AS 1", "function mydb.F already exists")
        self.check_error("CREATE OR REPLACE TABLE mydb.f AS SELECT 1", "function mydb.f already exists")
        self.assertNotIn(("mydb.f",), fetch_rows("SELECT table_name FROM TAP_SCHEMA.tables"))
        SERVICE.run_async("CREATE FUNCTION mydb.g(a DOUBLE) AS SUM(mydb.f(a, 4))")
        self.assertEqual(fetch_rows("SELECT mydb.g(dec) = SUM(dec / 4) FROM object"), [(True,)])
        self.check_error("CREATE OR REPLACE FUNCTION mydb.f(a DOUBLE, b DOUBLE) AS mydb.g(a)", "f calls g calls f")
        SECOND_SERVICE.run_sync("CREATE OR REPLACE FUNCTION mydb.f(a DOUBLE, b DOUBLE) AS a * b")
        self.assertEqual(fetch_rows("SELECT mydb.g(dec) = SUM(dec * 4) FROM object"), [(True,)])
        self.assertEqual(fetch_rows("DROP FUNCTION mydb.f"), [("mydb.f",)])
        self.check_error("SELECT mydb.g(1)", "unknown function mydb.f; available: g")
        self.check_error("DROP FUNCTION mydb.f", "unknown function mydb.f")

    def test_replaces_a_table_from_its_own_rows(self):
        for sql in ("SELECT 1 AS n", "SELECT n + 1 AS n FROM mydb.t", "SELECT n * 5 AS n FROM mydb.t"):
            SERVICE.run_sync("CREATE OR REPLACE TABLE mydb.t AS " + sql)
        self.assertEqual(fetch_rows("SELECT n FROM mydb.t", SECOND_SERVICE), [(10,)])
        SERVICE.run_sync("DROP TABLE mydb.t")

    def test_concurrent_replacements_and_calls_all_succeed(self):
        def replace_and_call(version):
            service = (SERVICE, SECOND_SERVICE)[version % 2]
            self.assertEqual(fetch_rows(f"CREATE OR REPLACE FUNCTION mydb.f() AS {version}", service), [("mydb.f",)])
            ((first, second),) = fetch_rows("SELECT mydb.f(), mydb.f()", service)
            self.assertEqual(first, second)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(replace_and_call, range(40)))
        replace_and_call(99)
        self.assertEqual(fetch_rows("SELECT mydb.f()"), [(99,)])


if __name__ == "__main__":
    unittest.main()
