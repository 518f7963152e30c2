#!/usr/bin/env python3
"""Exports a release as HATS, checks LSDB's answers on it, and times light-curve features in both programs on the same cores.

The manifest has the tables object and detection of the synthetic catalog. Needs duckdb and lsdb.
"""

import argparse
import functools
import io
import os
import re
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import lsdb
import numba
import numpy as np
import pandas as pd
from dask.distributed import Client
from launcher import run_command
from numpy.typing import NDArray

FEATURES = {
    "mean": "INVERSE_VARIANCE_AVG(psf_flux, psf_flux_err)",
    "chi2": "REDUCED_CHI2(psf_flux, psf_flux_err)",
    "stetson": "STETSON_K(psf_flux, psf_flux_err)",
    "eta": "VON_NEUMANN_ETA(mjd, psf_flux)",
    "skewness": "SKEWNESS(psf_flux)",
    "kurtosis": "KURTOSIS(psf_flux)",
    "mad": "MAD(psf_flux)",
}
COLUMNS = ["detection.mjd", "detection.psf_flux", "detection.psf_flux_err"]
MINIMUM_POINT_COUNT = 4
MATCH_ARCSEC = 50

Values = NDArray[np.float64]
Result = TypeVar("Result")


def compute_feature(name: str, times: Values, fluxes: Values, errors: Values) -> float:
    is_valid = (errors > 0) & ~np.isnan(fluxes) if name in ("mean", "chi2", "stetson") else ~np.isnan(fluxes)
    values = fluxes[is_valid].astype(np.float64)
    count = len(values)
    if count < MINIMUM_POINT_COUNT:
        return np.nan
    if name == "mad":
        return float(np.median(np.abs(values - np.median(values))))
    if name == "eta":
        steps = np.diff(values[np.argsort(times[is_valid])])
        return float(np.sum(steps * steps) / (count * np.var(values)))
    if name in ("skewness", "kurtosis"):
        scores = (values - np.mean(values)) / np.std(values)
        squares = scores * scores
        return float(
            np.mean(squares * scores) * np.sqrt(count * (count - 1)) / (count - 2)
            if name == "skewness"
            else ((count + 1) * (np.mean(squares * squares) - 3) + 6) * (count - 1) / ((count - 2) * (count - 3))
        )
    inverse_errors = 1 / errors[is_valid].astype(np.float64)
    mean = np.sum(values * inverse_errors * inverse_errors) / np.sum(inverse_errors * inverse_errors)
    if name == "mean":
        return float(mean)
    residuals = (values - mean) * inverse_errors
    chi2 = np.sum(residuals * residuals)
    return float(chi2 / (count - 1) if name == "chi2" else np.sum(np.abs(residuals)) / np.sqrt(count * chi2))


KERNELS = {"NumPy": compute_feature, "Numba": numba.njit(compute_feature)}


def run_lsdb(path: Path, names: list[str], kernel: Callable[..., float]) -> pd.DataFrame:
    """Read only the fields that the features need, and no margin."""
    columns = COLUMNS[0 if "eta" in names else 1 : 3 if any("_err" in FEATURES[name] for name in names) else 2]
    flux_index = columns.index(COLUMNS[1])

    def compute_row(object_id: int, *arrays: Values) -> dict[str, float]:
        return {"object_id": object_id} | {name: kernel(name, arrays[0], arrays[flux_index], arrays[-1]) for name in names}

    catalog = lsdb.open_catalog(path / "object", columns=["object_id", *columns])
    types = {"object_id": np.int64} | dict.fromkeys(names, np.float64)
    return catalog.map_rows(compute_row, columns=["object_id", *columns], row_container="args", meta=types).compute()


def run_query(url: str, query: str) -> pd.DataFrame:
    parameters = urllib.parse.urlencode({"LANG": "ADQL", "FORMAT": "parquet", "QUERY": query})
    with urllib.request.urlopen(f"{url}/tap/sync", parameters.encode()) as response:
        return pd.read_parquet(io.BytesIO(response.read()))


