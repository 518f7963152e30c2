#!/usr/bin/env python3
"""Times the period search on a local cluster, and that of astropy and FINUFFT on a sample of the same light curves.

FINUFFT's time covers only the three transforms that nifty-ls asks it for, with a plan that is already built, so it is
a lower bound of nifty-ls's. Needs astropy, duckdb, finufft and pyarrow.
"""

import argparse
import functools
import io
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import finufft
import numpy as np
import pyarrow.parquet
from astropy.timeseries import LombScargle
from launcher import run_command
from numpy.typing import NDArray

MINIMUM_PERIOD, MAXIMUM_PERIOD = 0.1, 100
FREQUENCY_RANGE = {"minimum_frequency": 1 / MAXIMUM_PERIOD, "maximum_frequency": 1 / MINIMUM_PERIOD}
ARGUMENTS = f"mjd, flux, flux_err, {MINIMUM_PERIOD}, {MAXIMUM_PERIOD}"
QUERY = f"""SELECT LOMB_SCARGLE_PERIOD({ARGUMENTS}), LOMB_SCARGLE_POWER({ARGUMENTS})
FROM detection GROUP BY object_id ORDER BY object_id"""
MANIFEST = """release: curves
tables:
  - {name: object, kind: partitioned, files: [object.parquet], id_column: object_id, ra_column: ra, dec_column: dec}
  - {name: detection, kind: child, files: [detection.parquet], parent: object, parent_id_column: object_id}
"""

Values = NDArray[np.float64]


class Measurement(NamedTuple):
    seconds: float
    frequencies: Values
    powers: Values


def create_curves(curve_count: int, point_count: int, years: int) -> Values:
    """Return an array indexed by curve, column and point. Visits are in nights of a season; a tenth of the stars vary."""
    generator = np.random.default_rng(1)
    shape = (curve_count, point_count)
    nights = 365 * generator.integers(0, years, shape) + generator.integers(0, 240, shape)
    times = np.sort(61_000 + nights + generator.uniform(0, 0.3, shape))
    errors = generator.lognormal(2, 0.4, shape).astype(np.float32)
    periods = np.exp(generator.uniform(np.log(MINIMUM_PERIOD), np.log(MAXIMUM_PERIOD), (curve_count, 1)))
    amplitudes = 40 * (generator.random((curve_count, 1)) < 0.1)
    fluxes = generator.normal(1000 + amplitudes * np.sin(2 * np.pi * times / periods), errors).astype(np.float32)
    return np.stack([times, fluxes, errors], axis=1)


def write_release(curves: Values, directory: Path) -> Path:
    generator = np.random.default_rng(2)
    ids = np.arange(len(curves))
    objects = {"object_id": ids, "ra": generator.uniform(0, 360, len(ids)), "dec": generator.uniform(-60, 0, len(ids))}
    detections = {
        "object_id": ids.repeat(curves.shape[2]),
        "mjd": curves[:, 0].ravel(),
        "flux": curves[:, 1].ravel().astype(np.float32),
        "flux_err": curves[:, 2].ravel().astype(np.float32),
    }
    directory.mkdir(parents=True)
    pyarrow.parquet.write_table(pyarrow.table(objects), directory / "object.parquet")
    pyarrow.parquet.write_table(pyarrow.table(detections), directory / "detection.parquet")
    (directory / "release.yaml").write_text(MANIFEST)
    return directory / "release.yaml"


def search_with_astropy(curve: Values, method: str) -> Measurement:
    start = time.process_time()
    frequencies, powers = LombScargle(*curve).autopower(method=method, **FREQUENCY_RANGE)
    return Measurement(time.process_time() - start, frequencies, powers)


