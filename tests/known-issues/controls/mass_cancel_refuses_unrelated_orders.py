"""During one firm's large mass cancel, other firms' marketable orders are refused in any book with a
stop.

Promise: protection.md: between the steps of a large mass cancel, other requests are served, except
those of the sessions that it covers and "any other order that would reach one of its orders".
Trigger: firm 1 cancels 100,000 orders in one instrument, with a mass cancel of all instruments. In
a later-listed instrument it has no order. There firm 2 has an offer, and a stop sale at half the
price that no trade triggers. Firm 3's purchases from that offer are refused as `Overloaded` until
the mass cancel is complete. The disks take 20 ms for a sync, which makes that last longer.
`--control` omits the stop.
Cause: `decline_if_canceling` (crates/lotus-ledger/src/protection/cancel_jobs.rs): `may_cascade`
holds if the book has any stop and any job has yet to pass the book, even if the job has no order
there.
"""

from collections import Counter

from support.cluster import Cluster, require_condition, run_case
from support.native import BUY, SELL, Connection, convert_price, describe_outcome

from lotus_exchange import messages
from lotus_exchange.messages import TimeInForce

ORDER_COUNT, BATCH_LENGTH = 100_000, 200


def check_case(directory, is_control):
    cluster = Cluster(directory, settings={"session_rate": 0, "firm_rate": 0, "max_open_orders": 0})
    cluster.run_command(
        "admin list-instrument ZZZ --tick-size 0.01 --lot-size 1 --reference-price 100"
    )
    canceler, accepted_count = Connection(cluster, 10), 0
    while accepted_count < ORDER_COUNT:
        request_ids = [
            canceler.send_order(cluster.symbols[0], BUY, 1, 90) for _ in range(BATCH_LENGTH)
        ]
        outcomes = [canceler.wait_for_outcome(request_id) for request_id in request_ids]
        require_condition(all(outcomes), "an order has no outcome")
        accepted_count += sum(isinstance(outcome, messages.Accepted) for outcome in outcomes)
    seller, buyer = Connection(cluster, 20), Connection(cluster, 30)
    seller.enter_order("ZZZ", SELL, 100_000, 100)
    if not is_control:
        seller.enter_order("ZZZ", SELL, 1, 50, stop_price=convert_price(50))
    buyer.enter_order("ZZZ", BUY, 1, 100)
    cluster.delay_syncs(0.02)
    canceler.send_request(
        messages.MassCancel,
        symbol="*0",
        scope=messages.CancelScope.FIRM,
        side=messages.OptionalSide.NONE,
    )
    outcomes = Counter(
        describe_outcome(buyer.submit_order("ZZZ", BUY, 1, 100, TimeInForce.IMMEDIATE_OR_CANCEL))
        for _ in range(10)
    )
    return (
        outcomes["Refused(OVERLOADED)"] < 5,
        "firm 3's ten purchases are accepted",
        dict(outcomes),
    )


run_case(check_case)
