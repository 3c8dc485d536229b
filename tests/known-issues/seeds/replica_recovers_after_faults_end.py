"""Replica recovers after faults end."""

from support.simulation import check_seeds

check_seeds([7021709])
