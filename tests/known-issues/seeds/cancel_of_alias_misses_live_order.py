"""Cancel of alias misses live order."""

from support.simulation import check_seeds

check_seeds([7003199, 7015917, 7019930, 7022610])