def time_call(label: str, call: Callable[[], Result]) -> Result:
    start = time.monotonic()
    result = call()
    print(f"{label:30} {time.monotonic() - start:8.3f} s", flush=True)
    return result


def verify_searches(url: str, path: Path) -> None:
    catalog = lsdb.open_catalog(path, columns=["object_id", "ra", "dec"])
    for ra, dec, radius in ((266.4, -28.9, 10), (0, 0, 15), (0, 90, 20), (45, -41.8, 30)):
        expected = run_query(url, f"SELECT object_id FROM object WHERE DISTANCE(ra, dec, {ra}, {dec}) < {radius}")
        actual = catalog.cone_search(ra, dec, 3600 * radius).compute()
        np.testing.assert_array_equal(sorted(actual["object_id"]), sorted(expected["object_id"]))
        print(f"equal cone search: {len(expected)} rows")
    expected = run_query(
        url,
        f"""SELECT a.object_id AS object_id_a, b.object_id AS object_id_b FROM object a
        JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < {MATCH_ARCSEC} / 3600.0 ORDER BY 1, 2""",
    )
    neighbor_count = int(expected["object_id_a"].value_counts().max()) + 1
    actual = catalog.crossmatch(
        catalog, n_neighbors=neighbor_count, radius_arcsec=MATCH_ARCSEC, suffixes=("_a", "_b"), suffix_method="all_columns"
    ).compute()
    np.testing.assert_array_equal(actual[list(expected)].sort_values(list(expected)).to_numpy(np.int64), expected)
    print(f"equal cross-match: {len(expected)} pairs")


def compare_features(url: str, path: Path, names: list[str]) -> None:
    """Run each program four times, alternating, of which the first is a warm-up."""
    label = names[0] if len(names) == 1 else "all"
    outputs = ", ".join(f'{FEATURES[name]} AS "{name}"' for name in names)
    query = f"SELECT object_id, {outputs} FROM detection GROUP BY object_id"
    for _ in range(4):
        expected = time_call(f"{label}, Skyshard", functools.partial(run_query, url, query)).set_index("object_id")
        for kernel_name, kernel in KERNELS.items():
            result = time_call(f"{label}, LSDB with {kernel_name}", functools.partial(run_lsdb, path, names, kernel))
            actual = pd.DataFrame(result).set_index("object_id").astype(float).dropna()
            np.testing.assert_array_less(0, len(actual))
            np.testing.assert_allclose(actual, expected.loc[actual.index], rtol=1e-4, atol=1e-6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("manifest", type=Path)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the cluster and the export")
    for name, default in {"cores": 4, "port": 8080}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    export_directory = options.directory / "export"
    cluster, url = f"--dir={options.directory / 'cluster'}", f"http://127.0.0.1:{options.port}"
    sizes = ("--workers=1", "--coordinators=1", "--metadata=1", f"--worker-cores={options.cores}")
    memory = (f"--worker-memory={options.cores}g", "--coordinator-memory=1g")

    def run_release(*words: object) -> str:
        return run_command("release", *words, "--url", url)

    run_command("cluster", "start", cluster, f"--port={options.port}", *sizes, *memory)
    try:
        time_call("load", lambda: run_release("load", options.manifest, "--replication=1", "--publish"))
        release = re.findall(r"(?m)^release: *(\S+)", options.manifest.read_text())[0]
        time_call("export", lambda: run_release("export", release, export_directory, "--format=hats"))
        with Client(n_workers=options.cores, threads_per_worker=1, host="127.0.0.1", dashboard_address=None):
            verify_searches(url, export_directory / "object")
            for names in [*([name] for name in FEATURES), list(FEATURES)]:
                compare_features(url, export_directory / "object", names)
        copy_manifest = export_directory / "copy.yaml"
        copy_manifest.write_text((export_directory / "release.yaml").read_text().replace("release: ", "release: copy_", 1))
        time_call("nested load", lambda: run_release("load", copy_manifest, "--replication=1"))
    finally:
        run_command("cluster", "stop", cluster)


if __name__ == "__main__":
    main()
