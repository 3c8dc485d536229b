"""After a duplicate replace has expired, the cancel of a second branch of failed replaces removes another order.

--control sends too few other failures for the first replace to expire.
"""

import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "support"))
from fix import Engine
from venue import IS_CONTROL, Cluster, require_condition, run_case


def check_case():
    with Cluster(settings=["cancel_deadline=500ms"]) as cluster:
        cluster.start_nodes()
        engine, other_ids = Engine(1).log_on(cluster.base_port + 4), itertools.count(1000)
        terms = "55=AAPL|54=1|38=5|40=2|44=100"

        def send_other_failures(count):
            for _ in range(count):
                response = engine.send_request("G", f"11={next(other_ids)}|41=100|{terms}.001")
                require_condition(response[35] in "9j", response)

        for order_id in (1, 2, 100):
            engine.enter_order(f"11={order_id}|{terms}")
        engine.send_request("G", f"11=2|41=1|{terms}.001")
        send_other_failures(4000)
        engine.send_request("G", f"11=9|41=2|{terms}.001")
        engine.send_request("G", f"11=3|41=2|{terms}.001")
        engine.send_request("G", f"11=4|41=3|{terms}")
        send_other_failures(50 if IS_CONTROL else 200)
        engine.send_request("F", "11=X|41=3|55=AAPL|54=1")
        states = [
            engine.send_request("H", f"11={order_id}|55=AAPL|54=1").get(39) for order_id in (1, 2)
        ]
        return states == ["0", "4"], "OrdStatus ['0', '4'] for orders 1 and 2", states


run_case(check_case)
