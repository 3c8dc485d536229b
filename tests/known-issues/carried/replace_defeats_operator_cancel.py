"""The console cancels a listed order whose price the member has replaced since the listing.
`--control` replaces nothing.
"""

import http.client
import json
import subprocess
from pathlib import Path

from support.cluster import LOTUS, Cluster, require_condition, run_case


def post_console_action(cluster: Cluster, action: dict[str, object]) -> str:
    command = [LOTUS, "console", "--dir", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as console:
        try:
            link = console.stdout.readline().strip().removeprefix("Console: http://")
            address, token = link.split("/console/#token=")
            connection = http.client.HTTPConnection(address, timeout=30)
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            connection.request("POST", "/console/api/action", json.dumps(action), headers)
            return connection.getresponse().read().decode()
        finally:
            console.kill()


def list_orders(cluster: Cluster) -> list[dict[str, object]]:
    return json.loads(cluster.run_command("admin orders --json").stdout)["orders"]


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(directory) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        cluster.run_command("order new buy AAA 10 10.00 --order-id 1")
        [order] = list_orders(cluster)
        if not is_control:
            cluster.run_command("order replace buy AAA 1 10 10.01")
        fields = {key: order[key] for key in ("symbol", "session", "order_id", "reference")}
        answer = post_console_action(cluster, {"type": "cancel_order", **fields})
        is_canceled = not list_orders(cluster)
        require_condition(is_canceled or "Nothing was canceled" in answer, answer)
        return is_canceled, "the order is canceled", answer


run_case(check_case)
