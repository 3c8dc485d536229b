"""Of five replicas under load, one loses its disk while another returns to an old copy. All five share
one file system, whose syncs that slows. `--control` has no fault.

Optional: it needs minutes and a release build, and depends on the disk.
"""

from pathlib import Path

from support.bench import run_bench
from support.cluster import run_case


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    faults = [
        f"{second}:{kind}:node={node}:1"
        for second in (20, 40)
        for kind, node in (("wipe", 0), ("rollback", 1))
    ]
    options = "--scenario steady --rate 20000 --sessions 600 --preload --seconds 60"
    report = run_bench(
        directory,
        f"{options} --replicas 5",
        [] if is_control else faults,
        timeout=500,
        node_count=5,
    )
    gap_ms = report["longest_probe_gap_ms"]
    return gap_ms is not None and gap_ms < 1000, "no gap of 1000 ms", f"{gap_ms} ms"


run_case(check_case)
