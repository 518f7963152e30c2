"""The Python clients after TapClientsTest has killed the only replica of some chunks."""
import os
import unittest

import pyvo
from astroquery.utils.tap.core import TapPlus

TAP_URL = os.environ["SKYSHARD_URL"] + "/tap"


class UnavailableChunksTest(unittest.TestCase):
    def test_every_client_raises_and_names_the_chunks(self):
        service = pyvo.dal.TAPService(TAP_URL)
        for run_query in (service.run_sync, service.run_async, TapPlus(url=TAP_URL).launch_job):
            with self.subTest(run_query), self.assertRaisesRegex(Exception, r"chunks?\b.*\d"):
                run_query("SELECT SUM(ra) FROM object")


if __name__ == "__main__":
    unittest.main()
