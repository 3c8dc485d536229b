"""A trade of the current day cannot be broken after a restore.

Promise: `break-trade` busts "an erroneous trade of the current day". The bug record
break_denies_trade_before_restore counts as fixed, but only the message has changed.
Trigger: a trade, a backup and its restore on the same day. `--control` restores nothing.
Cause: the search for the trade ends at a generation, whose ITCH session has no match number for it
(crates/lotus-partition/src/history/break_search).
"""

from support.cluster import Cluster, run_case


def check_case(directory, is_control):
    cluster = Cluster(directory).initialize().start_nodes()
    symbol = cluster.symbols[0]
    cluster.submit_order(2, f"new sell {symbol} 10 10 --tif gtc")
    reports = cluster.submit_order(1, f"new buy {symbol} 10 10").reports
    sequence = next(report["sequence"] for report in reports if report["type"] == "executed")
    if not is_control:
        cluster.run_command("backup --to", directory / "backup")
        cluster.kill_nodes()
        cluster = Cluster(directory, "restored").initialize()
        cluster.run_command("restore --unconfirmed-logins keep --from", directory / "backup")
        cluster.start_nodes().run_command("admin phase continuous")
    result = cluster.run_command(f"admin break-trade {symbol} {sequence}", check=False)
    return result.returncode == 0, "the trade is broken", result.text[:300]


run_case(check_case)
