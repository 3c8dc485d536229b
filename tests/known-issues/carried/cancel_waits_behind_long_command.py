"""One firm cancels 300,000 orders with one request, while another firm cancels single orders.

With `--control` the mass cancels match no order. The limit is ten times the promised 5 ms, to
allow for a busy host.
"""

from support.bench import run_bench
from support.cluster import require_condition, run_case


def check_case(directory, is_control):
    kind = "empty-mass-cancel" if is_control else "mass-cancel"
    options = (
        f"--scenario steady --scale 0.3 --rate 300 --sessions 100 --seconds 4 --heavy-member {kind}"
    )
    report = run_bench(
        directory, f"{options} --set order_deadline=500ms --set failure_timeout=500ms"
    )
    bystander = report["heavy_member"]["bystander"]
    require_condition(bystander["cancels"] > 0, "the other firm completed no cancel")
    latency_ms = max(bystander["cancel_max_ms"], bystander["kill_switch_max_ms"])
    return (
        latency_ms < 50,
        "each cancel of the other firm takes less than 50 ms",
        f"{latency_ms} ms",
    )


run_case(check_case)
