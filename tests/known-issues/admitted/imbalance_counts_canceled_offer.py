"""An unchanged book uncrosses at another price and quantity than its last indicative price.

Promise: the feed's indicative price is what the uncross would trade. 0.3.0 listed the violation as
a known wrong answer; 0.4.0 calls it fixed, and has the same one for the credit limit.
Trigger: a firm with a credit limit of 1,000 offers 100 at 10, and the auction price is 10.80.
`--control` sets no limit.
Cause: commit 5776b18a values each offer again only at the uncross (`try_cover_order` in
crates/lotus-ledger/src/risk/revaluation.rs), and cancels it with `CreditLimit`. The indication
still counts it.
"""

import time

from support.cluster import Cluster, parse_lines, require_condition, run_case


def check_case(directory, is_control):
    cluster = Cluster(directory).initialize(reference_price="10").start_nodes()
    symbol = cluster.symbols[0]
    if not is_control:
        cluster.run_command("admin set-limits 1 --max-traded-notional 1000")
    cluster.run_command("admin phase opening-auction")
    cluster.submit_order(1, f"new sell {symbol} 100 10")
    cluster.submit_order(3, f"new sell {symbol} 10 10.80")
    cluster.submit_order(2, f"new buy {symbol} 110 10.80")
    time.sleep(2.5)
    cluster.run_command("admin phase continuous")
    feed = cluster.run_command("feed --from 1 --seconds 1.5 --json", *cluster.get_login_options(4))
    events = parse_lines(feed.stdout)
    indications = [event for event in events if event["type"] == "imbalance"]
    uncrosses = [event for event in events if event["type"] == "uncrossed"]
    require_condition(indications and uncrosses, f"no auction on the feed: {feed.text}")
    indicated, traded = (
        f"{event.get('paired_quantity', event.get('quantity'))} at {event['price']}"
        for event in (indications[-1], uncrosses[-1])
    )
    return indicated == traded, f"the indicated {indicated}", f"an uncross of {traded}"


run_case(check_case)
