"""A partition that is down from before the closing auction until just after the close has no closing
uncross, although its day has not ended.

Promise: "An uncross [...] happens once whichever nodes fail", and only an auction that "has not
uncrossed 5 s after the scheduled end of the day, as after an outage, is abandoned".
Trigger: two at-the-close orders cross. Two nodes are down from 15:54 to 16:01, and the day ends at
16:15. The orders expire without a trade. After an outage from 15:56 to 16:01, the control, they do
trade, and the opening uncross also takes place after an outage that spans the opening auction.
Cause: crates/lotus-days/src/progress.rs, `plan_step`, proposes only the latest stage, so the market
goes from continuous to closed. crates/lotus-book/src/auction.rs, `start_phase_change`, has no
uncross then.
"""

import time

from support.clocks import Clocks
from support.cluster import Cluster, require_condition, run_case
from support.native import BUY, SELL, Connection, TimeInForce, describe_outcome, messages

SETTINGS = {"schedule.time_zone": "UTC", "schedule.open": "09:30", "schedule.close": "16:00"}


def check_case(directory, is_control):
    clocks = Clocks(directory, "2037-03-10 15:56:00" if is_control else "2037-03-10 15:54:00")
    cluster = Cluster(directory, clocks=clocks, settings=SETTINGS)
    cluster.wait_for_phase("closing-auction" if is_control else "continuous")
    symbol, seller, buyer = cluster.symbols[0], Connection(cluster, 10), Connection(cluster, 20)
    seller.enter_order(symbol, SELL, 100, 100, TimeInForce.AT_THE_CLOSE)
    buyer.enter_order(symbol, BUY, 100, 100, TimeInForce.AT_THE_CLOSE)
    cluster.kill_nodes(1, 2)
    clocks.set_time("2037-03-10 16:01:00")
    cluster.start_nodes(1, 2)
    cluster.wait_for_phase("closed")
    time.sleep(2)
    clocks.set_time("2037-03-10 16:16:00")
    buyer = Connection(cluster, 20)
    has_ended = buyer.poll_until(
        lambda: buyer.find_messages((messages.Executed, messages.Canceled)), 10
    )
    require_condition(has_ended, "the order has not ended")
    report = buyer.find_messages((messages.Executed, messages.Canceled))[0]
    return (
        isinstance(report, messages.Executed),
        "a fill in the closing uncross",
        describe_outcome(report),
    )


run_case(check_case)
