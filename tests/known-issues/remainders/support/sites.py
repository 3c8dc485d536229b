"""Two temporary sites of `lotus node` processes, and the entry point of the reproductions."""

import contextlib
import ctypes
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.error
import urllib.request
from pathlib import Path

LOTUS = os.environ.get("LOTUS", "lotus")
LOTUS_040 = os.environ.get("LOTUS_040", "lotus-0.4.0")
PR_SET_PDEATHSIG = 1
PRCTL = ctypes.CDLL(None).prctl
if "LOTUS_SOURCE" in os.environ:
    sys.path.insert(0, os.path.join(os.environ["LOTUS_SOURCE"], "python", "src"))


class SetupError(Exception):
    """A precondition of the reproduction does not hold."""


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(condition, timeout, interval=0.1):
    """Returns the first true result of `condition`, or its last result after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def get_partition(symbol, partition_count):
    value = 0xCBF29CE484222325
    for byte in symbol.encode().ljust(8, b"\0"):
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return (value ^ value >> 32) % 2**32 % partition_count


def list_symbols(partition_count):
    """Returns one symbol for each partition, indexed by partition."""
    symbols = {}
    for index in itertools.count():
        symbols.setdefault(get_partition(f"S{index}", partition_count), f"S{index}")
        if len(symbols) == partition_count:
            return [symbols[partition] for partition in range(partition_count)]


def get_secret(session):
    return f"{session:04x}".rjust(64, "a")


class Site:
    """One cluster directory. Its nodes run with the group id `group_id`, which packet filters match."""

    def __init__(self, root, name, base_port, group_id):
        self.root, self.name, self.base_port, self.group_id = root, name, base_port, group_id
        self.directory, self.processes = root / name, {}
        self.command_binary = LOTUS
        self.install_binary(LOTUS)

    def get_binary_path(self, node):
        return self.root / f"{self.name}-lotus-{node}"

    def install_binary(self, binary, nodes=range(8)):
        """Replaces the file that the next start of each of `nodes` executes."""
        for node in nodes:
            path = self.get_binary_path(node)
            path.with_suffix(".new").symlink_to(os.path.abspath(binary))
            path.with_suffix(".new").rename(path)

    def restart_with_binary(self, binary, *options, check=True):
        self.install_binary(binary)
        return self.run_command("admin", "rolling-restart", *options, check=check)

    def run_command(self, *arguments, check=True, timeout=100, binary=None, option="--dir"):
        result = subprocess.run(
            [binary or self.command_binary, *map(str, arguments), option, self.directory],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        result.text = (result.stdout + result.stderr).strip()
        require_condition(
            not check or result.returncode == 0,
            f"{arguments} on {self.name} exited with {result.returncode}: {result.text[-600:]}",
        )
        return result

    def run_json_command(self, *arguments, check=True):
        lines = self.run_command(*arguments, "--json", check=check).stdout.splitlines()
        return json.loads(lines[-1]) if lines else {}

    def enter_order(self, session, side, symbol, quantity, price, *options, check=True):
        arguments = ["--session", session, "--retries", 50, "--wait", 0, "new", side, symbol]
        return self.run_command("order", *arguments, quantity, price, *options, check=check)

    def load_config(self):
        return tomllib.loads((self.directory / "cluster.toml").read_text())

    def list_addresses(self, listener):
        nodes = self.load_config()["nodes"]
        return [node[f"{listener}_address"] for node in nodes if not node.get("removed")]

    @property
    def partition_count(self):
        return self.load_config()["partition_count"]

    def get_address(self, node, listener):
        host, _, port = self.load_config()["nodes"][node][f"{listener}_address"].rpartition(":")
        return host, int(port)

    def prepare_process(self):
        os.setgid(self.group_id)
        PRCTL(PR_SET_PDEATHSIG, signal.SIGKILL)

    def start_node(self, node, directory=None):
        with (self.root / f"{self.name}-{node}.log").open("a") as log:
            self.processes[node] = subprocess.Popen(
                [
                    self.get_binary_path(node),
                    "node",
                    "--config",
                    (directory or self.directory) / f"node-{node}/node.toml",
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=self.prepare_process,
            )

    def start_nodes(self):
        for node in self.load_config()["nodes"]:
            if node["id"] not in self.processes and not node.get("removed"):
                self.start_node(node["id"])

    def stop_node(self, node, signal_number=signal.SIGKILL):
        process = self.processes.pop(node)
        process.send_signal(signal_number)
        process.wait()

    def stop_nodes(self, signal_number=signal.SIGKILL):
        for process in self.processes.values():
            process.send_signal(signal_number)
        for node in list(self.processes):
            self.processes.pop(node).wait()

    def send_admin_request(self, node, path):
        """Returns the HTTP status and the body. The status is 0 if the node does not answer."""
        address = self.load_config()["nodes"][node]["admin_address"]
        secret = (self.directory / "admin.secret").read_text().strip()
        request = urllib.request.Request(
            f"http://{address}{path}", headers={"Authorization": f"Bearer {secret}"}
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(request, timeout=2) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def are_nodes_ready(self):
        return all(self.send_admin_request(node, "/ready")[0] == 200 for node in self.processes)

    def fetch_site_status(self):
        return self.run_json_command("standby", "status", check=False)

    def wait_until_trading(self, timeout=40):
        def is_trading():
            status = self.run_json_command("status", check=False)
            return status.get("is_trading") and self.are_nodes_ready()

        require_condition(wait_until(is_trading, timeout), f"{self.name} does not trade")

    def wait_until_following(self, timeout=40):
        def is_following():
            status = self.fetch_site_status()
            lag_ms = status.get("lag_ms")
            return status.get("role") == "standby" and lag_ms is not None and lag_ms < 300

        require_condition(
            wait_until(lambda: self.are_nodes_ready() and is_following(), timeout),
            f"{self.name} does not follow: {self.fetch_site_status()}",
        )
        time.sleep(0.4)


class Venue:
    """Session N belongs to firm N, for N from 1 to 16. `east` starts as the primary site."""

    def __init__(
        self, root, node_count=3, partition_count=3, settings=None, options=(), binary=LOTUS
    ):
        self.root, self.symbols = Path(root), list_symbols(partition_count)
        self.east = Site(self.root, "east", 12000, 2001)
        self.west = Site(self.root, "west", 13000, 2002)
        self.sites = [self.east, self.west]
        for site in self.sites:
            site.command_binary = binary
            site.install_binary(binary)
        tables = {
            "instruments": ["symbol,tick_size,lot_size", *(f"{it},0.01,1" for it in self.symbols)],
            "firms": ["firm,name", *(f"{firm},Firm {firm}" for firm in range(1, 17))],
            "logins": ["session,firm,secret", *(f"{n},{n},{get_secret(n)}" for n in range(1, 17))],
        }
        settings = {"order_deadline": "500ms", "leader_return_delay": "1s", "threads": 1} | (
            settings or {}
        )
        options = [*options, *(f"--set={key}={value}" for key, value in settings.items())]
        for name, rows in tables.items():
            path = self.root / f"{name}.csv"
            path.touch(0o600)
            path.write_text("\n".join(rows) + "\n")
            options.append(f"--{name}={path}")
        hosts = ",".join(["127.0.0.1"] * node_count)
        self.east.run_command(
            "init", "--host", hosts, "--base-port", 12000, "--partitions", partition_count, *options
        )

    def start_primary(self):
        self.east.start_nodes()
        self.east.wait_until_trading()

    def start_standby(self, *options, node_count=3, site=None, primary=None):
        site, primary = site or self.west, primary or self.east
        hosts = ",".join(["127.0.0.1"] * node_count)
        arguments = ["--from", primary.directory, "--host", hosts, "--base-port", site.base_port]
        result = site.run_command("standby", "create", *arguments, *options)
        site.start_nodes()
        site.wait_until_following()
        return result

    def cut_link(self, *directions):
        """Drops the requests of each (source, target) pair's source to the target's admin ports."""
        rules = []
        for source, target in directions or [(self.east, self.west), (self.west, self.east)]:
            ports = ", ".join(it.rpartition(":")[2] for it in target.list_addresses("admin"))
            rules.append(f"meta skgid {source.group_id} tcp dport {{ {ports} }} drop")
        chain = "chain output { type filter hook output priority 0;\n" + "\n".join(rules) + "\n}"
        subprocess.run(
            ["nft", "-f", "-"], input=f"table inet link {{ {chain}\n}}\n", text=True, check=True
        )

    def repair_link(self):
        subprocess.run(["nft", "delete", "table", "inet", "link"], check=True)

    def stop_sites(self):
        for site in self.sites:
            site.stop_nodes()
            if (site.directory / "cluster.toml").exists():
                # `lotus standby rejoin` starts detached nodes.
                site.run_command("down", check=False)


@contextlib.contextmanager
def create_venue(has_standby=True, **options):
    with tempfile.TemporaryDirectory() as root:
        venue = Venue(root, **options)
        try:
            venue.start_primary()
            if has_standby:
                venue.start_standby()
            yield venue
        finally:
            venue.stop_sites()


def create_options(session, addresses, **options):
    from lotus_exchange import ConnectionOptions, Credentials

    return ConnectionOptions(addresses, Credentials(session, get_secret(session)), **options)


def run_reproduction(run_case):
    """`run_case(is_control)` returns `(is_correct, expected, got)`."""
    try:
        is_correct, expected, got = run_case("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a working set-up; got: {error!r}"[:800])
        sys.exit(2)
    print(f"expected: {expected}; got: {got}")
    sys.exit(0 if is_correct else 1)
