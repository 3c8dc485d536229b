"""Three nodes get their share of the opening burst, 3/16 of 600,000 requests. `--control` sends
no burst.

The result depends on the host: `--control` passes only with a release build on idle CPUs.
"""

from support.bench import check_each_second, run_bench
from support.cluster import run_case


def check_case(directory, is_control):
    scenario = "steady" if is_control else "auction --peak-rate 112500"
    options = f"--scenario {scenario} --rate 2000 --sessions 600 --burst-size 20 --seconds 5"
    return check_each_second(run_bench(directory, options))


run_case(check_case)
