"""Runs the group seed in which the sole voter of a forced recovery adds no other voter in time."""

import os
import subprocess
import sys

command = [os.environ["LOTUS"], "sim", "--mode", "group", "--seed", "84232135"]
result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
print(result.stdout)
sys.exit(1 if "NoProgress" in result.stdout else 2 if result.returncode else 0)
