"""Runs docs/model-tutorial.md on the cluster that SharingTest starts, and checks what it computes."""

import re
import unittest
from pathlib import Path

import numpy as np


class ModelTutorialTest(unittest.TestCase):
    def test_tutorial(self):
        variables = {}
        for block in re.findall(r"```python\n(.*?)```", (Path(__file__).parents[4] / "docs/model-tutorial.md").read_text(), re.DOTALL):
            exec(block, variables)
        alice = variables["alice"]

        counts = alice.run_sync("SELECT object_class, COUNT(*) AS n FROM object WHERE object_class IN ('galaxy', 'qso') GROUP BY 1").to_table()
        self.assertEqual(dict(variables["classes"].iterrows("object_class", "n")), dict(counts.iterrows()))

        rows = alice.run_sync(f"SELECT TOP 500 {variables['features']}, z FROM object JOIN mydb.redshift USING (object_id)")
        actual = rows.to_table().to_pandas().dropna()
        self.assertGreater(len(actual), 100)
        np.testing.assert_allclose(actual["z"], variables["forest"].predict(actual.iloc[:, :2].to_numpy("float32")), rtol=1e-5)

        falls = variables["fits"]["fall"]
        self.assertGreater(len(falls), 1000)
        self.assertGreater(np.mean(np.abs(falls - 300) < 15), 0.8)
        for name in ("TABLE mydb.redshift", "MODEL mydb.photoz", "FUNCTION mydb.color"):
            alice.run_sync("DROP " + name)


if __name__ == "__main__":
    unittest.main()
