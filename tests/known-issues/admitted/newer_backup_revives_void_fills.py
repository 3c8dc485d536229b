"""A fill that FIX has announced as void stands again, and no message says so.

Promise: a FIX member sees every fill. 0.3.0 listed this as a known wrong answer; 0.4.0 deleted the
test with the venue unchanged, and asks members to infer it from two `News` ranges. This member
applies each `News` as it reads: it reverses the reports in its range, and skips repeated ExecIDs.
Trigger: an older backup is restored, and then a newer one. `--control` restores only the newer.
Cause: the second cluster has only its backup, whose checkpoint has confirmed the fill
(`resume_session` in crates/lotus-gateway/src/fix/mod.rs).
"""

import re

from support.cluster import Cluster, require_condition, run_case
from support.fix import Engine


def list_standing_fills(messages):
    seen_numbers, standing_numbers = set(), set()
    for message in messages:
        if message[35] == "B" and message[58].startswith("partition 0 "):
            first, last = map(int, re.search(r"above (\d+) and up to (\d+)", message[58]).groups())
            standing_numbers = {number for number in standing_numbers if not first < number <= last}
        elif message.get(150) == "F":
            number = int(message[17].split("-")[1])
            standing_numbers |= {number} - seen_numbers
            seen_numbers.add(number)
    return standing_numbers


def check_case(directory, is_control):
    cluster = Cluster(directory, partition_count=3).initialize().start_nodes()
    symbol = cluster.symbols[0]
    cluster.submit_order(2, f"new sell {symbol} 10 10 --tif gtc")
    buyer = Engine(1).log_on(cluster.get_fix_port(0))
    cluster.run_command("backup --to", directory / "older")
    buyer.enter_order(f"11=buy|55={symbol}|54=1|38=10|40=2|44=10")
    buyer.poll_for(1.5)
    require_condition(len(list_standing_fills(buyer.messages)) == 1, "no fill")
    cluster.run_command("backup --to", directory / "newer")
    for name in ["newer"] if is_control else ["older", "newer"]:
        cluster.kill_nodes()
        cluster = Cluster(directory, f"{name}-restored", partition_count=3).initialize()
        cluster.run_command("restore --unconfirmed-logins keep --from", directory / name)
        cluster.start_nodes()
        buyer.reset_numbers()
        buyer.log_on(cluster.get_fix_port(0), "9001=N|141=Y")
        buyer.poll_for(1.5)
    venue_count, member_count = len(cluster.list_fills(1)), len(list_standing_fills(buyer.messages))
    got = f"the drop copy has {venue_count} fills, and the FIX member {member_count}"
    return venue_count == member_count, "equal numbers of standing fills", got


run_case(check_case)
