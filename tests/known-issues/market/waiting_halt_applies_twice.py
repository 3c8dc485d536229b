"""C1, C2: while `halt --all` waits for one partition, it halts a resumed instrument of another one again.

256 other operator commands follow the resume. With --control, only 10 do.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.venue import IS_CONTROL, Cluster, require_condition, run_case, wait_until

INSTRUMENTS = [f"S{index},0.01,1," for index in range(24)]


def check_waiting_halt():
    settings = ["failure_timeout=500ms", "heal_delay=1h"]
    with (
        Cluster(INSTRUMENTS, settings, node_count=6, partition_count=4) as cluster,
        ThreadPoolExecutor(5) as executor,
    ):

        def list_halted_symbols():
            return [
                entry["symbol"]
                for status in cluster.fetch_market()
                for entry in status["interruptions"]
            ]

        cluster.start_nodes()
        _, *stopped_nodes = [
            replica["node"] for replica in cluster.fetch_status()["partitions"][2]["replicas"]
        ]
        cluster.kill_nodes(*stopped_nodes)
        command = executor.submit(cluster.run_admin, "halt", "--all")
        require_condition(wait_until(list_halted_symbols, 10), "no instrument is halted")
        symbol, other_symbol = list_halted_symbols()[:2]
        print(cluster.run_admin("resume", symbol, "--auction", 0))
        list(
            executor.map(
                lambda _: cluster.run_admin("reference-price", other_symbol, "10.00"),
                range(10 if IS_CONTROL else 256),
            )
        )
        time.sleep(1)
        cluster.start_nodes(*stopped_nodes)
        command.result()
        actual = "halted" if symbol in list_halted_symbols() else "trading"
        return actual == "trading", f"{symbol} trading", f"{symbol} {actual}"


run_case(check_waiting_halt)
