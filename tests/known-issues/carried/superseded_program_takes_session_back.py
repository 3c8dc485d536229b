"""A program loses its connection without reading `Superseded`, and reconnects with an epoch from its
clock, as the libraries of 0.4.0 do. `--control` reconnects with its last epoch plus 1.
"""

from pathlib import Path

from support.cluster import (
    LOGOUT,
    Cluster,
    OrderConnection,
    open_session,
    require_condition,
    run_case,
)

SUPERSEDED = 5


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(directory) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        first = open_session(cluster, 0)
        successor = open_session(cluster, 1)
        first.close()
        first = OrderConnection(cluster, 0, 1, epoch=first.epoch + 1 if is_control else None)
        first.wait_for_replay()
        frames = successor.receive_until(lambda *_: False, 5)
        reasons = [block[8] for template, block in frames if template == LOGOUT]
        require_condition(reasons in ([], [SUPERSEDED]), f"logout reasons {reasons}")
        return not reasons, "the successor keeps the session", f"logout reasons {reasons}"


run_case(check_case)
