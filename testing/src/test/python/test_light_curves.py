"""The light-curve aggregates of the cluster at SKYSHARD_URL must match astropy, SciPy and their definitions."""

import io
import unittest

import numpy as np
import pandas as pd
import requests
from astropy.timeseries import LombScargle
from scipy import stats
from test_round_trip import URL

MINIMUM_PERIOD, MAXIMUM_PERIOD = 0.7, 100
PEAK = ", ".join(
    f"LOMB_SCARGLE_{name}(t, y, e, {MINIMUM_PERIOD}, {MAXIMUM_PERIOD}) AS peak_{name}" for name in ("period", "power")
)
FEATURES = """INVERSE_VARIANCE_AVG(y, e), REDUCED_CHI2(y, e), STETSON_K(y, e), VON_NEUMANN_ETA(t, y),
    SKEWNESS(y), KURTOSIS(y), MAD(y)"""


def create_curve(seed):
    """Has seasonal gaps, one pair of equal times, and a signal in every other seed."""
    generator = np.random.default_rng(seed)
    count = 2500 if seed == 0 else generator.choice([7, 12, 40, 200])
    times = 60_000 + 365 * generator.integers(0, 1 + seed % 4, count) + generator.integers(0, 150, count)
    times = times + generator.uniform(0, 0.3, count)
    times[1] = times[0]
    errors = generator.lognormal(0, 0.5, count)
    signal = seed % 2 * 3 * np.sin(times * generator.uniform(0.1, 8))
    scale = generator.choice([1e-29, 1, 1e9])
    return pd.DataFrame({"id": seed, "t": times, "y": scale * generator.normal(500 + signal, errors), "e": scale * errors})


def post_query(columns, rows):
    upload = rows.sample(frac=1, random_state=1).to_parquet(index=False)
    query = f"SELECT {columns} FROM TAP_UPLOAD.curves GROUP BY id ORDER BY id"
    parameters = {"QUERY": query, "FORMAT": "csv", "UPLOAD": "curves,param:curves"}
    return requests.post(URL + "/tap/sync", data=parameters, files={"curves": upload}, timeout=120)


def aggregate_rows(columns, rows):
    response = post_query(columns, rows)
    assert response.ok, response.text
    return pd.read_csv(io.StringIO(response.text), float_precision="round_trip").to_numpy(float)


def compute_features(curve):
    values, errors = curve.sort_values(["t", "y"])[["y", "e"]].to_numpy().T
    mean = np.average(values, weights=errors**-2)
    residuals = (values - mean) / errors
    return [
        mean,
        np.sum(residuals**2) / (len(values) - 1),
        np.sum(abs(residuals)) / np.sqrt(len(values) * np.sum(residuals**2)),
        np.mean(np.diff(values) ** 2) / np.var(values, ddof=1),
        stats.skew(values, bias=False),
        stats.kurtosis(values, bias=False),
        stats.median_abs_deviation(values),
    ]


class LightCurveTest(unittest.TestCase):
    def setUp(self):
        self.curves = [create_curve(seed) for seed in range(30)]
        first_rows = pd.concat(curve.head(1) for curve in self.curves)
        self.rows = pd.concat([*self.curves, first_rows.assign(y=np.nan)])
        self.unweighted_rows = pd.concat(first_rows.assign(t=5e4, e=error) for error in (0.0, -1.0, np.nan))

    def test_peak_matches_astropy(self):
        peaks = aggregate_rows(PEAK, pd.concat([self.rows, self.unweighted_rows]))
        for curve, (period, power) in zip(self.curves, peaks, strict=True):
            frequencies, powers = LombScargle(*curve[["t", "y", "e"]].to_numpy().T.copy()).autopower(
                method="cython", minimum_frequency=1 / MAXIMUM_PERIOD, maximum_frequency=1 / MINIMUM_PERIOD
            )
            self.assertEqual(period, 1 / frequencies[powers.argmax()])
            self.assertAlmostEqual(power, powers.max(), delta=1e-8)

    def test_features_match_definitions(self):
        expected = np.array([compute_features(curve) for curve in self.curves])
        np.testing.assert_allclose(aggregate_rows(FEATURES, self.rows), expected, rtol=1e-9)
        actual = aggregate_rows(FEATURES, pd.concat([self.rows, self.unweighted_rows]))
        np.testing.assert_allclose(actual[:, :3], expected[:, :3], rtol=1e-9)

    def test_degenerate_curves_give_null(self):
        curve = self.curves[0].tail(9)
        cases = [
            (curve.head(1), "001000001"),
            (curve.head(2), "001111001"),
            (curve.head(3), "001111101"),
            (curve.head(4), "111111111"),
            (curve.assign(y=0.1), "001100001"),
            (curve.assign(t=6e4), "001111111"),
            (curve.assign(e=0.0), "000001111"),
            (curve.assign(y=[np.inf, *range(8)]), "000000001"),
        ]
        rows = pd.concat(case.assign(id=index) for index, (case, _) in enumerate(cases))
        results = aggregate_rows(f"{PEAK}, {FEATURES}", rows)
        defined = ["".join("0" if np.isnan(value) else "1" for value in row) for row in results]
        self.assertEqual(defined, [expected for _, expected in cases])

    def test_oversized_grid_is_rejected(self):
        response = post_query("LOMB_SCARGLE_PERIOD(t, y, e, 1e-6, 100)", self.rows)
        self.assertEqual(response.status_code, 400)
        self.assertIn("raise min_period", response.text)


if __name__ == "__main__":
    unittest.main()
