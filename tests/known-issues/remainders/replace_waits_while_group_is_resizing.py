"""Two of five nodes die around `set replicas=3`, and the operator replaces the second.
`--control` keeps five replicas.
"""

import time

from support.cluster import Cluster, run_case


def check_case(directory, is_control):
    cluster = Cluster(directory, node_count=5)
    cluster.initialize({"heal_delay": "2s"}, "--replicas 5").start_nodes()
    cluster.kill_nodes(2)
    time.sleep(3)
    if not is_control:
        cluster.run_command("admin set replicas=3")
    time.sleep(2)
    cluster.kill_nodes(0)
    time.sleep(4)
    result = cluster.run_command("admin replace 0 --timeout 30", check=False, timeout=120)
    return result.returncode == 0, "`replace` completes", f"exit status {result.returncode}"


run_case(check_case)
