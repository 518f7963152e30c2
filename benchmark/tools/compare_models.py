#!/usr/bin/env python3
"""Times LEAST_SQUARES and PREDICT on a running local cluster, and SciPy, scikit-learn and ONNX Runtime on one thread.

Skyshard's time is the processor time of all workers for a whole query, with its scan. Needs the Python of bin/test.
"""

import argparse
import io
import json
import os
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import lightgbm
import numpy as np
import onnxmltools
import onnxruntime
import pyarrow.parquet
import pyvo
import xgboost
from launcher import run_command
from numpy.typing import NDArray
from onnxmltools.convert.common.data_types import FloatTensorType
from scipy.optimize import curve_fit
from skl2onnx import to_onnx
from sklearn import ensemble, linear_model, neural_network
from threadpoolctl import threadpool_limits

Values = NDArray[Any]
CURVE_COUNT, POINT_COUNT, FEATURE_COUNT, ROW_COUNT = 20_000, 200, 12, 1_000_000
MANIFEST = """catalog: {name}
tables:
  - {{name: object, kind: partitioned, files: [object.parquet], id_column: id, ra_column: ra, dec_column: dec}}
"""
CHILD_TABLE = "  - {name: point, kind: child, files: [point.parquet], parent: object, parent_id_column: id}\n"


class CurveModel(NamedTuple):
    sql: str
    function: Callable[..., Values]
    minimum: list[float]
    maximum: list[float]
    initial_scatter: list[float]


def compute_magnification(times: Values, flux: float, peak: float, duration: float, impact: float) -> Values:
    square = impact**2 + ((times - peak) / duration) ** 2
    return np.asarray(flux * (square + 2) / np.sqrt(square * (square + 4)))


SQUARE = "(POWER(p[4], 2) + POWER((t - p[2]) / p[3], 2))"
CURVE_MODELS = {
    "supernova": CurveModel("p[1] * EXP(-(t - p[2]) / p[3]) / (1 + EXP(-(t - p[2]) / p[4])) + p[5]",
                            lambda t, a, peak, fall, rise, base: a * np.exp(-(t - peak) / fall) / (1 + np.exp(-(t - peak) / rise)) + base,
                            [100, 60_080, 20, 2, -5], [1000, 60_200, 60, 6, 5], [30, 5, 5, 0.5, 3]),
    "microlensing": CurveModel(f"p[1] * ({SQUARE} + 2) / SQRT({SQUARE} * ({SQUARE} + 4))", compute_magnification,
                               [100, 60_080, 10, 0.1], [1000, 60_280, 60, 0.8], [20, 3, 3, 0.03]),
    "sinusoid": CurveModel("p[1] + p[2] * SIN(2 * PI() * (t - 60000) / p[3] + p[4])",
                           lambda t, mean, a, period, phase: mean + a * np.sin(2 * np.pi * (t - 60_000) / period + phase),
                           [100, 20, 5, 0], [1000, 100, 50, 6], [20, 8, 0.01, 0.4]),
}


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.nodes = json.loads(run_command("cluster", "status", "--dir", str(directory), "--json"))["nodes"]
        self.url = next(node["url"] for node in self.nodes if node["role"] == "coordinator")
        self.service = pyvo.dal.TAPService(self.url + "/tap")

    def load_catalog(self, name: str, objects: dict[str, Values], points: dict[str, Values]) -> None:
        directory = self.directory / "inputs" / name
        if directory.exists():
            return
        directory.mkdir(parents=True)
        ids = np.arange(len(next(iter(objects.values()))))
        positions = {"id": ids, "ra": ids * 137.508 % 360, "dec": -60 * ids / len(ids)}
        pyarrow.parquet.write_table(pyarrow.table(positions | objects), directory / "object.parquet")
        pyarrow.parquet.write_table(pyarrow.table(points), directory / "point.parquet")
        (directory / "catalog.yaml").write_text(MANIFEST.format(name=name) + (CHILD_TABLE if points else ""))
        run_command("release", "load", str(directory / "catalog.yaml"), "--url", self.url, "--publish")

    def read_worker_seconds(self) -> float:
        statistics = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in self.nodes if node["role"] == "worker"]
        return sum(int(fields[13]) + int(fields[14]) for fields in statistics) / os.sysconf("SC_CLK_TCK")

    def time_query(self, sql: str) -> float:
        start = self.read_worker_seconds()
        self.service.run_sync(sql)
        return self.read_worker_seconds() - start


def time_call(function: Callable[..., object], *arguments: object) -> float:
    start = time.process_time()
    function(*arguments)
    return time.process_time() - start


def format_times(seconds: list[float], count: int, unit: float) -> str:
    return ", ".join(f"{value / count / unit:.3g}" for value in seconds)


def fit_with_scipy(model: CurveModel, curves: Values, initial: Values) -> Values:
    """Return each curve's chi-square; NaN if the fit fails."""
    results = np.full(len(curves), np.nan)
    for index, (times, values, errors) in enumerate(curves):
        try:
            parameters, _ = curve_fit(model.function, times, values, initial[index], errors, absolute_sigma=True)
            results[index] = np.sum(((values - model.function(times, *parameters)) / errors) ** 2)
        except RuntimeError:
            pass
    return results


