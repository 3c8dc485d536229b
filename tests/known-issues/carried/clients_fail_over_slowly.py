"""Pauses the gateway of examples/quickfix, which runs with its own client.cfg. `--control`
pauses nothing.

It needs libquickfix-dev and a C++ compiler.
"""

import itertools
import os
import signal
import subprocess
import time
from pathlib import Path

from support.cluster import Cluster, get_secret, require_condition, run_case, wait_until

ORDER_NUMBERS = itertools.count(1)


def measure_outage(client, output_path):
    """Sends an order every 50 ms. Returns the seconds until one of them is accepted, at most 15."""
    start_time, offset = time.monotonic(), len(output_path.read_text())

    def is_accepted():
        print(
            f"35=D|11={next(ORDER_NUMBERS)}|55=AAA|54=1|38=1|40=2|44=10",
            file=client.stdin,
            flush=True,
        )
        return "|150=0|" in output_path.read_text()[offset:]

    wait_until(is_accepted, 15, interval=0.05)
    return time.monotonic() - start_time


def check_case(directory, is_control):
    source = Path(os.environ["LOTUS_SOURCE"])
    if not (source / "target/quickfix/client").exists():
        subprocess.run([source / "scripts/build-quickfix-client"], check=True)
    settings_path, output_path = directory / "client.cfg", directory / "client.log"
    with (
        Cluster(directory, {"failure_timeout": "60ms"}) as cluster,
        output_path.open("w") as output,
    ):
        cluster.start_nodes()
        cluster.require_readiness()
        settings = (source / "examples/quickfix/client.cfg").read_text()
        for node, port in enumerate((7004, 7104, 7204)):
            settings = settings.replace(f"={port}\n", f"={cluster.get_address(node, 'fix')[1]}\n")
        settings_path.write_text(
            settings.replace("target/quickfix/store", str(directory / "store"))
        )
        client = subprocess.Popen(
            [source / "target/quickfix/client", settings_path],
            cwd=source,
            text=True,
            stdin=subprocess.PIPE,
            stdout=output,
            env=os.environ | {"LOTUS_SECRET": get_secret(1)},
        )
        try:
            require_condition(
                measure_outage(client, output_path) < 15, "no order was accepted before the fault"
            )
            time.sleep(1)
            if not is_control:
                cluster.processes[0].send_signal(signal.SIGSTOP)
            outage = measure_outage(client, output_path)
        finally:
            client.kill()
            client.wait()
        return outage < 1, "an accepted order within 1 s", f"{outage:.2f} s"


run_case(check_case)
