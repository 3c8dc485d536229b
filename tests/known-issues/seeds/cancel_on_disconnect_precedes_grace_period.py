"""Cancel on disconnect precedes grace period."""

from support.simulation import check_seeds

check_seeds([7006835])
