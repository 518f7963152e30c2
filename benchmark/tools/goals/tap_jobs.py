"""The TAP requests that the measurements send outside `skyshard benchmark`."""

import urllib.parse
import urllib.request
from http.client import HTTPResponse


def post_form(url: str, **fields: str) -> HTTPResponse:
    return urllib.request.urlopen(url, urllib.parse.urlencode(fields).encode())


def open_query(url: str, sql: str, result_format: str) -> HTTPResponse:
    return post_form(f"{url}/tap/sync", LANG="ADQL", RESPONSEFORMAT=result_format, QUERY=sql)


def submit_job(url: str, sql: str, result_format: str) -> str:
    """Return the job's URL."""
    with post_form(f"{url}/tap/async", LANG="ADQL", RESPONSEFORMAT=result_format, QUERY=sql, PHASE="RUN") as response:
        return response.url


def wait_for_job(job_url: str, timeout_seconds: int) -> bool:
    """Return whether the job has completed, after its next change of phase or the timeout."""
    with urllib.request.urlopen(f"{job_url}?WAIT={timeout_seconds}") as response:
        document = response.read().decode()
    if ">ERROR<" in document or ">ABORTED<" in document:
        raise RuntimeError(f"job {job_url} failed: {document[-600:]}")
    return ">COMPLETED<" in document


def delete_job(job_url: str) -> None:
    post_form(job_url, ACTION="DELETE").close()