def search_with_finufft(curve: Values, complex_type: str, tolerance: float, oversampling: float) -> Measurement:
    frequencies = LombScargle(*curve).autofrequency(**FREQUENCY_RANGE)
    times = curve[0] - curve[0, 0]
    weights = curve[2] ** -2 / np.sum(curve[2] ** -2)
    values = curve[1] - weights @ curve[1]
    phasors = np.exp(2j * np.pi * frequencies[len(frequencies) // 2] * times)
    inputs = np.array([weights * values * phasors, weights * phasors, weights * phasors**2], complex_type)
    angles = (2 * np.pi * times / times[-1] / 5).astype(inputs.real.dtype)
    sums = np.ones((3, len(frequencies)), complex_type)
    plan = finufft.Plan(1, (len(frequencies),), eps=tolerance, dtype=complex_type, nthreads=1, upsampfac=oversampling)
    durations = []
    for _ in range(3):
        start = time.process_time()
        for index, harmonic in enumerate((1, 1, 2)):
            plan.setpts(harmonic * angles)
            plan.execute(inputs[index], out=sums[index])
        durations.append(time.process_time() - start)
    trace, anisotropy = 1 - abs(sums[1]) ** 2, sums[2] - sums[1] ** 2
    explained = trace * abs(sums[0]) ** 2 - (anisotropy.conj() * sums[0] ** 2).real
    powers = 2 * explained / (trace**2 - abs(anisotropy) ** 2) / (weights @ values**2)
    return Measurement(min(durations), frequencies, powers)


def report_peer(name: str, search: Callable[[Values], Measurement], curves: Values, peaks: Values) -> None:
    """Print the peer's time, and how its highest peaks differ from Skyshard's."""
    seconds, power_difference, mismatch_count = 0.0, 0.0, 0
    for curve, (period, power) in zip(curves, peaks, strict=False):
        measurement = search(curve)
        seconds += measurement.seconds
        power_difference = max(power_difference, abs(measurement.powers.max() - power))
        mismatch_count += int(1 / measurement.frequencies[measurement.powers.argmax()] != period)
    print(
        f"{name:40} {1000 * seconds / len(curves):8.2f} ms; powers differ by at most {power_difference:.0e},"
        f" and {mismatch_count} of {len(curves)} periods differ"
    )


def run_search(url: str, core_count: int) -> Values:
    parameters = urllib.parse.urlencode({"LANG": "ADQL", "FORMAT": "csv", "QUERY": QUERY})
    start = time.monotonic()
    with urllib.request.urlopen(f"{url}/tap/sync", parameters.encode()) as response:
        content = response.read()
    core_seconds = core_count * (time.monotonic() - start)
    peaks = np.loadtxt(io.BytesIO(content), delimiter=",", skiprows=1)
    print(f"{'Skyshard':40} {1000 * core_seconds / len(peaks):8.2f} ms for each light curve and core")
    return peaks


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the input and the cluster")
    for name, default in {"curves": 100_000, "points": 200, "years": 10, "sample": 20, "cores": 4, "port": 8080}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    curves = create_curves(options.curves, options.points, options.years)
    sample = curves[: options.sample]
    manifest = write_release(curves, options.directory / "input")
    peers = {"astropy, fast": functools.partial(search_with_astropy, method="fast")}
    for complex_type, tolerance, oversampling in (
        ("complex128", 1e-7, 1.25),
        ("complex128", 1e-7, 2.0),
        ("complex64", 1e-5, 1.25),
    ):
        peers[f"FINUFFT, {complex_type}, oversampling {oversampling}"] = functools.partial(
            search_with_finufft, complex_type=complex_type, tolerance=tolerance, oversampling=oversampling
        )
    cluster, url = f"--dir={options.directory / 'cluster'}", f"http://127.0.0.1:{options.port}"
    sizes = (f"--worker-cores={options.cores}", "--worker-memory=2g", "--coordinator-memory=1g")
    run_command("cluster", "start", cluster, "--workers=1", f"--port={options.port}", *sizes)
    try:
        run_command("release", "load", manifest, "--url", url, "--replication=1", "--publish")
        for _ in range(3):
            peaks = run_search(url, options.cores)
            for name, search in peers.items():
                report_peer(name, search, sample, peaks)
        report_peer("astropy, exact", functools.partial(search_with_astropy, method="cython"), sample, peaks)
    finally:
        run_command("cluster", "stop", cluster)


if __name__ == "__main__":
    main()
