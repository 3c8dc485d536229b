"""After a change of lot size, reducing a traded quote to whole lots removes it as `InvalidQuantity`.

Promise: quotes.md: "the same price and less quantity" reduces the quote, and "A quantity is the
open one, whatever the earlier quote has traded"; rule-book.md: after a change of lot size, resting
orders "can still be reduced at their price, in whole lots".
Trigger: an offer quote of 50 trades 3. The operator changes the lot size from 1 to 10, and the
maker quotes 20 at the same price. With `--control` the quote has traded 10.
Cause: `set_quote` (crates/lotus-ledger/src/quotes/mod.rs) sends a replace with the executed plus
the open quantity, and `validate_order` checks that total, 23, against the lot size.
"""

from support.cluster import Cluster, run_case
from support.native import BUY, SELL, Connection, create_entry

from lotus_exchange import messages


def check_case(directory, is_control):
    cluster = Cluster(directory)
    symbol = cluster.symbols[0]
    maker, taker = Connection(cluster, 10), Connection(cluster, 20)
    maker.submit_quotes(create_entry(symbol, 99, 50, 101, 50))
    taker.enter_order(symbol, BUY, 10 if is_control else 3, 101)
    cluster.run_command(f"admin list-instrument {symbol} --tick-size 0.01 --lot-size 10")
    maker.submit_quotes(create_entry(symbol, 99, 20, 101, 20))
    offers = [order.open_quantity for order in maker.list_orders(symbol) if order.side == SELL]
    reasons = [report.reason.name for report in maker.find_messages(messages.QuoteRejected)]
    return (
        offers == [20],
        "an offer of 20 rests",
        f"the offers {offers}, and the rejections {reasons}",
    )


run_case(check_case)
