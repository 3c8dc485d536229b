"""After a restore, a member's trade page cursor silently skips new trades and hides the lost ones.

Promise: "Trade pages resume at any replica by cursor" and "the last `cursor` returns the later
trades"; "A client that has lost messages is then refused".
Trigger: A member polls today's trades with `TradePageRequest` and its last cursor. It has read
trades that a restore then discards. It trades again, and polls with the same cursor.
Cause: The cursor is the partition's report count, which a generation does not raise, and the
request has no generation id. `encode_trade_page` in crates/lotus-feed/src/history/trades.rs even
keeps a cursor beyond the end of the log (`.max(cursor)`), and an empty page has the generation id
0. So the member is told `has_day_ended` for a list with void trades and without the standing ones.
`lotus stream` has the missing check (`HistoryIdentity`); the member's path does not.
"""

from support.cluster import Cluster, require_condition, run_case
from support.feed import FeedConnection
from support.native import BUY, SELL, Connection

from lotus_exchange import messages


def execute_trades(cluster, quantities):
    seller, buyer = Connection(cluster, 10), Connection(cluster, 20)
    for quantity in quantities:
        seller.enter_order(cluster.symbols[0], SELL, quantity, 100)
        buyer.enter_order(cluster.symbols[0], BUY, quantity, 100)


def check_case(directory, is_control):
    cluster = Cluster(directory)
    execute_trades(cluster, [1])
    cluster.run_command("backup --to", directory / "backup")
    execute_trades(cluster, [2, 3, 4])
    earlier_reports, end = FeedConnection(cluster, 10).fetch_trades(1)
    require_condition(len(earlier_reports) == 4, f"the first poll returned {earlier_reports}")
    if not is_control:
        cluster.restore_backup(directory / "backup")
    execute_trades(cluster, [50, 60])
    cluster.run_command("admin end-day")

    connection = FeedConnection(cluster, 10)
    later_reports, end = connection.fetch_trades(1, end.cursor)
    if not is_control and not isinstance(end, messages.TradePageComplete):
        return True, "a refusal of the lost cursor", end
    expected = [report.quantity for report in connection.fetch_trades(1)[0]]
    actual = [report.quantity for report in earlier_reports + later_reports]
    return (
        actual == expected,
        f"the trades {expected}, or a refusal of the cursor",
        f"the trades {actual}, with has_day_ended {end.has_day_ended}",
    )


run_case(check_case)