def compare_fit(cluster: Cluster, name: str, model: CurveModel) -> None:
    generator = np.random.default_rng(1)
    truth = generator.uniform(model.minimum, model.maximum, (CURVE_COUNT, len(model.minimum)))
    initial = generator.normal(truth, model.initial_scatter)
    times = np.sort(generator.uniform(60_000, 60_365, (CURVE_COUNT, POINT_COUNT)))
    errors = generator.lognormal(2, 0.4, times.shape).astype(np.float32)
    values = generator.normal(model.function(times, *truth.T[:, :, None]), errors).astype(np.float32)
    columns = {f"p{index}": column for index, column in enumerate(initial.T)}
    cluster.load_catalog(name, columns, {"id": np.arange(CURVE_COUNT).repeat(POINT_COUNT), "t": times.ravel(),
                                         "y": values.ravel(), "e": errors.ravel()})
    sql = (f"SELECT id, LEAST_SQUARES(y, e, p -> {model.sql}, ARRAY[{', '.join(columns)}])[{2 * len(columns) + 1}] AS chi_square"
           f" FROM {name}.object JOIN {name}.point USING (id) GROUP BY id")
    sample = np.stack([times, values, errors], axis=1)[:2000]
    actual = cluster.service.run_sync(f"{sql} ORDER BY id LIMIT {len(sample)}").to_table()["chi_square"].filled(np.nan)
    ratios = actual / fit_with_scipy(model, sample, initial)
    query = f"SELECT SUM(chi_square) FROM ({sql}) AS fits"
    runs = [(cluster.time_query(query), time_call(fit_with_scipy, model, sample, initial)) for _ in range(5)][2:]
    print(f"{name}: microseconds for each fit: Skyshard {format_times([run[0] for run in runs], CURVE_COUNT, 1e-6)};"
          f" SciPy {format_times([run[1] for run in runs], len(sample), 1e-6)}. Of {len(sample)} chi-squares,"
          f" {np.sum(ratios > 1 + 1e-6)} are higher, {np.sum(ratios < 1 - 1e-6)} lower, {np.sum(np.isnan(actual))} NULL", flush=True)


def create_estimators() -> dict[str, Any]:
    return {
        "linear": linear_model.Ridge(),
        "boosted_depth_3": ensemble.GradientBoostingRegressor(n_estimators=200, max_features=2),
        "xgboost": xgboost.XGBRegressor(n_estimators=300, n_jobs=1),
        "lightgbm": lightgbm.LGBMRegressor(n_estimators=300, n_jobs=1, verbose=-1),
        "forest_depth_10": ensemble.RandomForestRegressor(100, max_depth=10, max_features=3),
        "forest": ensemble.RandomForestRegressor(50, max_features=3),
        "network_64_tanh": neural_network.MLPRegressor(hidden_layer_sizes=(64, 64), activation="tanh", max_iter=2),
        "network_256_relu": neural_network.MLPRegressor(hidden_layer_sizes=(256, 256, 256), max_iter=1),
    }


def compare_prediction(cluster: Cluster, name: str, estimator: Any) -> None:
    generator = np.random.default_rng(1)
    rows = generator.normal(size=(ROW_COUNT, FEATURE_COUNT)).astype(np.float32)
    columns = {f"x{index}": column for index, column in enumerate(rows.T)}
    cluster.load_catalog("features", columns, {})
    training = generator.normal(size=(40_000, FEATURE_COUNT)).astype(np.float32)
    estimator.fit(training, np.sin(2 * training).sum(axis=1) + training[:, 0] * training[:, 1] + generator.normal(size=len(training)))
    types = [("rows", FloatTensorType([None, FEATURE_COUNT]))]
    converter = {"xgboost": onnxmltools.convert_xgboost, "lightgbm": onnxmltools.convert_lightgbm}.get(name)
    file = (converter(estimator, initial_types=types) if converter else to_onnx(estimator, rows[:1])).SerializeToString()
    start = time.monotonic()
    cluster.service.run_sync("CREATE OR REPLACE MODEL mydb.timed FROM TAP_UPLOAD.file", uploads={"file": io.BytesIO(file)})
    creation_seconds = time.monotonic() - start
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(file, options)
    sample = rows[:50_000]

    def run_session(batch_size: int) -> None:
        for first in range(0, len(sample), batch_size):
            session.run(None, {session.get_inputs()[0].name: sample[first:first + batch_size]})

    batch_size = min((256, 4096, len(sample)), key=lambda size: time_call(run_session, size))
    sql = f"SELECT SUM(PREDICT(mydb.timed, {', '.join(columns)})) FROM features.object"
    runs = [(cluster.time_query(sql), time_call(estimator.predict, sample), time_call(run_session, batch_size)) for _ in range(6)][3:]
    own, library, runtime = zip(*runs, strict=True)
    print(f"{name}, {len(file) / 1e6:.1f} MB, created in {creation_seconds:.1f} s: nanoseconds for each row:"
          f" Skyshard {format_times(list(own), ROW_COUNT, 1e-9)}; its library {format_times(list(library), len(sample), 1e-9)};"
          f" ONNX Runtime {format_times(list(runtime), len(sample), 1e-9)}", flush=True)
    cluster.service.run_sync("DROP MODEL mydb.timed")


def main() -> None:
    estimators = create_estimators()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="that of a running cluster without accounts")
    parser.add_argument("names", nargs="*", help="by default all of: " + ", ".join([*CURVE_MODELS, *estimators]))
    arguments = parser.parse_args()
    cluster = Cluster(arguments.dir.resolve())
    warnings.simplefilter("ignore")
    with threadpool_limits(1):
        for name in arguments.names or [*CURVE_MODELS, *estimators]:
            if name in CURVE_MODELS:
                compare_fit(cluster, name, CURVE_MODELS[name])
            else:
                compare_prediction(cluster, name, estimators[name])


if __name__ == "__main__":
    main()
