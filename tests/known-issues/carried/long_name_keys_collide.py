"""Two series of one product have the same key. An order names the one that is not listed, and the
operator then lists it. `--control` uses a series with another key.
"""

import json
import os
import subprocess
from pathlib import Path

from support.cluster import LOTUS, Cluster, get_secret, require_condition, run_case

LISTED_NAME = "XYZ 270922C03800500"
COLLIDING_NAME = "XYZ 270319P01229500"
OTHER_NAME = "XYZ 270319P01229000"


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    name = OTHER_NAME if is_control else COLLIDING_NAME
    with Cluster(directory, symbols=[LISTED_NAME]) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        host, port = cluster.get_address(0, "order")
        # Without --dir, the member's process does not know the listed name.
        options = [f"--address={host}:{port}", "--session=1"]
        subprocess.run(
            [LOTUS, "order", "new", "buy", name, "1", "10", *options],
            env=os.environ | {"LOTUS_SECRET": get_secret(1)},
        )
        orders = json.loads(cluster.run_command("admin orders --json").stdout)["orders"]
        symbols = [order["symbol"] for order in orders]
        require_condition(not symbols, f"the order has entered {symbols}")
        listing = cluster.run_command(
            "admin list-instrument --tick-size 0.01 --lot-size 1", name, check=False
        )
        require_condition(listing.returncode == 0 or "same key" in listing.stderr, listing.stderr)
        output = (listing.stdout + listing.stderr).strip()
        return listing.returncode == 0, "the listing succeeds", output


run_case(check_case)
