"""The measurements of measure_goals.py. Each is a function of a Session that prints its figures."""
