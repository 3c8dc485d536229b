"""An auction trades 100 and 50 at 10.00, a later trade is at 10.10, and the operator breaks the 100.
`--control` breaks nothing.
"""

import json
from pathlib import Path

from support.cluster import Cluster, require_condition, run_case


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(directory) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        for command in [
            "admin phase opening-auction",
            "order new buy AAA 100 10 --session 1 --order-id 1",
            "order new buy AAA 50 10 --session 1",
            "order new sell AAA 150 10 --session 2",
            "admin phase continuous",
            "order new buy AAA 10 10.10 --session 1",
            "order new sell AAA 10 10.10 --session 2",
        ]:
            cluster.run_command(command)
        if not is_control:
            execution = json.loads(cluster.run_command("admin trace 1 --json").stdout)["events"][-1]
            cluster.run_command("admin break-trade AAA", execution["sequence"])
        output = cluster.run_command("feed --itch --today --seconds 3 --json").stdout
        order_prices, trade_prices = {}, []
        for message in map(json.loads, output.splitlines()):
            if message["type"] == "added":
                order_prices[message["reference"]] = message["price"]
            elif message["type"] == "executed":
                trade_prices.append(order_prices[message["reference"]])
            elif "cross_type" in message and "match_number" in message:
                trade_prices.append(message["price"])
        require_condition(trade_prices[:2] == [100000, 101000], f"trades at {trade_prices}")
        return trade_prices[-1] == 101000, "a last price of 101000", f"trades at {trade_prices}"


run_case(check_case)
