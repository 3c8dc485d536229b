"""A cancel of a recent failed replace misses its order if an expired earlier replace was retried.

--control sends too few other failures for the first replace to expire.
"""

import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "support"))
from fix import Engine, format_message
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

        for order_id in (1, 100):
            engine.enter_order(f"11={order_id}|{terms}")
        engine.send_request("G", f"11=2|41=1|{terms}.001")
        send_other_failures(4000)
        engine.send_request("G", f"11=3|41=2|{terms}")
        engine.send_request("G", f"11=4|41=3|{terms}")
        send_other_failures(50 if IS_CONTROL else 200)
        retry = engine.send_request("G", f"11=2|41=1|{terms}")
        require_condition(retry.get(150) == "5", retry)
        cancel = engine.send_request("F", "11=X|41=3|55=AAPL|54=1")
        status = engine.send_request("H", "11=2|55=AAPL|54=1")
        tags = [35, 150, 39, 58]
        return (
            cancel.get(150) == "4",
            "150=4",
            f"{format_message(cancel, tags)}; order 2: {format_message(status, tags)}",
        )


run_case(check_case)
