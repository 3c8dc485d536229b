"""Pauses a leader for 3 s after a standby's disk and links have become slow. The nodes and the
load share one CPU with four busy loops. `--control` only pauses the leader.
"""

from support.bench import run_bench, share_one_cpu
from support.cluster import run_case


def check_case(directory, is_control):
    faults = ["2:pause:owner=S0000:3"]
    if not is_control:
        share_one_cpu(busy_loop_count=4)
        faults += ["1:slow-disk=50:standby=S0000", "1:delay=3:standby=S0000"]
    report = run_bench(directory, "--scenario steady --scale 0.02 --seconds 6", faults)
    outage_ms = report["longest_outage_ms"]
    return outage_ms is not None and outage_ms < 1000, "an outage below 1000 ms", f"{outage_ms} ms"


run_case(check_case)
