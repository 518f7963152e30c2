"""Two users of pyvo against the cluster that SecuredServiceTest starts."""
import os
import unittest

import pyvo
import requests

TAP_URL = os.environ["SKYSHARD_URL"] + "/tap"
QUERY = "SELECT id FROM label ORDER BY id"


class IsolationTest(unittest.TestCase):
    def test_anonymous_query_is_refused(self):
        with self.assertRaisesRegex(pyvo.dal.DALAccessError, "authentication is required|401"):
            pyvo.dal.TAPService(TAP_URL).run_sync(QUERY)

    def test_job_is_private_on_every_coordinator(self):
        owner, other = requests.Session(), requests.Session()
        owner.headers["Authorization"] = "Bearer " + os.environ["FIRST_TOKEN"]
        other.auth = ("second", os.environ["SECOND_TOKEN"])
        job = pyvo.dal.TAPService(TAP_URL, session=owner).submit_job(QUERY).run().wait()
        for tap_url in (TAP_URL, os.environ["SECOND_URL"] + "/tap"):
            job_url = f"{tap_url}/async/{job.job_id}"
            responses = [other.get(job_url), other.get(job_url + "/results/result"), other.delete(job_url),
                         other.post(job_url + "/phase", {"PHASE": "ABORT"})]
            self.assertEqual([response.status_code for response in responses], [403] * 4)
            self.assertEqual(pyvo.dal.TAPService(tap_url, session=other).get_job_list(), [])
            self.assertEqual(pyvo.dal.AsyncTAPJob(job_url, session=owner).fetch_result()["id"].tolist(), [1, 2])

    def test_download_resumes_on_another_coordinator(self):
        owner = requests.Session()
        owner.headers["Authorization"] = "Bearer " + os.environ["FIRST_TOKEN"]
        job = pyvo.dal.TAPService(TAP_URL, session=owner).submit_job(QUERY).run().wait()
        for result_format in ("votable", "csv", "fits", "parquet"):
            path = f"/async/{job.job_id}/results/result?FORMAT={result_format}"
            whole = owner.get(TAP_URL + path)
            offset = len(whole.content) // 2
            rest = owner.get(os.environ["SECOND_URL"] + "/tap" + path,
                             headers={"Range": f"bytes={offset}-", "If-Range": whole.headers["ETag"]})
            self.assertEqual((rest.status_code, rest.content), (206, whole.content[offset:]))
        job.delete()


if __name__ == "__main__":
    unittest.main()
