"""A forced recovery executes orders that the venue had refused with 380=4."""

import shutil
import subprocess
import time

from support.cluster import SYMBOLS, create_cluster, require_condition, run_reproduction
from support.fix import Engine, format_message


def erase_node(cluster, node):
    for path in (cluster.directory / f"node-{node}").iterdir():
        if path.name != "node.toml":
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def log_on_with_retries(engine, port):
    for _ in range(20):
        if engine.try_logon(port):
            engine.exchange_test_request("ReplayComplete")
            return engine.poll_for(2)
        time.sleep(0.3)
    require_condition(False, f"no Logon reply on port {port}: {engine.messages[-1:]}")


def run_case(is_control):
    with create_cluster(settings={"fault_injection": "true"}) as cluster:
        time.sleep(2)
        symbol, leader = SYMBOLS[0], cluster.fetch_status()["partitions"][0]["leader"]
        standbys = [node for node in range(3) if node != leader]
        seller = Engine(2).log_on(cluster.get_fix_port(leader))
        seller.enter_order(f"11=offer|55={symbol}|54=2|38=100000|40=2|44=10|59=1")
        buyer = Engine(1).log_on(cluster.get_fix_port(leader))

        # The leader is cut off, and alone stores the orders of the next milliseconds.
        command = [cluster.binary, "fault", "--dir", cluster.directory, f"0.3:cut:node={leader}"]
        fault, index = subprocess.Popen(command, stdout=subprocess.DEVNULL), 0
        deadline = time.monotonic() + 1.5
        while time.monotonic() < deadline and buyer.connection:
            index += 1
            buyer.send_message("D", f"11=buy{index}|55={symbol}|54=1|38=1|40=2|44=10")
            buyer.poll_for(0.005)
        require_condition(fault.wait() == 0, "lotus fault failed")
        cluster.stop_node(leader)
        log_on_with_retries(buyer, cluster.get_fix_port(standbys[0]))
        refused_ids = {message[379] for message in buyer.find_messages("35=j|380=4")}
        require_condition(refused_ids, "no order was refused")
        buyer.close_connection()
        if is_control:
            # The former leader rejoins, and discards those entries.
            cluster.start_node(leader)
            cluster.wait_until_ready()
            time.sleep(2)
            cluster.stop_node(leader)

        for node in standbys:
            cluster.stop_node(node)
            erase_node(cluster, node)
        cluster.start_node(leader)
        time.sleep(2)
        cluster.run_command("admin", "force-recovery", "--majority-lost", "--accept-data-loss")
        for node in standbys:
            cluster.start_node(node)
        cluster.wait_until_ready()
        buyer.reset_numbers()
        require_condition(buyer.try_logon(cluster.get_fix_port(leader), "9001=N|141=Y"), "logon")
        buyer.exchange_test_request("ReplayComplete")
        fills = [fill for fill in buyer.find_messages("35=8|150=F") if fill[11] in refused_ids]
        texts = [format_message(fill, (11, 150, 17, 32, 31)) for fill in fills[:1]]
        got = f"{len(fills)} of {len(refused_ids)} refused orders were filled {texts}"
        return not fills, "no fill of an order that was refused with 380=4", got


run_reproduction(run_case)
