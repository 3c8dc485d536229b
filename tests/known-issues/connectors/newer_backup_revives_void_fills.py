"""An older backup is restored, and then a newer one. A fill that was announced as void stands."""

import json
import re

from support.cluster import (
    PARTITION_COUNT,
    SYMBOLS,
    create_cluster,
    get_secret,
    require_condition,
    run_reproduction,
)
from support.fix import Engine


def restore_backup(cluster, backup_directory):
    cluster.stop_nodes()
    cluster.directory = backup_directory.with_suffix(".restored")
    hosts = ",".join(["127.0.0.1"] * cluster.node_count)
    options = ["--host", hosts, "--base-port", cluster.base_port, "--partitions", PARTITION_COUNT]
    cluster.run_command("init", *options)
    cluster.run_command("restore", "--from", backup_directory)
    cluster.start_nodes()


def list_standing_fills(messages):
    """Applies the manual's rules to the reports of partition 0."""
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


def run_case(is_control):
    with create_cluster() as cluster:
        older, newer = (cluster.parent_directory / name for name in ("older", "newer"))
        seller, buyer = (Engine(session).log_on(cluster.get_fix_port(0)) for session in (2, 1))
        seller.enter_order(f"11=offer|55={SYMBOLS[0]}|54=2|38=10|40=2|44=10")
        cluster.run_command("backup", "--to", older)
        buyer.enter_order(f"11=buy|55={SYMBOLS[0]}|54=1|38=10|40=2|44=10")
        buyer.poll_for(1.5)
        require_condition(len(list_standing_fills(buyer.messages)) == 1, "no fill")
        cluster.run_command("backup", "--to", newer)
        for backup_directory in [newer] if is_control else [older, newer]:
            restore_backup(cluster, backup_directory)
            buyer.reset_numbers()
            buyer.log_on(cluster.get_fix_port(0), "9001=N|141=Y")
            buyer.poll_for(1.5)
        secret_path = cluster.parent_directory / "secret"
        secret_path.touch(0o600)
        secret_path.write_text(get_secret(1))
        options = ["--session", 1, "--secret-file", secret_path, "--from", 1, "--seconds", 1]
        lines = cluster.run_command("drop-copy", *options, "--json").splitlines()
        venue_count = sum(json.loads(line)["type"] == "executed" for line in lines)
        member_count = len(list_standing_fills(buyer.messages))
        got = f"the drop copy has {venue_count} fills, and the FIX member {member_count}"
        return venue_count == member_count, "equal numbers of standing fills", got


run_reproduction(run_case)
