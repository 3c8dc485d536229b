"""In a market that never closes, `lotus trade-file` fails for good once the first part of the day has
expired.

Promise: data-operations.md: "Once a part has left the data directories, `trade-file` reads it from
`archive_directory`"; a `drop-copy` login fetches its sides "for any retained day".
Trigger: The operator cuts the journal twice with `retained_days = 1`. A member then asks for the
current day, which has trades in the archived part, in the retained part and after the last cut. It
gets none of them: cursor 0 is `Expired`, and no message gives a later cursor. `lotus admin
trade-file` works.
Cause: `encode_trade_page` in crates/lotus-feed/src/history/trades.rs calls only
`History::find_trades`. The fallback to `find_archived_trades` exists only in the admin API
(commands/node/admin/history.rs).
"""

import csv

from support.cluster import Cluster, require_condition, run_case, wait_until
from support.native import BUY, SELL, Connection


def read_quantities(path):
    return [int(row["quantity"]) for row in csv.DictReader(path.open())]


def check_case(directory, is_control):
    cluster = Cluster(
        directory,
        1,
        {"retained_days": 5 if is_control else 1, "archive_directory": directory / "archive"},
    )
    seller, buyer = Connection(cluster, 10), Connection(cluster, 20)
    for quantity in (1, 2, 3):
        if quantity > 1:
            cluster.run_command("admin cut-journal")
        seller.enter_order(cluster.symbols[0], SELL, quantity, 100)
        buyer.enter_order(cluster.symbols[0], BUY, quantity, 100)

    def has_expired():
        return all(
            any(cluster.get_data_directory(node).glob("group-0/start-*")) for node in range(3)
        )

    require_condition(is_control or wait_until(has_expired, 30), "the first part did not expire")
    cluster.run_command("admin trade-file --firm 1", directory / "operator.csv")
    expected = read_quantities(directory / "operator.csv")
    require_condition(expected == [1, 2, 3], f"the operator's file has {expected}")

    path = directory / "member.csv"
    result = cluster.run_command("trade-file", path, *cluster.get_login_options(10), check=False)
    actual = result.text if result.returncode else read_quantities(path)
    return (
        not result.returncode and actual[-2:] == expected[-2:],
        f"a file with the trades {expected}",
        actual,
    )


run_case(check_case)
