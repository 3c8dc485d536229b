"""Runs seeds of the cluster simulator."""

import os
import subprocess
import sys


def check_seeds(seeds: list[int]) -> None:
    """Exits with 1 at the first of `seeds` that has a violation."""
    for seed in seeds:
        command = [os.environ["LOTUS"], "sim", "--seed", str(seed)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            output = " ".join((result.stdout + result.stderr).split())
            print(f"expected: no violation; got: {output}")
            sys.exit(result.returncode)
    print(f"seeds {seeds} have no violation")
