"""Flapping node delays orders."""

from support.simulation import check_seeds

check_seeds([7026625])
