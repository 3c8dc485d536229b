"""A Python order outlives its lifetime by the duration of the session's first login.

The gateway pauses for 0.7 s during that login, and for 0.3 s while an order with a lifetime of
50 ms is in its socket. With --control, the first pause is left out.
"""

import asyncio
import signal
import threading
import time

from support.venue import BUY, IS_CONTROL, Cluster, messages, parse_price, run_case

import lotus_exchange


def pause_process(process, seconds):
    process.send_signal(signal.SIGSTOP)
    threading.Timer(seconds, process.send_signal, (signal.SIGCONT,)).start()


async def enter_order(cluster):
    credentials = lotus_exchange.Credentials(session=1, secret=cluster.get_secret(1).hex())
    options = lotus_exchange.ConnectionOptions(
        [f"127.0.0.1:{cluster.get_port(0, 1)}"], credentials, login_timeout=5, response_timeout=5
    )
    if not IS_CONTROL:
        pause_process(cluster.processes[0], 0.7)
    async with lotus_exchange.Session(options, order_lifetime=0.05) as session:
        pause_process(cluster.processes[0], 0.3)
        start_time_ns = time.time_ns()
        outcome = await session.enter_order("AAPL", BUY, quantity=1, price=parse_price("100.00"))
        if not isinstance(outcome, messages.Accepted):
            return True, "no effect", repr(outcome)
        age_ms = (outcome.timestamp - start_time_ns) // 10**6
        return age_ms < 200, "no effect after 50 ms", f"an order accepted after {age_ms} ms"


def run_test():
    with Cluster(settings=["failure_timeout=3s"]) as cluster:
        cluster.start_nodes()
        return asyncio.run(enter_order(cluster))


run_case(run_test)
