"""Commands that add nodes, whose processes the reproduction starts itself."""

import time
from concurrent.futures import ThreadPoolExecutor

from .cluster import BASE_PORT, require_condition, wait_until


def format_machine_options(node):
    return f"--host 127.0.0.1 --base-port {BASE_PORT + 1000 + 10 * node}"


def add_node(cluster, node, zone):
    cluster.run_command(f"admin add-node --zone {zone}", format_machine_options(node))
    cluster.start_nodes(node)


def replace_node(cluster, old_node, new_node, timeout):
    """Runs `admin replace`, starts `new_node` once it is registered, and returns the command's result."""
    with ThreadPoolExecutor() as executor:
        future = executor.submit(
            cluster.run_command,
            f"admin replace {old_node} --timeout {timeout}",
            format_machine_options(new_node),
            check=False,
        )
        require_condition(
            wait_until(lambda: len(cluster.read_config()["nodes"]) > new_node, 15),
            "no registration",
        )
        time.sleep(0.5)
        cluster.spawn_nodes(new_node)
        return future.result()
