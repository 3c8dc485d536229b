"""A Python session that works through a long replay must leave a silent connection before its orders are canceled.

A proxy stops forwarding the session's connection, as a firewall that loses its state does. New connections work.
The handler takes 1 ms for each event. The login replays 200,000 reports; with --control it replays 50,000.
"""

import asyncio
import time

from support.harness import IS_CONTROL, Cluster, Proxy, require_condition, run_case
from support.raw_client import RawClient, create_order

from lotus_exchange import Session

HANDLING_SECONDS = 0.001
FAULT_SECONDS = 6
RUN_SECONDS = 16


async def handle_events(cluster):
    proxy = Proxy(0, cluster.get_port(0))
    async with Session(
        cluster.create_options(1, [proxy.address]), disconnect_grace_period=1
    ) as session:
        start_time, is_blocked = time.monotonic(), False
        async for event in session:
            # Stands for a synchronous database write.
            time.sleep(HANDLING_SECONDS)
            if time.monotonic() > start_time + FAULT_SECONDS and not is_blocked:
                require_condition(
                    cluster.list_order_ids(1) == [1], "the order is not live before the fault"
                )
                is_blocked = True
                proxy.links[0].upstream_gate.clear()
                proxy.links[0].downstream_gate.clear()
            if time.monotonic() > start_time + RUN_SECONDS:
                break
        live_ids = cluster.list_order_ids(1)
        return (
            live_ids == [1],
            "live orders [1] after a connection failure",
            f"live orders {live_ids}",
        )


def check_behavior():
    with Cluster() as cluster:
        result = cluster.run_command(
            "admin", "set-limits", 1, "--session-rate", 0, "--firm-rate", 0
        )
        require_condition(result.returncode == 0, f"set-limits failed: {result.stderr}")
        client = RawClient(cluster, 1)
        request_id = client.create_history(50_000 if IS_CONTROL else 200_000, 1)
        client.send_message(create_order(request_id, 1))
        client.receive_message()
        client.socket.close()
        return asyncio.run(handle_events(cluster))


run_case(check_behavior)
