"""FIX logout for invalid text."""

from support.simulation import check_seeds

check_seeds([21158, 1175, 2675])
